"""Signing in through an OpenID provider. A session is a token that only this gateway knows."""

import asyncio
import secrets
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING

from aiohttp import web
from msgspec import Struct

from swingwatch.control_room import import_extra
from swingwatch.errors import UserError
from swingwatch.gateway.api.access import ACCESS, SIGN_IN
from swingwatch.gateway.api.routes import Problem, Routes, parsed
from swingwatch.gateway.service import Gateway
from swingwatch.gateway.tokens import Holder, TokenRole, end_sessions, start_session
from swingwatch.phasor.names import printable

if TYPE_CHECKING:
    from swingwatch.gateway.oidc import Provider

routes = Routes()

ASK_EVERY_S = 20.0
LONGEST_NAME = 100


class _Return(Struct):
    code: str
    verifier: str
    redirect_uri: str


@contextmanager
def _provider(gateway: Gateway) -> Iterator["Provider"]:
    if not gateway.settings.oidc:
        raise Problem(404, "this gateway has no OpenID provider")
    module = import_extra("swingwatch.gateway.oidc", "oidc")
    try:
        yield module.Provider(gateway.settings.oidc, gateway.context.bundle)
    except OSError as error:
        raise Problem(503, f"the OpenID provider cannot be used: {error}") from None
    except UserError as error:
        raise Problem(401, str(error)) from None


@routes.add(SIGN_IN, {"url": str, "state": str, "verifier": str})
async def begin(gateway: Gateway, redirect_uri: str) -> object:
    """Where the console sends a person to sign in, and what it must keep meanwhile."""
    with _provider(gateway) as provider:
        return await provider.begin(secrets.token_urlsafe(48), redirect_uri)


@routes.add(f"{SIGN_IN}/finish", {"token": str}, "POST")
async def finish(gateway: Gateway, request: web.Request) -> object:
    """Gives a session's token for a form with the `code`, `verifier` and `redirect_uri`."""
    given = parsed(dict(await request.post()), _Return)
    with _provider(gateway) as provider:
        claims = await provider.claims(given.code, given.verifier, given.redirect_uri)
    settings, subject = provider.settings, str(claims["sub"])
    name = printable(str(claims.get(settings.name_claim) or subject))[:LONGEST_NAME]
    groups = own if isinstance(own := claims.get(settings.groups_claim), list) else [own]
    if not any(group in groups for group in settings.viewers + settings.operators):
        raise Problem(403, f"{name} is in none of the groups that may use swingwatch", name)
    role: TokenRole = (
        "operator" if any(group in groups for group in settings.operators) else "viewer"
    )
    expires_at = int(time.time() + 3600 * settings.session_hours)
    token = await asyncio.to_thread(start_session, gateway.context.data_dir, name, role, expires_at)
    gateway.security.note("sign-in", name, address=request.remote, role=role, subject=subject)
    return {"token": token}


@routes.add("/v1/sign-out", {}, "POST")
async def sign_out(gateway: Gateway, request: web.Request) -> object:
    """Ends this session. A token from `swingwatch token` stays valid."""
    if holder := request.app[ACCESS].signed_in(request):
        await asyncio.to_thread(
            end_sessions, gateway.context.data_dir, lambda own: own.sha256 == holder.sha256
        )
        gateway.security.note("sign-out", holder.name, address=request.remote)
    return {}


async def keep_ending_expired(gateway: Gateway) -> None:
    """Only while the provider answers, since nobody could sign a blank wall screen in again."""
    while True:
        try:
            if gateway.settings.oidc:
                with _provider(gateway) as provider:
                    await provider.endpoints()
            await asyncio.to_thread(end_sessions, gateway.context.data_dir, Holder.has_expired)
            gateway.security.problems["sign-in"] = ""
        except (Problem, UserError, OSError) as error:
            gateway.security.problems["sign-in"] = f"Nobody can sign in, as {error}."
        gateway.security.count_the_rest()
        await asyncio.sleep(ASK_EVERY_S)
