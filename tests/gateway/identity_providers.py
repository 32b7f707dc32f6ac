"""An OpenLDAP server and an OpenID Connect issuer on loopback, both with TLS."""

import json
import socket
import ssl
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import jwt
from cryptography.hazmat.primitives.asymmetric import rsa

from draftmark.cluster.processes import allocate_ports

BASE_DN = "dc=example,dc=org"
USER_DN = f"uid={{user}},ou=people,{BASE_DN}"
AUDIENCE = "draftmark"


@dataclass
class Slapd:
    process: subprocess.Popen
    ldaps_url: str
    ldap_url: str


def format_password(name):
    return f"{name}'s: pass\u00a0phrase"


def _format_entries(user_names, members_by_group):
    entries = [f"dn: {BASE_DN}\nobjectClass: dcObject\nobjectClass: organization\ndc: example\no: Example"]
    entries += [
        f"dn: ou={name},{BASE_DN}\nobjectClass: organizationalUnit\nou: {name}" for name in ("people", "groups")
    ]
    for name in user_names:
        attributes = f"uid: {name}\ncn: {name}\nsn: Same\nuserPassword: {format_password(name)}"
        entries.append(f"dn: {USER_DN.format(user=name)}\nobjectClass: inetOrgPerson\n{attributes}")
    for group, names in members_by_group.items():
        members = "\n".join(f"member: {USER_DN.format(user=name)}" for name in names)
        entries.append(f"dn: cn={group},ou=groups,{BASE_DN}\nobjectClass: groupOfNames\ncn: {group}\n{members}")
    return "\n\n".join(entries) + "\n"


@contextmanager
def run_slapd(directory, tls, user_names, members_by_group, other_entries=""):
    """Like Active Directory, it accepts a DN with an empty password as an anonymous bind. `tls` may be None."""
    (directory / "data").mkdir(parents=True)
    lines = [f"include /etc/ldap/schema/{name}.schema" for name in ("core", "cosine", "inetorgperson", "nis")]
    lines += ["modulepath /usr/lib/ldap", "moduleload back_mdb", "allow bind_anon_dn"]
    if tls:
        lines += [f"TLSCertificateFile {tls.certificate_file}", f"TLSCertificateKeyFile {tls.key_file}"]
    lines += ["database mdb", f"suffix {BASE_DN}", f"directory {directory / 'data'}", "maxsize 100000000"]
    lines += ["index objectClass,uid,member,uniqueMember,memberUid eq", "access to attrs=userPassword by * auth"]
    (config := directory / "slapd.conf").write_text("\n".join([*lines, "access to * by users write by * read", ""]))
    entries = f"{_format_entries(user_names, members_by_group)}\n{other_entries}".encode()
    subprocess.run(["/usr/sbin/slapadd", "-q", "-f", config], input=entries, check=True)
    ports = allocate_ports(2)
    urls = [f"ldaps://127.0.0.1:{ports[0]}", f"ldap://127.0.0.1:{ports[1]}"]
    with subprocess.Popen(["/usr/sbin/slapd", "-d", "0", "-f", config, "-h", " ".join(urls)]) as process:
        try:
            wait_for_port(ports[1], process)
            yield Slapd(process, *urls)
        finally:
            process.kill()


def wait_for_port(port, process):
    while process.poll() is None:
        with suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)):
            return
        time.sleep(0.05)
    raise ChildProcessError(f"{process.args} exited with status {process.returncode}")


def generate_key():
    return rsa.generate_private_key(65537, 2048)


class Issuer(ThreadingHTTPServer):
    def __init__(self, tls):
        super().__init__(("127.0.0.1", 0), _IssuerHandler)
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(tls.certificate_file, tls.key_file)
        self.socket = context.wrap_socket(self.socket, server_side=True)
        self.url = f"https://127.0.0.1:{self.server_port}/realm"
        self.discovery = {"issuer": self.url, "jwks_uri": f"{self.url}/keys"}
        self.keys = {"first": generate_key()}
        self.status = 200
        self.request_count = 0

    def create_token(self, key=None, key_id="first", algorithm="RS256", **claims):
        """A claim of None is omitted."""
        claims = {"iss": self.url, "aud": AUDIENCE, "sub": "id-1", "exp": time.time() + 3600} | claims
        claims = {name: value for name, value in claims.items() if value is not None}
        key = None if algorithm == "none" else key or self.keys[key_id]
        return jwt.encode(claims, key, algorithm, headers={"kid": key_id})


class _IssuerHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        issuer = self.server
        issuer.request_count += 1
        keys = [
            jwt.get_algorithm_by_name(key_id if key_id in ("ES256", "EdDSA") else "RS256").to_jwk(
                key.public_key(), True
            )
            | {"kid": key_id}
            for key_id, key in issuer.keys.items()
        ]
        documents = {"/realm/.well-known/openid-configuration": issuer.discovery, "/realm/keys": {"keys": keys}}
        body = json.dumps(documents[self.path]).encode()
        self.send_response(issuer.status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


@contextmanager
def run_issuer(tls):
    with Issuer(tls) as issuer:
        threading.Thread(target=issuer.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield issuer
        finally:
            issuer.shutdown()
