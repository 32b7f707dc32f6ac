"""The options of `draftmark gateway` for LDAP and OpenID Connect."""

import functools
import ssl
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import click

from draftmark.cli.options import EXISTING_FILE, Command
from draftmark.process.config import LdapConfig, OidcConfig
from draftmark.process.tls import is_protected_url

_SECONDS = click.FloatRange(0, 1e9)
_OPTIONS = (
    click.option("--ldap-url", metavar="URL", help="ldaps://HOST[:PORT], or ldap://HOST[:PORT] for StartTLS."),
    click.option("--ldap-ca-file", type=EXISTING_FILE, help="The directory's CA. Defaults to those of the system."),
    click.option("--ldap-base-dn", metavar="DN", help="Users and groups are searched below it."),
    click.option("--ldap-user-dn", metavar="DN", help="Bind as this, with {user} replaced, and search for no user."),
    click.option("--ldap-user-filter", metavar="FILTER", help=f"Finds a user. Default: {LdapConfig.user_filter}"),
    click.option("--ldap-bind-dn", metavar="DN", help="The account that searches. By default searches are anonymous."),
    click.option("--ldap-bind-password-file", type=EXISTING_FILE, help="File with the password of that account."),
    click.option("--ldap-group-base-dn", metavar="DN", help="Defaults to --ldap-base-dn."),
    click.option("--ldap-group-filter", metavar="FILTER", help=f"Finds its groups. Default: {LdapConfig.group_filter}"),
    click.option("--ldap-cache-s", type=_SECONDS, help=f"HTTP reuses a check this long. Default: {LdapConfig.cache_s}"),
    click.option("--ldap-session-s", type=_SECONDS, help=f"Ends a PostgreSQL session. Default: {LdapConfig.session_s}"),
    click.option("--oidc-issuer", metavar="URL", help="Accept the bearer tokens of this issuer over HTTP."),
    click.option("--oidc-audience", help="What a token's aud claim must contain."),
    click.option("--oidc-ca-file", type=EXISTING_FILE, help="The issuer's CA. Defaults to those of the system."),
    click.option("--oidc-user-claim", metavar="NAME", help=f"The user's name. Default: {OidcConfig.user_claim}"),
    click.option("--oidc-groups-claim", metavar="NAME", help=f"Its groups. Default: {OidcConfig.groups_claim}"),
    click.option(
        "--group-role",
        "group_roles",
        multiple=True,
        metavar="GROUP=ROLE",
        help="Give a group's members a role. No other group counts.",
    ),
)


def add_sign_in_options(command: Command) -> Command:
    """Pass `sign_in_fields`, which are fields of GatewayConfig."""

    @functools.wraps(command)
    def run_command(group_roles: tuple[str, ...], **options: Any) -> None:
        ldap, oidc = _take_options(options, "ldap", "url"), _take_options(options, "oidc", "issuer")
        pairs = tuple(text.rpartition("=")[::2] for text in group_roles)
        if pairs and not ((ldap or oidc) and all(map(all, pairs))):
            raise click.UsageError("--group-role takes GROUP=ROLE, and needs --ldap-url or --oidc-issuer")
        fields = {
            "ldap": _build_ldap_config(ldap) if ldap else None,
            "oidc": _build_oidc_config(oidc) if oidc else None,
            "group_roles": pairs,
        }
        command(sign_in_fields=fields, **options)

    for option in reversed(_OPTIONS):
        run_command = option(run_command)  # type: ignore[assignment]
    return run_command


def _take_options(options: dict[str, Any], prefix: str, required_name: str) -> dict[str, Any]:
    """Remove the options with `prefix`, and return the given ones without it."""
    taken = {name.partition("_")[2]: options.pop(name) for name in list(options) if name.startswith(f"{prefix}_")}
    given = {name: value for name, value in taken.items() if value is not None}
    if given and required_name not in given:
        raise click.UsageError(f"--{prefix}-{min(given).replace('_', '-')} needs --{prefix}-{required_name}")
    if "ca_file" in given:
        try:
            ssl.create_default_context(cafile=given["ca_file"])
        except ssl.SSLError:
            raise click.UsageError(f"--{prefix}-ca-file {given['ca_file']} has no PEM certificate") from None
    return given


def _is_ldap_url(text: str) -> bool:
    with suppress(ValueError):
        url = urlsplit(text)
        has_only_address = "@" not in text and text.rstrip("/") == f"{url.scheme}://{url.netloc}"
        return url.scheme in ("ldap", "ldaps") and bool(url.hostname) and url.port != 0 and has_only_address
    return False


def _build_ldap_config(options: dict[str, Any]) -> LdapConfig:
    if not _is_ldap_url(options["url"]):
        raise click.UsageError("--ldap-url must be ldaps://HOST[:PORT] or ldap://HOST[:PORT]")
    if not options.get("base_dn"):
        raise click.UsageError("--ldap-url needs --ldap-base-dn")
    if "user_dn" in options and options.keys() & {"user_filter", "bind_dn"}:
        raise click.UsageError("--ldap-user-dn excludes --ldap-user-filter and --ldap-bind-dn")
    password_file: Path | None = options.pop("bind_password_file", None)
    password = password_file.read_text().rstrip("\r\n") if password_file else ""
    if bool(password) != bool(options.get("bind_dn")):
        raise click.UsageError("pass --ldap-bind-dn together with a --ldap-bind-password-file that is not empty")
    config = LdapConfig(**{"group_base_dn": options["base_dn"], **options}, bind_password=password)
    if "{user}" not in options.get("user_dn", config.user_filter):
        raise click.UsageError("--ldap-user-dn and --ldap-user-filter must contain {user}")
    if "{user}" not in config.group_filter and "{dn}" not in config.group_filter:
        raise click.UsageError("--ldap-group-filter must contain {dn} or {user}")
    for search_filter in (config.user_filter, config.group_filter):
        if not search_filter.startswith("(") or search_filter.count("(") != search_filter.count(")"):
            raise click.UsageError(f"the LDAP filter {search_filter} must be in balanced parentheses")
    return config


def _build_oidc_config(options: dict[str, Any]) -> OidcConfig:
    if not is_protected_url(options["issuer"]):
        raise click.UsageError("--oidc-issuer must be an https URL, or an http URL on loopback")
    if not options.get("audience"):
        raise click.UsageError("--oidc-issuer needs --oidc-audience")
    return OidcConfig(**options)
