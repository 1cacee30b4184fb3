"""An OpenID provider, by the authorization code flow with PKCE. joserfc checks its ID tokens."""

import base64
import hashlib
import ssl
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
from joserfc import jwt
from joserfc.errors import JoseError
from joserfc.jwk import KeySet
from yarl import URL

from swingwatch.control_room import OpenId, is_safe_url
from swingwatch.errors import UserError

ALGORITHMS = [family + bits for family in ("RS", "PS", "ES") for bits in ("256", "384", "512")]
ANSWER_S, CLOCK_SLACK_S = 3.0, 60
MOST_BYTES = 1 << 20


class Endpoints(msgspec.Struct):
    issuer: str
    authorization_endpoint: str
    token_endpoint: str
    jwks_uri: str


@dataclass
class Provider:
    """Its methods raise OSError if it gives no usable answer, and UserError for a refusal."""

    settings: OpenId
    bundle: Path

    async def endpoints(self) -> Endpoints:
        url = f"{self.settings.issuer.rstrip('/')}/.well-known/openid-configuration"
        found: Endpoints = await self._ask(url, Endpoints)
        if found.issuer != self.settings.issuer:
            raise OSError(f"it calls itself {found.issuer!r}, which is not the issuer that is set")
        if not all(map(is_safe_url, msgspec.structs.astuple(found))):
            raise OSError("not all of its addresses begin with https://")
        return found

    async def begin(self, verifier: str, redirect_uri: str) -> dict[str, str]:
        """Where to send the browser. It keeps the verifier, so a gateway need remember nothing."""
        query = {
            "response_type": "code",
            "client_id": self.settings.client_id,
            "redirect_uri": redirect_uri,
            "scope": self.settings.scope,
            "state": _hashed(f"state {verifier}"),
            "nonce": _hashed(f"nonce {verifier}"),
            "code_challenge": _hashed(verifier),
            "code_challenge_method": "S256",
        }
        url = URL((await self.endpoints()).authorization_endpoint).update_query(query)
        return {"url": str(url), "state": query["state"], "verifier": verifier}

    async def claims(self, code: str, verifier: str, redirect_uri: str) -> dict[str, Any]:
        """What the provider says of the person who was given that code."""
        settings, endpoints = self.settings, await self.endpoints()
        form = {"grant_type": "authorization_code", "code": code, "code_verifier": verifier}
        form |= {"redirect_uri": redirect_uri, "client_id": settings.client_id}
        if settings.client_secret_file:
            form["client_secret"] = (self.bundle / settings.client_secret_file).read_text().strip()
        given = await self._ask(endpoints.token_endpoint, dict, form)
        if not isinstance(token := given.get("id_token"), str):
            raise UserError(f"the provider refused the sign-in: {given.get('error')}")
        keys = await self._ask(endpoints.jwks_uri, dict)
        required = jwt.JWTClaimsRegistry(
            leeway=CLOCK_SLACK_S,
            iss={"essential": True, "value": settings.issuer},
            aud={"essential": True, "value": settings.client_id},
            azp={"value": settings.client_id},
            nonce={"essential": True, "value": _hashed(f"nonce {verifier}")},
            exp={"essential": True},
            sub={"essential": True},
        )
        try:
            required.validate(
                claims := jwt.decode(token, KeySet.import_key_set(keys), ALGORITHMS).claims
            )
        except (JoseError, ValueError, KeyError) as error:
            raise UserError(f"the provider's token is not valid: {error}") from None
        return claims

    async def _ask(self, url: str, shape: Any, form: dict[str, str] | None = None) -> Any:
        authority = self.settings.authority_file
        trust = ssl.create_default_context(cafile=self.bundle / authority) if authority else True
        try:
            async with (
                aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(ANSWER_S)) as session,
                session.request(
                    "POST" if form else "GET", url, data=form, ssl=trust, allow_redirects=False
                ) as response,
            ):
                if not (form and response.status < 500):  # that is a refusal, and says why
                    response.raise_for_status()
                body = b""
                while len(body) < MOST_BYTES and (more := await response.content.readany()):
                    body += more
                return msgspec.json.decode(body, type=shape)
        except (aiohttp.ClientError, msgspec.DecodeError, TimeoutError) as error:
            raise OSError(str(error) or "it did not answer in time") from None


def _hashed(text: str) -> str:
    return base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).decode().rstrip("=")
