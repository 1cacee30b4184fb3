"""Signing in by OpenID Connect's code flow, with PKCE. joserfc checks the provider's tokens."""

import asyncio
import base64
import hashlib
import secrets
import ssl
from contextlib import suppress
from functools import partial
from typing import Any
from urllib.parse import quote_plus

import aiohttp
import msgspec
from aiohttp import web
from msgspec.structs import replace
from yarl import URL

from swingwatch.archive.batch import checked, with_checksum
from swingwatch.config.control_room import OpenId, import_extra, is_safe_url
from swingwatch.errors import UserError
from swingwatch.gateway.api.access import ACCESS, SIGN_IN
from swingwatch.gateway.api.routes import Problem, Routes
from swingwatch.gateway.disk import on_disk
from swingwatch.gateway.service import Gateway
from swingwatch.gateway.tokens import (
    Holder,
    TokenRole,
    end_sessions,
    load_holders,
    renew_session,
    start_session,
)
from swingwatch.phasor.names import printable
from swingwatch.system.files import read_at_most, write_durably

routes = Routes()

ASK_EVERY_S, ACCOUNTS_EVERY_S = 20.0, 300.0
UNCHECKED_S = 900  # for which a sign-in alone vouches for its account
LONGEST_NAME = 100
GRANTS_FILE = "sign-in-grants"  # the groups' rights under which the sessions began
ALGORITHMS = [family + bits for family in ("RS", "PS", "ES") for bits in ("256", "384", "512")]
ANSWER_S, REFRESH_S, CLOCK_SLACK_S = 3.0, 120.0, 60
REFUSED = 400, 401  # what UserInfo answers to a token that is no longer good
# What providers answer to a refresh token that is no longer good. Other errors are not about it.
ACCOUNT_REFUSED = "invalid_grant", "invalid_request", "invalid_token", "access_denied", "status 400"
REFRESH_IS_OFF = "unauthorized_client", "unsupported_grant_type", "status 403"
MOST_BYTES = 1 << 20


class Endpoints(msgspec.Struct):
    issuer: str
    authorization_endpoint: str
    token_endpoint: str
    jwks_uri: str
    userinfo_endpoint: str | None = None
    token_endpoint_auth_methods_supported: list[str] | None = None

    def __post_init__(self) -> None:
        for url in self.authorization_endpoint, self.token_endpoint, self.jwks_uri:
            if not is_safe_url(url):
                raise ValueError(f"it must use https, but it has {url}")
        if not is_safe_url(self.userinfo_endpoint or ""):
            self.userinfo_endpoint = None


@routes.add(SIGN_IN, {"url": str, "state": str, "verifier": str})
async def begin(gateway: Gateway, redirect_uri: str) -> object:
    """Where to send a person to sign in. The browser keeps the rest, and the gateway nothing."""
    (settings, endpoints), verifier = await _provider(gateway), secrets.token_urlsafe(48)
    query = {
        "response_type": "code",
        "client_id": settings.client_id,
        "redirect_uri": redirect_uri,
        "scope": settings.scope,
        "prompt": "login",  # or the provider's own session would sign the desk's last person in
        "state": _hashed(f"state {verifier}"),
        "nonce": _hashed(f"nonce {verifier}"),
        "code_challenge": _hashed(verifier),
        "code_challenge_method": "S256",
    }
    url = URL(endpoints.authorization_endpoint).update_query(query)
    return {"url": str(url), "state": query["state"], "verifier": verifier}


@routes.add(f"{SIGN_IN}/finish", {"token": str}, "POST")
async def finish(
    gateway: Gateway, request: web.Request, code: str, verifier: str, redirect_uri: str
) -> object:
    """Gives a session's token. Send the parameters as a form, so that no log has them."""
    claims, grant = await _claims(gateway, code, verifier, redirect_uri)
    settings, folder = _settings(gateway), gateway.context.data_dir
    name = printable(str(claims.get(settings.name_claim) or claims["sub"]))[:LONGEST_NAME]
    groups = own if isinstance(own := claims.get(settings.groups_claim), list) else [own]
    is_operator = any(group in groups for group in settings.operators)
    if own is None:
        why = "it must send them, and may leave them out if they are many"
        raise Problem(403, f"the provider gave no `{settings.groups_claim}` of {name}: {why}", name)
    if not (is_operator or any(group in groups for group in settings.viewers)):
        raise Problem(403, f"{name} is in none of the groups that may use swingwatch", name)
    role: TokenRole = "operator" if is_operator else "viewer"
    expires_at = int(gateway.clock.now_s() + 3600 * settings.session_hours)
    refresh_token = str(grant.get("refresh_token") or "")
    access: tuple[str, int, int | None] = "", 0, None
    if not refresh_token:
        access_token, ends_at = await _usable_access(gateway, grant, expires_at)
        access = access_token, ends_at, max(ends_at, int(gateway.clock.now_s()) + UNCHECKED_S)
    token = await on_disk(start_session, folder, name, role, expires_at, refresh_token, access)
    gateway.security.note("sign-in", name, address=request.remote, role=role, subject=claims["sub"])
    return {"token": token}


@routes.add("/v1/sign-out", {}, "POST")
async def sign_out(gateway: Gateway, request: web.Request) -> object:
    """Ends this session. A token from `swingwatch token` stays valid."""
    if holder := request.app[ACCESS].signed_in(request):
        gateway.signed_out.add(holder.sha256)
        gateway.security.note("sign-out", holder.name, address=request.remote)
        await on_disk(_store_sign_outs, gateway)
    return {}


def _store_sign_outs(gateway: Gateway) -> None:
    if ended := set(gateway.signed_out):
        end_sessions(gateway.context.data_dir, lambda own: own.sha256 in ended)
        gateway.signed_out -= ended


def _end_ungranted(gateway: Gateway) -> bool:
    """A session does not say which group let it in. So all end once any group has lost a right."""
    path, grants = gateway.context.data_dir / GRANTS_FILE, set[tuple[str, str, str]]()
    if oidc := gateway.settings.oidc:
        grants |= {(oidc.issuer, "viewer", group) for group in (*oidc.viewers, *oidc.operators)}
        grants |= {(oidc.issuer, "operator", group) for group in oidc.operators}
    saved = checked(read_at_most(path, MOST_BYTES))
    before = msgspec.json.decode(saved, type=set[tuple[str, str, str]]) if saved else set()
    has_ended = bool(before - grants or not oidc) and end_sessions(path.parent, lambda _: True)
    if before != grants:
        path.parent.mkdir(0o700, parents=True, exist_ok=True)  # at a gateway's first start
        write_durably(path, with_checksum(msgspec.json.encode(grants)))
    return has_ended


async def keep_ending_expired(gateway: Gateway) -> None:
    """Only while the provider answers, since nobody could sign a blank wall screen in again."""
    while True:
        try:
            await asyncio.to_thread(_store_sign_outs, gateway)
            if await asyncio.to_thread(_end_ungranted, gateway):
                gateway.security.note("sign-out", "everyone", why="a group has lost a right")
            if gateway.settings.oidc:
                await _provider(gateway)
                _secret(gateway)
            if not gateway.feed.doubt():  # the end of a session cannot be undone
                is_over = partial(Holder.has_expired, now_s=gateway.clock.now_s())
                await asyncio.to_thread(end_sessions, gateway.context.data_dir, is_over)
            gateway.security.problems["sign-in"] = ""
        except (Problem, UserError, OSError) as error:
            gateway.security.problems["sign-in"] = f"Nobody can sign in, as {error}."
        gateway.security.count_the_rest()
        await asyncio.sleep(ASK_EVERY_S)


async def keep_checking_accounts(gateway: Gateway) -> None:
    while True:
        await asyncio.sleep(ACCOUNTS_EVERY_S)
        with suppress(Problem, UserError, OSError):  # `keep_ending_expired` names these
            await check_accounts(gateway)


async def check_accounts(gateway: Gateway) -> None:
    """Ends the sessions that the provider no longer stands behind, as of a disabled account."""
    (_, endpoints), failure = await _provider(gateway), ""
    for holder in await asyncio.to_thread(load_holders, gateway.context.data_dir):
        try:
            is_ended = await _has_ended(gateway, endpoints, holder)
        except (Problem, UserError, OSError) as error:
            failure = f"The account of {holder.name} cannot be checked, as {error}."
            continue
        if is_ended:
            gateway.signed_out.add(holder.sha256)
            gateway.security.note("sign-out", holder.name, why="the provider has ended it")
    gateway.security.problems["accounts"] = failure
    await asyncio.to_thread(_store_sign_outs, gateway)


async def _has_ended(gateway: Gateway, endpoints: Endpoints, holder: Holder) -> bool:
    """Some providers answer 500 for an account that has gone, and also for a fault of their own.
    So such a session may only watch, until a later refresh succeeds."""
    now_s, folder = int(gateway.clock.now_s()), gateway.context.data_dir
    if not (old := holder.refresh_token):
        is_usable = now_s < holder.access_ends_at
        return is_usable and await _is_refused(gateway, endpoints, holder.access_token)
    try:
        given = await _granted(gateway, endpoints, grant_type="refresh_token", refresh_token=old)
    except Problem as problem:
        if getattr(problem.__cause__, "status", None) == 500 and not holder.has_lapsed(now_s):
            await asyncio.to_thread(renew_session, folder, replace(holder, vouched_until=now_s))
        raise
    if (error := given.get("error")) in ACCOUNT_REFUSED:
        return True
    if error in REFRESH_IS_OFF and holder.vouched_until is None:  # as if it had no refresh token
        unchecked = replace(holder, vouched_until=now_s + UNCHECKED_S - int(ACCOUNTS_EVERY_S))
        await asyncio.to_thread(renew_session, folder, unchecked)
    if error:
        raise Problem(503, f"the provider answers {printable(str(error))[:LONGEST_NAME]}")
    new = str(given.get("refresh_token") or old)
    if (renewed := replace(holder, refresh_token=new, vouched_until=None)) != holder:
        await asyncio.to_thread(renew_session, folder, renewed)
    return False


async def _usable_access(
    gateway: Gateway, grant: dict[str, Any], expires_at: int
) -> tuple[str, int]:
    """The access token and its end, if the provider accepts it now. A later refusal then tells."""
    token, lasts_s = str(grant.get("access_token") or ""), str(grant.get("expires_in"))
    if lasts_s.isdecimal():
        expires_at = min(expires_at, int(gateway.clock.now_s()) + int(lasts_s) - CLOCK_SLACK_S)
    with suppress(Problem):
        _, endpoints = await _provider(gateway)
        if token and not await _is_refused(gateway, endpoints, token):
            return token, expires_at
    return "", 0


async def _is_refused(gateway: Gateway, endpoints: Endpoints, access_token: str) -> bool:
    if not endpoints.userinfo_endpoint:
        raise Problem(503, "the OpenID provider has no UserInfo endpoint")
    try:
        await _ask(gateway, endpoints.userinfo_endpoint, dict, None, f"Bearer {access_token}")
    except Problem as problem:
        if getattr(problem.__cause__, "status", None) in REFUSED:
            return True
        raise
    return False


def _settings(gateway: Gateway) -> OpenId:
    if not gateway.settings.oidc:
        raise Problem(404, "this gateway has no OpenID provider")
    import_extra("joserfc", "oidc")
    return gateway.settings.oidc


async def _provider(gateway: Gateway) -> tuple[OpenId, Endpoints]:
    issuer = (settings := _settings(gateway)).issuer
    found = await _ask(gateway, f"{issuer.rstrip('/')}/.well-known/openid-configuration", Endpoints)
    if found.issuer != issuer:
        raise Problem(503, f"the provider must be {issuer}, but it is {found.issuer}")
    return settings, found


def _secret(gateway: Gateway) -> str | None:
    name = _settings(gateway).client_secret_file
    try:
        return name and (gateway.context.bundle / name).read_text("utf-8-sig").strip()
    except (OSError, ValueError) as error:
        raise Problem(503, f"`client_secret_file` cannot be read: {error}") from None


async def _granted(gateway: Gateway, endpoints: Endpoints, **form: str) -> Any:
    """A provider that lists no ways to take the secret may take it in either."""
    client, secret = _settings(gateway).client_id, _secret(gateway)
    ways = endpoints.token_endpoint_auth_methods_supported
    # A refresh token may be good only once, so an answer that is given up loses its session.
    within_s = REFRESH_S if "refresh_token" in form else ANSWER_S
    ask = partial(_ask, gateway, endpoints.token_endpoint, dict, within_s=within_s)
    if not (secret and ways) or "client_secret_post" in ways:
        given = await ask(
            form | {"client_id": client} | ({"client_secret": secret} if secret else {})
        )
        if ways or not secret or given.get("error") != "invalid_client":
            return given
    pair = f"{quote_plus(client)}:{quote_plus(secret or '')}"
    return await ask(form, f"Basic {base64.b64encode(pair.encode()).decode()}")


async def _claims(
    gateway: Gateway, code: str, verifier: str, redirect_uri: str
) -> tuple[dict[str, Any], dict[str, Any]]:
    """What the provider says of the person who was given that code, and its own tokens."""
    from joserfc import errors, jwk, jws, jwt  # an optional extra

    settings, endpoints = await _provider(gateway)
    form = {"code": code, "code_verifier": verifier, "redirect_uri": redirect_uri}
    given = await _granted(gateway, endpoints, grant_type="authorization_code", **form)
    if not isinstance(token := given.get("id_token"), str):
        raise Problem(401, f"the provider refused the sign-in: {given.get('error')}")
    keys = await _ask(gateway, endpoints.jwks_uri, dict)
    required = jwt.JWTClaimsRegistry(
        now=int(gateway.clock.now_s()),
        leeway=CLOCK_SLACK_S,
        iss={"essential": True, "value": settings.issuer},
        aud={"essential": True, "value": settings.client_id},
        azp={"value": settings.client_id},
        nonce={"essential": True, "value": _hashed(f"nonce {verifier}")},
        exp={"essential": True},
        sub={"essential": True},
    )
    try:
        rules = jws.JWSRegistry(algorithms=ALGORITHMS, strict_check_header=False)
        claims = jwt.decode(token, jwk.KeySet.import_key_set(keys), registry=rules).claims
        required.validate(claims)
    except (errors.JoseError, ValueError, KeyError) as error:
        raise Problem(401, f"the provider's token is not valid: {error}") from None
    if settings.groups_claim not in claims and endpoints.userinfo_endpoint:
        proof = f"Bearer {given.get('access_token')}"
        more: dict[str, Any] = await _ask(gateway, endpoints.userinfo_endpoint, dict, None, proof)
        if more.get("sub") != claims["sub"]:
            raise Problem(401, "the provider's UserInfo is of another person")
        claims = more | claims
    return claims, given


async def _ask(
    gateway: Gateway,
    url: str,
    shape: Any,
    form: dict[str, str] | None = None,
    proof: str = "",
    within_s: float = ANSWER_S,
) -> Any:
    authority, body = _settings(gateway).authority_file, b""
    headers, timeout = {"Authorization": proof} if proof else {}, aiohttp.ClientTimeout(within_s)
    try:
        trust = authority and ssl.create_default_context(cafile=gateway.context.bundle / authority)
        async with aiohttp.ClientSession(
            headers=headers, timeout=timeout, trust_env=True
        ) as session:
            ask = session.post if form else session.get
            async with ask(url, data=form, ssl=trust or True, allow_redirects=False) as response:
                if not (form and response.status < 500):  # that is a refusal, and says why
                    response.raise_for_status()
                while len(body) < MOST_BYTES and (more := await response.content.readany()):
                    body += more
        if not (response.ok or body):  # Glewlwyd gives no reason
            return {"error": f"status {response.status}"}
        return msgspec.json.decode(body, type=shape)
    except (aiohttp.ClientError, ValueError, msgspec.DecodeError, RecursionError, OSError) as error:
        why = str(error) or "it did not answer in time"
        raise Problem(503, f"the OpenID provider cannot be used: {why}") from error


def _hashed(text: str) -> str:
    return base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).decode().rstrip("=")
