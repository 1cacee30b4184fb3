"""Prints the licence that each dependency states. The arguments are etcd, and then the wheels."""

import sys
import zipfile
from email.message import Message
from email.parser import HeaderParser
from pathlib import Path

from swingwatch.ledger.binary import version_of

HEADING = """\
The licences of swingwatch's dependencies, as each one states its own.
The full texts are inside the wheels. They also cover the libraries that a wheel has built in.
etcd has Go libraries built in, under licences of their own, which its source lists.
"""


def metadata_of(wheel: str) -> Message:
    [folder] = (each for each in zipfile.Path(wheel).iterdir() if each.name.endswith(".dist-info"))
    return HeaderParser().parsestr((folder / "METADATA").read_text(encoding="utf-8"))


def licence_of(metadata: Message) -> str:
    """Packages state it in one of three fields. The oldest may hold a name or a whole text."""
    classifiers = [each for each in metadata.get_all("Classifier", []) if "License ::" in each]
    classified = "; ".join(each.rpartition(" :: ")[2] for each in classifiers)
    first_line = metadata.get("License", "").strip().partition("\n")[0]
    return metadata["License-Expression"] or classified or first_line or "not stated"


def main(etcd: str, *wheels: str) -> None:
    rows = [("etcd", ".".join(map(str, version_of(Path(etcd).absolute()))), "Apache-2.0")]
    for metadata in map(metadata_of, wheels):
        if metadata["Name"] != "swingwatch":
            rows.append((metadata["Name"].lower(), metadata["Version"], licence_of(metadata)))
    print(HEADING)
    for name, version, licence in sorted(rows):
        print(f"{name:27} {version:17} {licence}")


if __name__ == "__main__":
    main(*sys.argv[1:])
