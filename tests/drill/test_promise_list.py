"""The list of promises must keep up with the tests."""

import re
from pathlib import Path

TESTS = Path(__file__).parents[1]
PROMISES = (TESTS / "drill/PROMISES.md").read_text()


def test_no_promise_is_dropped_or_numbered_twice():
    numbers = sorted(map(int, re.findall(r"^\| (\d+) \|", PROMISES, re.MULTILINE)))
    assert numbers == list(range(1, numbers[-1] + 1))


def test_every_test_that_is_named_exists():
    named = re.findall(r"`(\S+\.py)`", PROMISES)
    assert [name for name in named if not (TESTS / name).exists()] == []
