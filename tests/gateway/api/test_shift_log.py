"""Reasons, notes, verdicts and guides, and the report of a span."""

import asyncio
import csv
import io
import shutil

import msgspec
import pytest
from support.alarms import book, post
from support.gateway import until
from support.records import mode, notice

from swingwatch.alarms.alarm import Alarm
from swingwatch.alarms.guides import guides_for
from swingwatch.cli.main import dispatch
from swingwatch.config import GatewaySettings, NamedMode
from swingwatch.config.desk import Guide
from swingwatch.errors import UserError
from swingwatch.gateway.api import neighbours
from swingwatch.gateway.tokens import add_token
from swingwatch.record import Source

MARKUP = "=1+1 <script>alert(1)</script> & \u00e5\u4e2d"
NORTH_SOUTH = NamedMode(name="North-South", from_hz=0.2, to_hz=0.3)
GUIDES = [
    Guide(mode="North-South", text=f"Cut the tie to 900 MW.\n{MARKUP}", contact="Desk 2"),
    Guide(area=2, text="Ask for unit states.", contact="Hydro desk"),
    Guide(area=2, terminal="unit  4", text="Put its governor on manual."),
]


@pytest.fixture
async def desk(rig):
    """One alarm is up, and `rig.post` acts as the day desk."""
    rig.config.gateway.modes, rig.config.gateway.guides = [NORTH_SOUTH], GUIDES
    await rig.start(0, 1)
    rig.publish(mode(damping=4.0), count=3)
    (rig.alarm,) = await until(lambda: list(book(rig).alarms))
    rig.token = add_token(rig.root, "day desk", "operator")
    rig.post = lambda path, **words: post(rig, path.format(rig.alarm), rig.token, **words)
    return rig


async def deeds(rig, number=0):
    said = (await rig.get("/v1/shift", number)).json
    return [(each["by"], each["what"], each["text"]) for each in said["deeds"]]


async def test_gu3_reasons_notes_and_verdicts_outlast_a_gateways_disk(desk):
    for path, words in [
        ("/v1/alarms/{}/acknowledge", {"reason": "Seen"}),
        ("/v1/alarms/{}/note", {"text": "Phoned the plant"}),
        ("/v1/alarms/{}/note", {"verdict": "false", "cause": "A faulty PMU"}),
        ("/v1/alarms/shelve?areas=3", {"reason": "Its clock is wrong"}),
    ]:
        desk.now_s = round(desk.now_s + 1)
        assert (await desk.post(path, **words))[0] == 200
    folder = desk.gateways[0].context.data_dir
    await desk.stop()
    shutil.rmtree(folder)
    await desk.start(0)
    assert await deeds(desk) == [
        ("day desk", "acknowledged", "Seen"),
        ("day desk", "noted", "Phoned the plant"),
        ("day desk", "judged it false", "Cause: A faulty PMU"),
        ("day desk", "shelved area 3 for 8 h", "Its clock is wrong"),
    ]
    said = (await desk.get("/v1/shift")).json
    assert (said["false_share"], said["alarms"][0]["cause"]) == (1.0, "A faulty PMU")
    assert said["shelved"][0]["reason"] == "Its clock is wrong"
    assert said["alarms"][0]["guides"][0]["contact"] == "Desk 2"


async def test_no_words_are_dropped_unseen(desk):
    night = add_token(desk.root, "night desk", "operator")
    path = f"/v1/alarms/{desk.alarm}/acknowledge"
    assert (await desk.post(path, note="a parameter that it has not"))[0] == 400
    headers = {"Authorization": f"Bearer {desk.token}"}
    async with desk.session.post(desk.urls[0] + path, json={"reason": "First"}, headers=headers):
        pass
    for _ in range(2):
        assert (await post(desk, path, night, 1, reason="Second"))[0] == 200
    assert await deeds(desk) == [
        ("day desk", "acknowledged", "First"),
        ("night desk", "noted", "Second"),
    ]


async def test_a_note_is_safe_to_repeat_and_the_newest_verdict_counts(desk):
    for verdict in "real", "real", "false", "real":
        desk.now_s += 1
        await desk.post("/v1/alarms/{}/note", verdict=verdict)
    assert [what[10:] for _, what, _ in await deeds(desk, 1)] == ["real", "false", "real"]
    assert (await desk.get("/v1/shift")).json["false_share"] == 0


@pytest.mark.parametrize(
    ("words", "status"),
    [
        ({"text": "\u4e2d" * 2000}, 200),
        ({"text": "x" * 2001}, 400),
        ({"text": " "}, 400),
        ({"text": "x", "cause": "y"}, 400),
        ({"verdict": "maybe"}, 400),
    ],
)
async def test_a_note_is_taken_whole_or_refused(desk, words, status):
    assert (await desk.post("/v1/alarms/{}/note", **words))[0] == status
    assert [text for *_, text in await deeds(desk)] == [words.get("text")] * (status == 200)


async def test_a_note_needs_an_operator_a_subject_and_the_ledger(desk):
    viewer = add_token(desk.root, "wall", "viewer")
    assert (await post(desk, f"/v1/alarms/{desk.alarm}/note", viewer, text="x"))[0] == 403
    assert (await desk.post("/v1/alarms/other/note", text="x"))[0] == 404
    assert (await desk.post("/v1/events/1-1/note", text="x"))[0] == 404
    desk.links[0].cut = True
    assert (await desk.post("/v1/alarms/{}/note", text="x"))[0] == 503
    assert await deeds(desk, 1) == []


async def test_a_verdict_on_an_event_counts_for_its_alarm_long_after_both_have_ended(desk):
    await desk.post("/v1/alarms/{}/acknowledge")
    desk.publish(mode(damping=9.0), count=20)
    await until(lambda: not book(desk).alarms)
    span = f"/v1/shift?to={desk.now_s}"
    desk.publish(count=60)
    await desk.settled()
    (event,) = (await desk.get("/v1/events")).json["events"]
    await desk.post(f"/v1/events/{event['id']}/note", verdict="test", cause="A brake test")
    assert (await desk.post("/v1/alarms/{}/note", text="Filed"))[0] == 200
    said = (await desk.get(span)).json
    assert (said["verdicts"]["test"], said["false_share"], len(said["deeds"])) == (1, None, 1)
    told = (await desk.get(f"/v1/events/{event['id']}/notes", 1)).json["deeds"]
    assert [each["what"] for each in told] == ["acknowledged", "judged it a test", "noted"]


async def test_a_report_has_what_was_shelved_at_its_own_end(desk):
    desk.now_s = round(desk.now_s)
    await desk.post("/v1/alarms/shelve?from_hz=1&to_hz=1.1", reason="A mill")
    until_s, desk.now_s = desk.now_s + 5, desk.now_s + 10
    await desk.post("/v1/alarms/shelve?from_hz=1&to_hz=1.1&seconds=0", reason="It is mended")
    assert (await desk.get(f"/v1/shift?to={until_s}")).json["shelved_bands"][0]["by"] == "day desk"
    assert (await desk.get("/v1/shift")).json["shelved_bands"] == []
    assert (await deeds(desk))[-1] == ("day desk", "put back 1 to 1.1 Hz", "It is mended")


async def test_notes_that_the_ledger_has_compressed_are_read_and_dropped_ones_are_admitted(desk):
    for text in "one", "two":
        desk.now_s += 1
        await desk.post("/v1/alarms/{}/note", text=text)
    await desk.stop()
    del desk.shared.events[0]
    whole = list(desk.shared.events)
    del desk.shared.events[:-1]
    desk.links[0].events.whole = lambda: asyncio.sleep(0, whole)
    await desk.start(0)
    assert [text for *_, text in await deeds(desk)] == ["one", "two"]
    assert b"The log has dropped all before" in (await desk.get("/v1/shift/report")).body


async def test_notes_and_guides_stay_text_in_pages_tables_and_the_terminal(
    desk, capsys, monkeypatch
):
    monkeypatch.setenv("SWINGWATCH_TOKEN", desk.token)

    async def command(*words):
        await asyncio.to_thread(dispatch, ["desk", *words, "--url", desk.urls[0]])
        return capsys.readouterr().out

    await command("acknowledge", desk.alarm, "--reason", MARKUP)
    await command("note", desk.alarm, f"{MARKUP}\x1b[2J")
    await command("shelve", "--band", "1", "1.1", "--reason", MARKUP)
    desk.now_s += 1
    page = (await desk.get("/v1/shift/report")).body.decode()
    assert "<script" not in page
    assert page.count("&lt;script&gt;") == 7  # each twice, and the guide
    for path, count in ("/v1/shift.csv", 3), ("/v1/alarms/log.csv", 1):
        rows = csv.reader(io.StringIO((await desk.get(path)).body.decode("utf-8-sig")))
        assert [cell[:5] for row in rows for cell in row if "1+1" in cell] == ["'=1+1"] * count
    printed = await command("shift")
    assert (printed.count(MARKUP), "\x1b" in printed) == (4, False)
    assert "Guide for North-South:\n    Cut the tie to 900 MW.\n" in await command("alarms")
    assert "Contact: Hydro desk" in await command("guides")
    assert await command("limits") + await command("routes") == (
        "No terminal has a limit of its own.\nThere is no route.\n"
    )


SOURCE = Source(area=2, terminal="Unit 4", margin=5, corroborated=True)


@pytest.mark.parametrize(
    ("fields", "shown"),
    [
        ({"kind": "low_damping", "areas": [2]}, ["North-South"]),
        ({"kind": "low_damping", "frequency_hz": 0.5}, []),
        ({"kind": "forced", "source": SOURCE, "source_areas": [2]}, ["unit  4 in Hydro", "Hydro"]),
        ({"kind": "unconfirmed", "areas": [2]}, ["North-South", "Hydro"]),
        (
            {"kind": "unconfirmed", "areas": [2], "terminal": "UNIT 4"},
            ["unit  4 in Hydro", "Hydro"],
        ),
        ({"kind": "unconfirmed", "areas": [3], "terminal": "UNIT 4"}, []),
        ({"kind": "stream_lost", "areas": [2], "frequency_hz": None}, ["Hydro desk"]),
    ],
)
def test_an_alarm_shows_the_guides_of_its_own_place(fields, shown):
    usual = {"id": "a", "level": "alert", "text": "", "raised_at": 0, "changed_at": 0}
    alarm = Alarm(**usual | {"frequency_hz": 0.25} | fields)
    guides = guides_for(alarm, GatewaySettings(modes=[NORTH_SOUTH], guides=GUIDES), {2: "Hydro"})
    assert [each.place if each.text else each.contact for each in guides] == shown


@pytest.mark.parametrize(
    ("table", "error"),
    [
        ({"guides": [{"mode": "North", "text": "x"}]}, "names the mode 'North'"),
        ({"guides": [{"terminal": "T", "text": "x"}]}, "a guide is for"),
        ({"guides": [{"area": 1}]}, "needs a text or a contact"),
        ({"routes": [{"name": "a"}]}, "either url or url_file"),
        ({"routes": [{"name": "a", "url": "mailto://x"}]}, "must start with http"),
        ({"routes": [{"name": "a", "url": "http://x"}] * 2}, "the same name"),
        ({"limits": [{"area": 1, "terminal": "T", "from_hz": 2, "to_hz": 1}]}, "below to_hz"),
        ({"limits": [{"area": 1, "terminal": "T", "from_hz": 1, "to_hz": 2}] * 2}, "two limits"),
    ],
)
def test_a_setting_that_could_never_apply_is_refused(table, error):
    with pytest.raises(msgspec.ValidationError, match=error):
        msgspec.convert(table, GatewaySettings)


async def test_gc10_a_wrong_area_or_span_gets_a_plain_message(rig):
    await rig.start(0)
    rig.publish(notice(), count=3)
    for path, error in [
        ("/v1/events/1-1/package?areas=Area,2", "give the areas by their numbers, such as 0,3"),
        ("/v1/areas/0/samples?from=0&to=90000", "the span can be at most 24 hours long"),
        ("/v1/shift?from=9&to=5", "the span must not end before it starts"),
    ]:
        assert (await rig.get(path)).json["error"] == error


async def test_a_verdict_is_no_repeat_once_another_has_overruled_it(desk):
    event = book(desk).alarms[desk.alarm].event
    own, of_event = "/v1/alarms/{}/note", f"/v1/events/{event}/note"
    for path, verdict in (own, "real"), (of_event, "false"), (own, "real"), (own, "real"):
        desk.now_s += 1
        assert (await desk.post(path, verdict=verdict))[0] == 200
    said = (await desk.get("/v1/shift")).json
    assert (said["alarms"][0]["verdict"], len(said["deeds"])) == ("real", 3)


async def test_a_shift_lists_its_acknowledgement_of_an_alarm_that_had_ended_before_it(desk):
    desk.publish(mode(damping=9.0), count=30)
    await until(lambda: book(desk).alarms[desk.alarm].ended_at)
    desk.now_s = start = round(desk.now_s + 2)
    await desk.post("/v1/alarms/{}/acknowledge", reason="At the handover")
    desk.now_s += 10
    for span, texts in ((start, start + 9), ["At the handover"]), ((start + 1, start + 9), []):
        said = (await desk.get("/v1/shift?from={}&to={}".format(*span))).json
        assert (said["alarms"], [each["text"] for each in said["deeds"]]) == ([], texts)


async def test_the_command_acknowledges_only_the_escalations_that_were_seen(
    desk, monkeypatch, capsys
):
    def command(*words):
        return asyncio.to_thread(dispatch, ["desk", *words, "--url", desk.urls[0]])

    monkeypatch.setenv("SWINGWATCH_TOKEN", desk.token)
    desk.publish(mode(damping=1.0), count=5)
    await until(lambda: book(desk).alarms[desk.alarm].escalations)
    with pytest.raises(UserError, match="escalated since you saw it"):
        await command("acknowledge", desk.alarm)
    await command("alarms")
    assert "unacknowledged (--escalations 1)" in capsys.readouterr().out
    await command("acknowledge", desk.alarm, "--escalations", "1")
    assert book(desk).alarms[desk.alarm].acknowledged_by == "day desk"


async def test_a_neighbour_gets_a_swings_size_in_every_quantity(desk):
    async def shared(path, query=""):
        whole = (await desk.get(f"/v1/{path}{query}")).json
        return neighbours._kept(whole, neighbours.SHARED[f"/v1/{path}"])

    for path, key, fields in (
        ("alarms", "alarms", {"amplitude_mvar"}),
        ("events", "events", {"peak_mvar"}),
        ("swings", "swings", {"amplitude_mvar", "source_age_s"}),
    ):
        (first, *_) = (await shared(path))[key]
        assert fields <= first.keys() and not first.get("text")
    assert "late" in await shared("windows", f"?from=0&to={desk.end}")
