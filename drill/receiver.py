"""A receiver of the webhook that follows docs/call-outs.md."""

from typing import Any

Post = dict[str, Any]


class Receiver:
    def __init__(self) -> None:
        self.changes: list[Post] = []  # the posts that it would page for, or pass on
        self._seen: set[str] = set()
        self._held: dict[str, Post] = {}
        self._last_logged: dict[str, str] = {}

    def take(self, post: Post) -> None:
        alarm = post["alarm"]
        if post["id"] not in self._seen:
            self._seen.add(post["id"])
            self.changes.append(post)
            if alarm["recorded"]:
                self._last_logged[alarm["id"]] = post["id"]
        if not alarm["recorded"] or self._last_logged[alarm["id"]] == post["id"]:
            self._held[alarm["id"]] = post

    def up(self, now_s: float) -> dict[str, str]:
        """The level of each alarm that is up, by its id."""
        return {
            key: post["alarm"]["level"]
            for key, post in self._held.items()
            if post["alarm"]["ended_at"] is None and now_s < post["valid_until"]
        }
