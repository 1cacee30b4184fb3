"""Fetches a day's report."""

import argparse

from swingwatch.cli.download import add_download_arguments, download


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("day", nargs="?", metavar="YYYY-MM-DD", help="default: yesterday")
    add_download_arguments(parser)
    parser.add_argument("--timezone", metavar="ZONE", help="of that day, such as Europe/Oslo")


def run(options: argparse.Namespace) -> None:
    download(options, "/v1/report", {"day": options.day, "timezone": options.timezone})
