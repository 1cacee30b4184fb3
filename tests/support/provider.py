"""Glewlwyd, a real OpenID provider from Debian, on loopback with a database of its own."""

import json
import shutil
import sqlite3
import subprocess
import urllib.request
from contextlib import closing, contextmanager
from pathlib import Path

from joserfc.jwk import RSAKey
from support.gateway import is_listening
from support.waiting import wait_until

SCHEMA = Path("/usr/share/dbconfig-common/data/glewlwyd/install/sqlite3")
PASSWORD, SECRET = "a test's password", "a-clients-secret"
SETTINGS = """
port={port}
bind_address="127.0.0.1"
external_url="http://127.0.0.1:{port}"
login_url="login.html"
api_prefix="api"
static_files_path="{folder}/webapp/"
static_files_mime_types=({{extension=".html" mime_type="text/html"}},
  {{extension=".json" mime_type="application/json"}},
  {{extension=".css" mime_type="text/css"}}, {{extension=".js" mime_type="text/javascript"}})
log_mode="console"
log_level="WARNING"
cookie_secure=0
admin_scope="g_admin"
profile_scope="g_profile"
user_module_path="/usr/lib/glewlwyd/user"
user_middleware_module_path="{folder}/none"
client_module_path="/usr/lib/glewlwyd/client"
user_auth_scheme_module_path="/usr/lib/glewlwyd/scheme"
plugin_module_path="/usr/lib/glewlwyd/plugin"
hash_algorithm="SHA512"
database={{type="sqlite3" path="{folder}/database"}}
"""


def issuer_at(port):
    return f"http://127.0.0.1:{port}/api/oidc"


@contextmanager
def glewlwyd(folder, port, redirect_uri, groups_by_person):
    shutil.copytree(
        "/usr/share/glewlwyd/webapp", folder / "webapp", ignore=lambda *_: ["config.json"]
    )
    shutil.copy("/usr/share/glewlwyd/templates/config.json", folder / "webapp")
    (folder / "none").mkdir()
    (folder / "settings").write_text(SETTINGS.format(port=port, folder=folder))
    with closing(sqlite3.connect(folder / "database")) as database:
        groups = '"data-format":{"groups":{"multiple":true,"read":true,"write":true},'
        database.executescript(SCHEMA.read_text().replace('"data-format":{', groups, 1))
    with subprocess.Popen(["glewlwyd", f"--config-file={folder}/settings"]) as process:
        try:
            wait_until(lambda: is_listening(port))
            _enrol(port, redirect_uri, groups_by_person)
            yield process
        finally:
            process.kill()


def _enrol(port, redirect_uri, groups_by_person):
    def post(path, **body):
        url, headers = f"http://127.0.0.1:{port}/api/{path}/", {"Content-Type": "application/json"}
        admin.open(urllib.request.Request(url, json.dumps(body).encode(), headers)).close()

    admin, key = (
        urllib.request.build_opener(urllib.request.HTTPCookieProcessor),
        RSAKey.generate_key(),
    )
    post("auth", username="admin", password="password")  # as its manual gives for a new database
    parameters = {
        "iss": issuer_at(port),
        "jwt-type": "rsa",
        "jwt-key-size": "256",
        "key": key.as_pem(private=True).decode(),
        "cert": key.as_pem(private=False).decode(),
        "jwks-show": True,
        "auth-type-code-enabled": True,
        "pkce-allowed": True,
        "pkce-required": True,
        "allowed-scope": ["openid"],
        "claims": [
            {"name": claim, "user-property": field, "mandatory": True}
            for claim, field in {"groups": "groups", "preferred_username": "username"}.items()
        ],
    }
    post("mod/plugin", module="oidc", name="oidc", display_name="oidc", parameters=parameters)
    post(
        "client",
        client_id="swingwatch",
        confidential=True,
        password=SECRET,
        redirect_uri=[redirect_uri],
        authorization_type=["code"],
        token_endpoint_auth_method=["client_secret_post"],
        scope=[],
    )
    for name, groups in groups_by_person.items():
        post("user", username=name, password=PASSWORD, scope=["openid", "g_profile"], groups=groups)
