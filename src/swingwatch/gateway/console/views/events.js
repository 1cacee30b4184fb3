// Each swing from its first record to its last, and its report.
import { attempt, download } from "../api.js";
import { byId, classes, el, empty, factList, patch, table } from "../dom.js";
import { deedTable, writeAbout, writes } from "../panels/notes.js";
import { showUntil } from "../panels/spans.js";
import { RATE_HZ, topAndRate } from "../panels/traces.js";
import { Remote } from "../remote.js";
import { chosenIn, href, hrefWith, wholeNumber } from "../route.js";
import { age, capital, clockTime, dateTime, evidenceOf, frequency, hertz, interval, isInVoltage, percent, plain, size } from "../words.js";
import { alarmLogTable } from "./alarms.js";

const PAGE = 50;
const EVENT_ID = /^\d{1,11}-\d{1,9}$/;
const FILTERS = {
  confirmed: { only: "confirmed" },
  dangers: { only: "confirmed", kinds: "poorly_damped,sustained,forced,growing,split" },
  all: {},
};
const SPANS_S = [60, 120, 300, 600];
const [list, detail, notes] = [new Remote(), new Remote(), new Remote()];

const titleOf = (event) => capital(plain(event.kind)) + (event.confirmed ? "" : ", unconfirmed") + (event.withdrawn ? ", withdrawn" : "");
const unended = () => (document.body.matches(".study") ? "to the study's end" : "still going");
const lasted = ({ start, end, cut_short: isCutShort }) => (end == null ? unended() : isCutShort ? `over ${age(end - start)}` : age(end - start));
const dampingOf = ({ damping_pct: pct, damping_range_pct: range }) => (range ? `${interval(range)}%` : pct != null && percent(pct));
const isRoutine = (event) => !event.confirmed || event.withdrawn || ["ringdown", "oscillating"].includes(event.kind);

function eventTable({ events, next_after: next }, { roster, subject }) {
  const rows = events.map((event) => ({
    key: event.id,
    class: classes(isRoutine(event) ? "dim" : "notable", event.id === subject && "chosen"),
    cells: [
      el("a", { href: hrefWith({}, event.id) }, dateTime(event.start)),
      lasted(event),
      titleOf(event),
      event.frequency_hz ? hertz(event.frequency_hz, 2) : "",
      peakOf(event),
      dampingOf(event),
      roster.sourceName(event),
    ],
  }));
  if (!rows.length) return empty("No such event is on record.");
  const older = next && el("p", { class: "empty" }, el("a", { href: hrefWith({ after: next }) }, "Older events"));
  return [table(["Start (UTC)", "Lasted", "Kind", "Frequency", "Peak", "Damping", "Source"], rows), older];
}

// As `peak_words` in events/words.py. An island need not swing.
function peakOf(event) {
  const offset = event.offset_mhz && `${event.offset_mhz > 0 ? "+" : ""}${event.offset_mhz.toFixed(0)} mHz from the rest`;
  return [event.frequency_hz && size(event, "peak"), offset].filter(Boolean).join(", ") || "Not known";
}

function actions(event) {
  const path = `v1/events/${event.id}/report`;
  const save = (click) => click.detail < 2 && attempt("make the report", () => download(path, `event-${event.id}.html`));
  const chosen = () => byId("package-areas").value.match(/[^\s,]+/g)?.map(encodeURIComponent);
  const pack = (click) => click.detail < 2 && attempt("make the package", () => download(`v1/events/${event.id}/package${chosen() ? `?areas=${chosen()}` : ""}`, `event-${event.id}.zip`));
  const [top, rate] = topAndRate(event.frequency_hz);
  const shown = { show: isInVoltage(event, "peak") ? "voltage" : null, ...(rate > RATE_HZ && { top, span: 4, until: event.peak_at }) };
  const span = SPANS_S.find((seconds) => seconds >= (event.end ?? Infinity) - event.start + 60) ?? SPANS_S.at(-1);
  const until = event.end && Math.min(event.end + 20, event.peak_at + span / 2);
  return el(
    "p",
    { class: "actions" },
    el("button", { onclick: save }, "Download the report"),
    el("button", { onclick: pack, class: "of-live" }, "Download the package"),
    el("input", { id: "package-areas", class: "of-live", size: 16, placeholder: "All areas, or 0, 3", "aria-label": "Areas in the package" }),
    el("button", { key: "note", class: "of-live", onclick: () => writeAbout({ event: event.id, title: `${titleOf(event)}, ${dateTime(event.start)}` }) }, "Add a note or a verdict"),
    // A new tab cannot carry the token that TLS asks for.
    location.protocol === "http:" && el("a", { class: "button", href: path, target: "_blank" }, "Open the report"),
    el("a", { class: "button", href: href("waveforms", event.source_areas[0] ?? event.areas[0], { until, span, ...shown }) }, "Waveforms"),
    el("a", { class: "button", href: href("history", event.peak_at) }, "The peak's record"),
  );
}

function notesOf(event, { overview, version }) {
  if (overview.study) return null;
  return el("div", { key: "notes" }, notes.at(`v1/events/${event.id}/notes`, `${version} ${writes}`).shown(({ deeds }) => deedTable(deeds)));
}

function eventDetail({ event, alarms }, page) {
  const { roster } = page;
  const facts = {
    When: `${dateTime(event.start)}${event.end == null ? "" : ` to ${clockTime(event.end)}`} UTC, ${lasted(event)}`,
    End: event.cut_short && "Not known. The records stopped while it was still swinging.",
    Peak: peakOf(event) + (event.frequency_hz ? `, at ${clockTime(event.peak_at)}` : ""),
    Harmonics: event.harmonics_hz.map((hz) => hertz(hz, 2)).join(", "),
    Withdrawn: event.withdrawn && "Later versions of its windows, from fuller samples, no longer show it.",
    Damping: (dampingOf(event) || "Not measured") + (event.damping_range_pct ? ", not certified" : ""),
    Source: event.source_areas.length ? `${roster.sourceName(event)}. ${event.source ? evidenceOf(event.source) : ""}` : "None was found",
    "Also named": event.source && event.source_areas.length > 1 && roster.links(event.source_areas.slice(1), 8),
    "Largest in": roster.links(event.areas, 8),
    Id: event.id,
  };
  return [
    el("h3", {}, titleOf(event) + (event.frequency_hz ? ` at ${frequency(event)}` : "")),
    factList(facts),
    actions(event),
    notesOf(event, page),
    alarms.length ? alarmLogTable(alarms, clockTime) : empty("No alarm is on record for it."),
  ];
}

export function showEventsView(page) {
  const { options, subject, version } = page;
  const untilS = wholeNumber(options.until);
  showUntil("events", untilS ?? "", page.overview);
  byId("events-now").href = hrefWith({ until: null, after: null });
  const query = new URLSearchParams({ order: "newest", limit: PAGE, ...FILTERS[chosenIn(byId("events-show"), options)] });
  if (untilS != null) query.set("to", untilS);
  if (options.after) query.set("after", options.after);
  patch(byId("events-table"), list.at(`v1/events?${query}`, version).shown((read) => eventTable(read, page)));
  const shown = EVENT_ID.test(subject) && detail.at(`v1/events/${encodeURIComponent(subject)}`, version).shown((read) => eventDetail(read, page));
  patch(byId("events-detail"), shown || empty(subject ? `There is no event ${subject}. Choose one from the list.` : "Choose an event."));
}
