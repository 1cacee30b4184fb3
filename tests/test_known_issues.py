"""The known issues, the tests that are expected to fail and the journal must name the same bugs."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
_, _, ISSUES = (ROOT / "README.md").read_text().partition("## Known issues")
MISSES = (ROOT / "docs/misses.md").read_text()
LISTED = set(re.findall(r"\*\*([A-Z]{2}\d+)\.\*\*", ISSUES + MISSES))
UNTRIED = {"AD60", "JS18"}


def test_each_known_issue_has_a_test_and_each_such_test_is_listed():
    tests = "".join(path.read_text() for path in ROOT.glob("tests/**/test_*.py"))
    assert set(re.findall(r'reason="([A-Z]{2}\d+): ', tests)) == LISTED - UNTRIED


def test_each_known_issue_has_a_file_in_the_journal():
    told = {path.name.partition("-")[0].upper() for path in ROOT.glob("journal/bugs/*.md")}
    assert LISTED - told == set()
