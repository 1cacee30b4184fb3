"""The shift's report, as a page."""

from xml.etree.ElementTree import Element

from swingwatch.alarms.book import Shelved, ShelvedBand, ShelvedTone
from swingwatch.alarms.shift import VERDICT_WORDS, Account, Deed, Shift, shelved_words
from swingwatch.events.words import Names, moment
from swingwatch.gateway.report.html import document, fact_list, node, section, table


def page_of(shift: Shift, names: Names, gateway: str) -> bytes:
    facts = [("From", moment(shift.start)), ("To", moment(shift.end))]
    facts += [("Alarms", _counts(shift)), ("False alarms", _false_share(shift))]
    if shift.known_from:
        facts.append(("Missing", f"The log has dropped all before {moment(shift.known_from)}."))
    shelves: list[Shelved | ShelvedBand | ShelvedTone]
    shelves = [*shift.shelved, *shift.shelved_bands, *shift.shelved_tones]
    shelved = [(shelved_words(s, names), moment(s.until), s.by, s.reason) for s in shelves]
    deeds = [(moment(d.at), d.by, d.what, d.alarm or d.event or "", d.text) for d in shift.deeds]
    return document(
        f"Shift report, {moment(shift.start)} to {moment(shift.end)}",
        node("h1", "Shift report"),
        fact_list(facts),
        section(
            "Shelved at the end", table(("What", "Until", "By", "Reason"), shelved, "Nothing.")
        ),
        section(
            "Who did what", table(("Time", "Who", "What", "About", "Words"), deeds, "Nothing.")
        ),
        *map(_alarm, shift.alarms),
        node("footer", f"swingwatch, drawn by {gateway}. The guides are those in force now."),
    )


def deed_table(deeds: list[Deed]) -> Element:
    rows = [(moment(each.at), each.by, each.what, each.text) for each in deeds]
    return table(("Time", "Who", "What", "Words"), rows, "Nobody has written anything.")


def _counts(shift: Shift) -> str:
    words = VERDICT_WORDS | {"none": "with no verdict"}
    parts = ", ".join(f"{count} {words[name]}" for name, count in shift.verdicts.items() if count)
    return f"{len(shift.alarms)}: {parts}" if shift.alarms else "None"


def _false_share(shift: Shift) -> str:
    if shift.false_share is None:
        return "Not known, as no alarm has been judged real or false."
    return f"{shift.false_share:.0%} of those that were judged real or false"


def _alarm(account: Account) -> Element:
    until = moment(account.ended_at) if account.ended_at else "now"
    verdict = VERDICT_WORDS[account.verdict].capitalize() if account.verdict else "None yet"
    facts = [("Alarm", account.text), ("Up", f"{moment(account.raised_at)} to {until}")]
    facts.append(("Verdict", verdict + f". {account.cause}" * bool(account.cause)))
    facts += [("Unacknowledged, so called", ", ".join(account.called))] * bool(account.called)
    for guide in account.guides:
        facts += [(f"Guide for {guide.place}", guide.text)] * bool(guide.text)
        facts += [(f"Contact for {guide.place}", guide.contact)] * bool(guide.contact)
    title = f"{account.level.capitalize()} {account.id}"
    return section(title, fact_list(facts), deed_table(account.deeds))
