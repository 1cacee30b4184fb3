"""`console`: a saved study, in the browser."""

import argparse
import asyncio
import sys
from pathlib import Path

from swingwatch.cli.arguments import between
from swingwatch.errors import UserError
from swingwatch.study.console.app import make_app, serve
from swingwatch.study.saved import SavedStudy


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("study", type=Path, metavar="STUDY", help="a folder that `analyze --out` has made")
    add("--port", type=between(0, 65535), default=0, help="on loopback (default: a free one)")
    add("--settings", type=Path, metavar="TOML",
        help="judge it again under this [gateway] table, and show what changes")  # fmt: skip
    add("--files", type=Path, metavar="FOLDER", help="the recordings, if they have moved")


def run(arguments: argparse.Namespace) -> None:
    if arguments.files and not arguments.files.is_dir():
        raise UserError(f"--files: there is no folder {arguments.files}")
    study = SavedStudy(arguments.study, arguments.settings, shows_progress=sys.stderr.isatty())

    def ready(url: str) -> None:
        print(f"The study is at {url} until you press Ctrl-C.", flush=True)

    asyncio.run(serve(make_app(study, arguments.files), arguments.port, ready))
