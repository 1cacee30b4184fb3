"""The manual's examples, so that tests run them as they are written."""

from itertools import pairwise
from pathlib import Path

from markdown_it import MarkdownIt

DOCS = Path(__file__).parents[2] / "docs"


def examples(page, heading, language="sh"):
    """The code blocks between that heading and the next one."""
    blocks = MarkdownIt().parse((DOCS / page).read_text())
    found, title = [], None
    for before, block in pairwise(blocks):
        if before.type == "heading_open":
            title = block.content
        elif title == heading and block.type == "fence" and block.info == language:
            found.append(block.content)
    assert found, f"{page} has no {language} example under {heading!r}"
    return found
