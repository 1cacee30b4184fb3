"""The manual's links, and the files and benchmarks that it names, must exist."""

import re
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from markdown_it import MarkdownIt

ROOT = Path(__file__).parents[1]
MANUAL = sorted([ROOT / "README.md", *ROOT.glob("docs/*.md")])
PAGES = sorted([ROOT / "CHANGELOG.md", *MANUAL, *ROOT.glob("journal/**/*.md")])
CODE = [
    path.as_posix()
    for top in ("src", "bench", "drill", "tests")
    for path in (ROOT / top).rglob("*.py")
]


def blocks(page):
    return MarkdownIt().enable("table").parse(page.read_text())


def spans(page):
    return [span for block in blocks(page) for span in block.children or []]


def links(page):
    targets = [span.attrs.get("href") or span.attrs.get("src") for span in spans(page)]
    return [url for url in map(urlsplit, filter(None, targets)) if not url.scheme]


def anchors(page):
    """As GitHub makes them."""
    found = blocks(page)
    titles = [found[n + 1].content for n, block in enumerate(found) if block.type == "heading_open"]
    return {re.sub(r"[^\w\- ]", "", title.lower()).replace(" ", "-") for title in titles}


def leads_somewhere(page, url):
    target = page.parent / url.path if url.path else page
    return target.exists() and (not url.fragment or url.fragment in anchors(target))


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_every_link_leads_somewhere(page):
    assert [url.geturl() for url in links(page) if not leads_somewhere(page, url)] == []


@pytest.mark.parametrize("page", MANUAL, ids=lambda page: page.name)
def test_every_module_and_benchmark_that_is_named_exists(page):
    text = page.read_text()
    named = re.findall(r"`([\w/]+\.py)`", text)
    named += [f"bench/commands/{name}.py" for name in re.findall(r"[` ]bench (\w+)", text)]
    assert [name for name in named if not any(path.endswith(f"/{name}") for path in CODE)] == []


def test_the_index_lists_every_page():
    listed = {url.path for url in links(ROOT / "docs/README.md")} | {"README.md"}
    assert {page.name for page in ROOT.glob("docs/*.md")} - listed == set()


def test_the_readme_leads_to_the_index_and_to_each_task():
    listed = {url.path for url in links(ROOT / "README.md")}
    pages = "README", "evaluate", "install", "shift", "review", "maintain"
    assert {f"docs/{page}.md" for page in pages} - listed == set()
