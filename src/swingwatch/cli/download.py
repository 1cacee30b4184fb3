"""What the commands that fetch a file from a gateway have in common."""

import argparse
import asyncio
import os
import tempfile
from pathlib import Path

import aiohttp
from tqdm import tqdm

from swingwatch.cli.watch import TOKEN_VARIABLE, gateway_url
from swingwatch.errors import UserError
from swingwatch.gateway.follow import open_session
from swingwatch.phasor.names import printable

PATIENCE = aiohttp.ClientTimeout(connect=10, sock_read=900)


def add_download_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = f"A gateway's token, if it needs one, is read from {TOKEN_VARIABLE}."
    parser.add_argument("--url", required=True, type=gateway_url, help="a gateway")
    parser.add_argument("--ca", type=Path, metavar="PEM", help="the authority to trust for https")
    parser.add_argument("--out", type=Path, required=True, metavar="FILE")


def download(options: argparse.Namespace, path: str, query: dict[str, str | int | None]) -> None:
    """Replaces --out only once the whole answer has come."""
    if not options.out.parent.is_dir():
        raise UserError(f"there is no folder {options.out.parent}")

    async def fetch(draft: Path) -> None:
        url, token = options.url.rstrip("/") + path, os.environ.get(TOKEN_VARIABLE, "").strip()
        given = {name: value for name, value in query.items() if value is not None}
        async with (
            open_session(token, options.ca) as session,
            session.get(url, params=given, timeout=PATIENCE) as response,
        ):
            if not response.ok:
                raise UserError(printable(str((await response.json()).get("error"))))
            with draft.open("wb") as file, tqdm(unit="B", unit_scale=True, disable=None) as bar:
                async for chunk in response.content.iter_any():
                    bar.update(file.write(chunk))

    with tempfile.TemporaryDirectory(prefix=".download-", dir=options.out.parent) as folder:
        try:
            asyncio.run(fetch(draft := Path(folder, "draft")))
        except aiohttp.ClientError as error:
            raise UserError(f"{options.url} gave no whole answer: {error}") from None
        draft.replace(options.out)
