"""The clients of an LDAP directory and of an OpenID Connect issuer, and the options that configure them."""

import asyncio
import signal
import time

import pytest
from click.testing import CliRunner
from cryptography.hazmat.primitives.asymmetric import ec, ed25519

from draftmark.cli.serve import gateway
from draftmark.cluster.certificates import issue_certificate
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import ldap_directory, oidc_issuer
from draftmark.gateway.ldap_directory import LdapDirectory
from draftmark.gateway.oidc_issuer import OidcIssuer
from draftmark.process.config import LdapConfig, OidcConfig
from tests.gateway.identity_providers import (
    AUDIENCE,
    BASE_DN,
    USER_DN,
    format_password,
    generate_key,
    run_issuer,
    run_slapd,
)

GROUPS = {"Analysts": ["ann", "bob"], "others": ["bob"]}
UNUSUAL_ENTRIES = rf"""dn: cn=Doe\, Jö (*),ou=people,{BASE_DN}
objectClass: inetOrgPerson
cn: Doe, Jö (*)
sn: Doe
uid: jo.o'doe@example.org
userPassword: phrase

dn: cn=Équipe,ou=groups,{BASE_DN}
objectClass: groupOfUniqueNames
uniqueMember: cn=Doe\, Jö (*),ou=people,{BASE_DN}

dn: cn=posix,ou=groups,{BASE_DN}
objectClass: posixGroup
gidNumber: 1
memberUid: jo.o'doe@example.org
memberUid: JSmith

dn: uid=JSmith,ou=people,{BASE_DN}
objectClass: inetOrgPerson
cn: J
sn: Smith
userPassword: phrase
"""


@pytest.fixture(scope="module")
def tls(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tls")
    return issue_certificate(directory / "ca", directory / "server", ["127.0.0.1"])


@pytest.fixture(scope="module")
def slapd(tmp_path_factory, tls):
    with run_slapd(tmp_path_factory.mktemp("slapd"), tls, ["ann", "bob"], GROUPS, UNUSUAL_ENTRIES) as slapd:
        yield slapd


def create_directory(url, ca_file, **fields):
    return LdapDirectory(LdapConfig(url=url, ca_file=ca_file, base_dn=BASE_DN, group_base_dn=BASE_DN, **fields))


def verify_password(directory, name="ann", password=None, may_use_cache=False):
    password = format_password("ann") if password is None else password
    return asyncio.run(directory.verify_password(name, password, "", may_use_cache))


def assert_unavailable(directory):
    with pytest.raises(DraftmarkError) as raised:
        verify_password(directory)
    assert raised.value.code is ErrorCode.UNAVAILABLE


@pytest.mark.parametrize("url_name", ["ldaps_url", "ldap_url"])
@pytest.mark.parametrize(
    "fields",
    [{}, {"user_dn": USER_DN}, {"bind_dn": USER_DN.format(user="bob"), "bind_password": format_password("bob")}],
    ids=["anonymous search", "direct bind", "search account"],
)
def test_only_the_right_password_signs_in(slapd, tls, url_name, fields):
    directory = create_directory(getattr(slapd, url_name), tls.ca_file, **fields)
    identity = verify_password(directory)
    assert (identity.name, identity.groups) == ("ann", {"analysts"})
    assert verify_password(directory, "ANN") == identity
    for password in ("", " ", "\0", format_password("ann") + "\0x", format_password("bob"), "\udc80", "x" * 2000):
        assert verify_password(directory, password=password, may_use_cache=True) is None
    for name in ("", "absent", "a*", "ann)(uid=ann", "ann ", "ann,ou=people", "\\61nn", "a" * 300):
        assert verify_password(directory, name, may_use_cache=True) is None


def test_groups_of_a_dn_with_special_characters_are_found(slapd, tls):
    identity = verify_password(create_directory(slapd.ldaps_url, tls.ca_file), "Jo.O'Doe@example.org", "phrase")
    assert identity.groups == {"équipe", "posix"}


@pytest.mark.parametrize("fields", [{}, {"user_dn": USER_DN}])
def test_posix_group_of_a_name_with_capitals_is_found(slapd, tls, fields):
    directory = create_directory(slapd.ldaps_url, tls.ca_file, **fields)
    assert verify_password(directory, "jsmith", "phrase").groups == {"posix"}


def test_only_the_mapped_groups_are_searched(tmp_path, tls):
    with run_slapd(tmp_path, tls, ["ann"], {f"team{index}": ["ann"] for index in range(501)}) as slapd:
        config = LdapConfig(url=slapd.ldaps_url, ca_file=tls.ca_file, base_dn=BASE_DN, group_base_dn=BASE_DN)
        assert verify_password(LdapDirectory(config, ["TEAM500", "a (b)*"])).groups == {"team500"}


def test_filter_that_finds_several_users_lets_no_one_in(slapd, tls):
    assert verify_password(create_directory(slapd.ldaps_url, tls.ca_file, user_filter="(sn={user})"), "same") is None


def test_wrong_search_password_lets_no_one_in(slapd, tls):
    bind_dn = USER_DN.format(user="bob")
    assert_unavailable(create_directory(slapd.ldaps_url, tls.ca_file, bind_dn=bind_dn, bind_password="wrong"))


@pytest.mark.parametrize("url_name", ["ldaps_url", "ldap_url"])
@pytest.mark.parametrize("defect", ["other CA", "other host name", "no TLS"])
def test_directory_without_a_valid_certificate_lets_no_one_in(tmp_path, tls, url_name, defect):
    other = issue_certificate(tmp_path / "ca", tmp_path / "tls", ["127.0.0.1" if defect == "other CA" else "x.invalid"])
    with run_slapd(tmp_path, None if defect == "no TLS" else other, ["ann"], {}) as slapd:
        ca_file = tls.ca_file if defect == "other CA" else other.ca_file
        assert_unavailable(create_directory(getattr(slapd, url_name), ca_file))


@pytest.mark.parametrize("url_name", ["ldaps_url", "ldap_url"])
def test_paused_or_stopped_directory_lets_no_one_in(tmp_path, tls, monkeypatch, url_name):
    with run_slapd(tmp_path, tls, ["ann"], {}) as slapd:
        cached = create_directory(getattr(slapd, url_name), tls.ca_file, cache_s=3600)
        uncached = create_directory(getattr(slapd, url_name), tls.ca_file, cache_s=0)
        identity = verify_password(cached)
        assert identity == verify_password(uncached)
        slapd.process.send_signal(signal.SIGSTOP)
        monkeypatch.setattr(ldap_directory, "TIMEOUT_S", 1)
        assert verify_password(cached, may_use_cache=True) == identity
        assert_unavailable(cached)
        cached._executor._executor.shutdown(wait=True)  # The thread has a timeout too.
    with pytest.raises(DraftmarkError, match="no answer"):
        verify_password(uncached, may_use_cache=True)


@pytest.fixture
def issuer(tls):
    with run_issuer(tls) as issuer:
        yield issuer


@pytest.fixture
def verifier(issuer, tls, monkeypatch):
    monkeypatch.setattr(oidc_issuer, "MIN_FETCH_INTERVAL_S", 0)
    return OidcIssuer(OidcConfig(issuer=issuer.url, audience=AUDIENCE, ca_file=tls.ca_file))


def assert_refused(verifier, token, code=ErrorCode.UNAUTHENTICATED):
    with pytest.raises(DraftmarkError) as raised:
        asyncio.run(verifier.verify_token(token))
    assert raised.value.code is code


def test_only_a_current_token_of_the_issuer_and_audience_is_accepted(issuer, verifier, monkeypatch):
    token = issuer.create_token(preferred_username="ann", groups=["A", "b"], aud=["other", AUDIENCE])
    assert asyncio.run(verifier.verify_token(token))[::2] == ("ann", {"A", "b"})
    assert asyncio.run(verifier.verify_token(issuer.create_token(groups="one")))[::2] == ("id-1", {"one"})
    header, _, signature = token.split(".")
    for fields in (
        {"exp": time.time() - 1},
        {"exp": None},
        {"exp": float("nan")},
        {"exp": [1]},
        {"nbf": time.time() + 600},
        {"aud": "other"},
        {"aud": None},
        {"iss": issuer.url[:-1]},
        {"iss": None},
        {"sub": None},
        {"sub": "", "preferred_username": "ann"},
        {"preferred_username": "a\nb"},
        {"groups": {"a": 1}},
        {"algorithm": "none"},
        {"algorithm": "HS256", "key": "k" * 32},
        {"key": generate_key()},
        {"key": issuer.keys["first"], "key_id": "absent"},
    ):
        assert_refused(verifier, issuer.create_token(**fields))
    for text in ("..", "a.b.c", "é.b.c", f"{header}.{issuer.create_token().split('.')[1]}.{signature}"):
        assert_refused(verifier, text)
    later_s = time.time() + 3601
    monkeypatch.setattr(time, "time", lambda: later_s)
    assert_refused(verifier, token)


def test_algorithm_must_fit_the_key(issuer, verifier):
    issuer.keys |= {"ES256": ec.generate_private_key(ec.SECP256R1()), "EdDSA": ed25519.Ed25519PrivateKey.generate()}
    for name in ("ES256", "EdDSA"):
        assert asyncio.run(verifier.verify_token(issuer.create_token(key_id=name, algorithm=name))).name == "id-1"
        assert_refused(verifier, issuer.create_token(issuer.keys["first"], name))
        assert_refused(verifier, issuer.create_token(issuer.keys[name], "first", name))


def test_new_key_is_fetched_and_a_removed_one_is_refused(issuer, verifier):
    async def verify_concurrently(token):
        return await asyncio.gather(*(verifier.verify_token(token) for _ in range(50)))

    old_token = issuer.create_token()
    asyncio.run(verify_concurrently(old_token))
    issuer.keys = {"second": generate_key()}
    asyncio.run(verify_concurrently(issuer.create_token(key_id="second")))
    assert issuer.request_count == 4
    assert_refused(verifier, old_token)


def test_key_that_is_replaced_under_its_id_is_fetched_and_a_failed_fetch_is_retryable(issuer, verifier):
    asyncio.run(verifier.verify_token(issuer.create_token()))
    issuer.keys = {"first": generate_key()}
    assert asyncio.run(verifier.verify_token(issuer.create_token())).name == "id-1"
    issuer.keys["second"], issuer.status = generate_key(), 503
    assert_refused(verifier, issuer.create_token(key_id="second"), ErrorCode.UNAVAILABLE)


def test_keys_outlive_the_issuer_only_for_their_maximum_age(issuer, verifier, monkeypatch):
    token, other_token = issuer.create_token(), issuer.create_token(sub="id-2")
    asyncio.run(verifier.verify_token(token))
    issuer.status = 503
    monkeypatch.setattr(oidc_issuer, "KEY_REFRESH_AGE_S", 0)
    assert asyncio.run(verifier.verify_token(other_token)).name == "id-2"
    monkeypatch.setattr(oidc_issuer, "MAX_KEY_AGE_S", 0)
    assert_refused(verifier, token, ErrorCode.UNAVAILABLE)


def test_issuer_must_be_authentic(issuer, verifier):
    assert_refused(OidcIssuer(OidcConfig(issuer=issuer.url, audience=AUDIENCE)), "a.b.c", ErrorCode.UNAVAILABLE)
    issuer.discovery["issuer"] += "/other"
    assert_refused(verifier, issuer.create_token(), ErrorCode.UNAVAILABLE)


LDAP_OPTIONS = "--ldap-url ldaps://127.0.0.1:1 --ldap-base-dn dc=a"


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--ldap-base-dn dc=a", "--ldap-base-dn needs --ldap-url"),
        ("--ldap-url ldaps://127.0.0.1:1", "needs --ldap-base-dn"),
        ("--ldap-url ldaps://a:b@127.0.0.1:1", "--ldap-url must be"),
        ("--ldap-url ldaps://127.0.0.1:port", "--ldap-url must be"),
        (f"{LDAP_OPTIONS} --ldap-user-dn uid=ann", "must contain {user}"),
        (f"{LDAP_OPTIONS} --ldap-group-filter (cn=*)", "must contain {dn}"),
        (f"{LDAP_OPTIONS} --ldap-user-filter uid={{user}}", "parentheses"),
        (f"{LDAP_OPTIONS} --ldap-bind-dn cn=a", "--ldap-bind-password-file"),
        (f"{LDAP_OPTIONS} --ldap-ca-file {__file__}", "no PEM certificate"),
        (f"{LDAP_OPTIONS} --group-role analysts", "GROUP=ROLE"),
        (f"{LDAP_OPTIONS} --listen-host 0.0.0.0 --allow-plaintext", "needs --tls-directory"),
        ("--oidc-issuer https://127.0.0.1:1", "needs --oidc-audience"),
        ("--oidc-issuer http://issuer.invalid --oidc-audience a", "https URL"),
    ],
)
def test_invalid_options_are_refused(tmp_path, monkeypatch, options, message):
    monkeypatch.setattr("draftmark.cli.serve._run_in_server_environment", lambda *_: None)
    (secret_file := tmp_path / "secret").touch(0o600)
    secret_file.write_text("s" * 64)
    required = ["--cache-directory", tmp_path, "--token-file", secret_file, "--secret-file", secret_file]
    result = CliRunner().invoke(gateway, [*map(str, required), "--coordinator", "127.0.0.1:1", *options.split()])
    assert (result.exit_code, message in result.output) == (2, True), result.output
