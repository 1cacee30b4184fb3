"""The frames that a splitter could not divide when they came."""

from pathlib import Path

MAX_FILE_BYTES = 256 << 20


class UnreadFile:
    """They lie back to back. One older file is kept."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self.problems: list[str] = []

    def add(self, frames: bytes) -> None:
        if not frames:
            return
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            with self._path.open("ab") as file:
                file.write(frames)
                is_full = file.tell() > MAX_FILE_BYTES
            if is_full:
                self._path.replace(self._path.with_suffix(".old.c37"))
            self.problems = []
        except OSError as error:
            self.problems = [f"its splitter could not keep unread frames: {error.strerror}"]
