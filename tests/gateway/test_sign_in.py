"""A `draftmark gateway` process with an LDAP directory and an OpenID Connect issuer."""

import asyncio
import signal
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace

import ldap3
import psycopg
import pytest

from draftmark.cluster.certificates import issue_certificate
from draftmark.cluster.directory import ClusterDirectory
from draftmark.cluster.processes import allocate_ports
from tests.gateway.identity_providers import (
    AUDIENCE,
    BASE_DN,
    USER_DN,
    format_password,
    run_issuer,
    run_slapd,
    wait_for_port,
)
from tests.gateway.session import Session, assert_error
from tests.waiting import wait_until


@pytest.fixture(scope="module")
def site(cluster, tmp_path_factory):
    """The group of ann may read `table`, and that of bob may write. cat's group has no role."""
    directory, suffix = tmp_path_factory.mktemp("site"), uuid.uuid4().hex[:12]
    readers, writers, local_name = f"readers_{suffix}", f"writers_{suffix}", f"local_{suffix}"
    tls = issue_certificate(directory / "ca", directory / "tls", ["127.0.0.1"])
    groups = {
        readers.upper(): ["ann"],
        writers: ["bob", local_name, "draftmark"],
        "admin": ["cat"],
        local_name: ["cat"],
    }
    with ExitStack() as stack:
        admin = stack.enter_context(Session(cluster.gateways[0].http_url, cluster.token))
        table = admin.create_table("x BIGINT")
        for sql in (
            f"CREATE ROLE {readers}",
            f"CREATE ROLE {writers} ROLE writer",
            f"GRANT SELECT ON {table} TO {readers}",
            f"ALTER ROLE {readers} SET draftmark.confidence = 0.99",
            f"CREATE USER {local_name} PASSWORD 'first phrase'",
        ):
            admin.run_query(sql)
        slapd = stack.enter_context(run_slapd(directory, tls, ["ann", "bob", "cat", local_name, "draftmark"], groups))
        issuer = stack.enter_context(run_issuer(tls))

        @contextmanager
        def run_gateway(*options):
            files, (http_port, postgres_port) = ClusterDirectory(cluster.directory), allocate_ports(2)
            command = [sys.executable, "-m", "draftmark", "gateway", "--cache-directory", directory / str(http_port)]
            command += ["--coordinator", files.get_coordinator_config(files.read_layout()).endpoints[0]]
            command += ["--secret-file", files.secret_file, "--token-file", files.token_file]
            command += ["--http-port", http_port, "--postgres-port", postgres_port, "--lazy-models"]
            command += ["--ldap-url", slapd.ldaps_url, "--ldap-ca-file", tls.ca_file, "--ldap-base-dn", BASE_DN]
            command += ["--oidc-issuer", issuer.url, "--oidc-audience", AUDIENCE, "--oidc-ca-file", tls.ca_file]
            with subprocess.Popen([*map(str, command), *options]) as process:
                try:
                    wait_for_port(http_port, process)
                    yield SimpleNamespace(url=f"http://127.0.0.1:{http_port}", postgres_port=postgres_port)
                finally:
                    process.terminate()

        mappings = [f"--group-role={name}={name}" for name in (readers, writers, local_name)]
        gateway = stack.enter_context(run_gateway(*mappings))
        yield SimpleNamespace(**locals())


def format_token(name):
    return f"{name}:{format_password(name)}"


def post_query(gateway, token, sql="SHOW USERS"):
    with Session(gateway.url, "") as session:
        body = {"sql": sql, "timeout_ms": 120_000}
        return session.post("/v1/query", json=body, headers={"Authorization": f"Bearer {token}".encode()})


def connect_user(gateway, name, password=None):
    address = {"host": "127.0.0.1", "port": gateway.postgres_port, "dbname": "draftmark"}
    return psycopg.connect(**address, user=name, password=password or format_password(name), autocommit=True)


def test_groups_give_their_roles_rights_and_settings(site):
    count_sql = f"SELECT COUNT(*) FROM {site.table}"
    oidc_token = site.issuer.create_token(preferred_username="ann", groups=[site.readers, "unknown"])
    for token in (format_token("ann"), oidc_token):
        assert post_query(site.gateway, token, count_sql).json()["confidence"] == 0.99
        assert post_query(site.gateway, token).json()["rows"] == [["ann", "restricted", f"SELECT ON {site.table}"]]
        assert [row[0] for row in post_query(site.gateway, token, "SHOW ROLES").json()["rows"]] == [site.readers]
        assert_error(post_query(site.gateway, token, "CREATE TABLE absent (x BIGINT)"), 403, "forbidden")
    with connect_user(site.gateway, "Ann", format_password("ann")) as connection:
        assert connection.execute(count_sql).fetchone()[0] == 0
        assert connection.execute("SHOW draftmark.confidence").fetchone() == ("0.99",)
        assert connection.execute("SELECT current_user").fetchone() == ("ann",)
        site.admin.run_query(f"REVOKE ALL ON {site.table} FROM {site.readers}")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(count_sql)
        assert_error(post_query(site.gateway, oidc_token, count_sql), 403, "forbidden")
    site.admin.run_query(f"GRANT SELECT ON {site.table} TO {site.readers}")


def test_wrong_credentials_and_unmapped_groups_are_refused(site):
    for token in ("ann:", "ann:wrong", "absent:wrong", ":", site.issuer.create_token(algorithm="none")):
        assert_error(post_query(site.gateway, token), 401, "unauthenticated")
    for token in (format_token("cat"), site.issuer.create_token(groups=["admin", site.readers.upper()])):
        assert_error(post_query(site.gateway, token), 403, "forbidden", "maps to a role")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        connect_user(site.gateway, "ann", "wrong")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        connect_user(site.gateway, "ann", site.issuer.create_token(groups=[site.readers]))


def test_provider_cannot_sign_in_a_name_of_the_catalog(site):
    for name in (site.local_name, "draftmark"):
        for token in (
            format_token(name),
            f"{name.upper()}:{format_password(name)}",
            site.issuer.create_token(preferred_username=name, groups=[site.writers]),
        ):
            assert_error(post_query(site.gateway, token), 401, "unauthenticated")
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            connect_user(site.gateway, name)
    with connect_user(site.gateway, site.local_name, "first phrase") as connection:
        assert connection.execute("SHOW USERS").fetchall() == [(site.local_name, "reader", "")]


def test_table_belongs_to_the_subject_and_not_to_its_name(site):
    table, create_token = f"owned_{site.suffix}", site.issuer.create_token
    token = create_token(preferred_username="bob", groups=[site.writers])
    assert post_query(site.gateway, token, f"CREATE TABLE {table} (x BIGINT)").status_code == 200
    sql = f"ALTER TABLE {table} ADD y BIGINT"
    for token in (format_token("bob"), create_token(sub="id-2", preferred_username="bob", groups=[site.writers])):
        assert_error(post_query(site.gateway, token, sql), 403, "forbidden", "its creator")
    assert post_query(site.gateway, create_token(preferred_username="rob", groups=[site.writers]), sql).is_success


def test_other_users_are_served_while_the_directory_is_paused(site):
    oidc_token, sql = site.issuer.create_token(groups=[site.readers]), f"SELECT COUNT(*) FROM {site.table}"
    with connect_user(site.gateway, "ann") as connection, ThreadPoolExecutor(40) as executor:
        site.slapd.process.send_signal(signal.SIGSTOP)
        try:
            waiting = [executor.submit(post_query, site.gateway, f"user{index}:x") for index in range(30)]
            waiting_session = executor.submit(connect_user, site.gateway, "ann")
            while not all(future.done() for future in [*waiting, waiting_session]):
                for token in (oidc_token, f"{site.local_name}:first phrase"):
                    assert post_query(site.gateway, token, sql).status_code == 200
                assert connection.execute(sql).fetchone()[0] == 0
        finally:
            site.slapd.process.send_signal(signal.SIGCONT)
    for future in waiting:
        assert_error(future.result(), 503, "unavailable", "LDAP")
    assert "LDAP directory gave no answer" in str(waiting_session.exception())
    assert post_query(site.gateway, format_token("ann"), sql).status_code == 200


def test_explicit_mapping_replaces_the_names_and_a_session_expires(site):
    with site.run_gateway("--group-role", "Admin=reader", "--ldap-session-s", "0") as gateway:
        assert post_query(gateway, format_token("cat")).json()["rows"] == [["cat", "reader", ""]]
        assert post_query(gateway, site.issuer.create_token(groups=["Admin"])).json()["rows"][0][1] == "reader"
        assert_error(post_query(gateway, format_token("bob")), 403, "forbidden")
        with connect_user(gateway, "cat") as connection:
            with pytest.raises(psycopg.Error, match="has expired"):
                connection.execute(f"SELECT COUNT(*) FROM {site.table}")
            assert connection.closed


def test_group_joins_no_role_without_a_mapping(site):
    with site.run_gateway() as gateway:
        for token in (format_token("bob"), site.issuer.create_token(groups=[site.writers])):
            assert_error(post_query(gateway, token), 403, "forbidden", "--group-role")


def test_open_session_ends_once_its_entry_or_group_is_removed(site):
    def is_ended(connection):
        try:
            connection.execute("SELECT 1")
        except psycopg.Error as error:
            assert "LDAP entry or groups" in str(error)
        return connection.closed

    credentials = USER_DN.format(user="ann"), format_password("ann").encode()
    with ExitStack() as stack:
        directory = stack.enter_context(ldap3.Connection(site.slapd.ldap_url, *credentials, raise_exceptions=True))
        dns = {name: USER_DN.format(user=name) for name in ("dan", "eve", "fay")}
        for name, dn in dns.items():
            directory.add(dn, "inetOrgPerson", {"cn": name, "sn": name, "userPassword": format_password(name)})
        directory.add(group := f"cn=staff,ou=groups,{BASE_DN}", "groupOfNames", {"member": list(dns.values())})
        gateway = stack.enter_context(site.run_gateway("--group-role", "staff=reader", "--ldap-cache-s", "0"))
        connections = {name: stack.enter_context(connect_user(gateway, name)) for name in dns}
        assert not any(map(is_ended, connections.values()))
        directory.delete(dns["dan"])
        directory.modify(group, {"member": [(ldap3.MODIFY_DELETE, [dns["eve"]])]})
        asyncio.run(wait_until(lambda: is_ended(connections["dan"]), 30))
        asyncio.run(wait_until(lambda: is_ended(connections["eve"]), 30))
        assert not is_ended(connections["fay"])


def test_sign_in_ends_the_open_session_that_has_a_revoked_group(site):
    credentials = USER_DN.format(user="ann"), format_password("ann").encode()
    with ExitStack() as stack:
        directory = stack.enter_context(ldap3.Connection(site.slapd.ldap_url, *credentials, raise_exceptions=True))
        dn = USER_DN.format(user="gil")
        directory.add(dn, "inetOrgPerson", {"cn": "gil", "sn": "gil", "userPassword": format_password("gil")})
        for name in ("viewers", "editors"):
            directory.add(f"cn={name},ou=groups,{BASE_DN}", "groupOfNames", {"member": [dn]})
        options = ["--group-role=viewers=reader", "--group-role=editors=writer", "--ldap-cache-s=300"]
        gateway = stack.enter_context(site.run_gateway(*options))
        old_connection = stack.enter_context(connect_user(gateway, "gil"))
        connect_user(gateway, "gil").close()
        old_connection.execute("SELECT 1")
        directory.delete(f"cn=editors,ou=groups,{BASE_DN}")
        new_connection = stack.enter_context(connect_user(gateway, "gil"))
        with pytest.raises(psycopg.Error, match="LDAP entry or groups"):
            old_connection.execute("SELECT 1")
        assert new_connection.execute("SELECT 1").fetchone() == (1,)
