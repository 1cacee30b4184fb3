"""The parts of a report's page. It is a tree, and never markup, so that every name stays text."""

import base64
from collections.abc import Iterable, Sequence
from pathlib import Path
from xml.etree.ElementTree import Element, tostring


def document(title: str, *content: Element) -> bytes:
    style = Path(__file__).with_name("page.css").read_text()
    head = node("head", node("meta", charset="utf-8"), node("title", title), node("style", style))
    html = tostring(node("html", head, node("body", *content), lang="en"), "unicode", "html")
    return f"<!doctype html>\n{html}".encode()


def fact_list(facts: Iterable[tuple[str, str]]) -> Element:
    return node("dl", *(each for k, v in facts for each in (node("dt", k), node("dd", v))))


def table(headings: Sequence[str], rows: Sequence[Sequence[str]], if_none: str) -> Element:
    lines = (node("tr", *(node("td", cell) for cell in row)) for row in [headings, *rows])
    return node("table", *lines) if rows else node("p", if_none)


def section(title: str, *content: Element) -> Element:
    return node("section", node("h2", title), *content)


def image(title: str, svg: bytes) -> Element:
    return node("img", alt=title, src=f"data:image/svg+xml;base64,{base64.b64encode(svg).decode()}")


def node(tag: str, *content: str | Element, **attributes: str) -> Element:
    made = Element(tag, attributes)
    made.text = "".join(each for each in content if isinstance(each, str))
    made.extend(each for each in content if isinstance(each, Element))
    return made
