// The shift log of a span, the call-outs' routes and the site's guides.
import { attempt, download, post } from "../api.js";
import { byId, el, empty, patch, patchWhenChanged, setText, table } from "../dom.js";
import { VERDICTS, deedTable, guideBlocks, timeCell, writeAbout, writes } from "../panels/notes.js";
import { Remote } from "../remote.js";
import { currentRoute, href, showIn, wholeNumber } from "../route.js";
import { capital, clockTime, counted, dateTime } from "../words.js";

const READ_EVERY_S = 10;
const MOST_SHOWN = 500; // of each list. The report has them all
const [shift, routes, guides] = [new Remote(), new Remote(), new Remote()];

const spanOf = (options) => new URLSearchParams(["from", "to"].map((end) => [end, wholeNumber(options[end])]).filter(([, timeS]) => timeS != null));

function totals({ alarms, verdicts, false_share: share }) {
  const judged = share == null ? "" : ` ${Math.round(100 * share)}% of those judged real or false were false.`;
  return `${counted(alarms.length, "alarm")}, ${verdicts.none} with no verdict.${judged}`;
}

const titleOf = ({ level, raised_at: raisedAt }) => `${capital(level)} of ${dateTime(raisedAt)}`;

function alarmRow(alarm) {
  const { id, level, text, raised_at: raisedAt, ended_at: endedAt, verdict, cause, deeds, called, acknowledged_by: by } = alarm;
  const unseen = deeds.some((deed) => deed.what === "acknowledged") ? "Not since it escalated" : "No";
  const onclick = () => writeAbout({ alarm: id, title: titleOf(alarm), text, guides: alarm.guides });
  const handled = [by == null ? unseen : `By ${by}`, called.length > 0 && `called ${called.join(", ")}`].filter(Boolean).join("; ");
  const judged = verdict ? el("span", { class: "words" }, capital(VERDICTS[verdict]), cause && `: ${cause}`) : "";
  return { key: id, cells: [timeCell(raisedAt), endedAt ? clockTime(endedAt) : "still up", level, text, handled, judged, el("button", { onclick }, "Notes")] };
}

function routeRow({ name, format, takes, waiting, trouble, taken_at: takenAt }) {
  const test = (click) => click.detail < 2 && attempt("test the route", () => post(`v1/routes/${encodeURIComponent(name)}/test`));
  const state = trouble ? `Failing: ${trouble}` : takenAt ? `Took a post at ${dateTime(takenAt)}` : "Not tried by this gateway";
  return { key: name, class: trouble && "notable", cells: [name, format, takes, String(waiting), state, el("button", { onclick: test }, "Send a test")] };
}

export function showShiftView({ overview, options, version }) {
  for (const end of ["from", "to"]) showIn(byId(`shift-${end}`), wholeNumber(options[end]) ?? "");
  const changed = overview.alarms.map((alarm) => `${alarm.changed_at} ${alarm.acknowledged_at}`);
  const { value, error } = shift.at(`v1/shift?${spanOf(options)}`, `${Math.floor(overview.time / READ_EVERY_S)} ${writes} ${changed}`);
  const isCut = value && Math.max(value.alarms.length, value.deeds.length) > MOST_SHOWN;
  const lacks = [value?.known_from && `The log has dropped all before ${dateTime(value.known_from)}.`, isCut && `Only the newest ${MOST_SHOWN} are shown here. The report has them all.`];
  setText("shift-totals", value ? totals(value) : "");
  setText("shift-lack", lacks.filter(Boolean).join(" "));
  const newest = (list) => list.slice(-MOST_SHOWN).toReversed();
  const headings = ["Raised (UTC)", "Ended", "Level", "Alarm", "Acknowledged", "Verdict", ""];
  patchWhenChanged(byId("shift-alarms"), [value, error], () => shift.shown(({ alarms }) => (alarms.length ? table(headings, newest(alarms).map(alarmRow)) : empty("No alarm was up."))));
  const titles = new Map(value?.alarms.map((alarm) => [alarm.id, titleOf(alarm)]));
  const subjectOf = ({ alarm, event }) => (event ? el("a", { href: href("events", event) }, `Event ${event}`) : (titles.get(alarm) ?? alarm ?? ""));
  patchWhenChanged(byId("shift-deeds"), [value, error], () => shift.shown(({ deeds }) => deedTable(newest(deeds), subjectOf) || empty("Nobody did anything.")));
  routes.at("v1/routes", version);
  byId("routes-panel").hidden = !routes.error && !routes.value?.routes.length;
  patch(byId("routes"), routes.shown((read) => table(["Route", "Format", "Takes", "Waiting", "State", ""], read.routes.map(routeRow))));
  const listed = guides.at("v1/guides", Math.floor(overview.time / 60)).value?.guides ?? [];
  byId("guides-panel").hidden = !listed.length;
  patchWhenChanged(byId("guides"), [guides.value], () => guideBlocks(listed));
}

const saving = (what, path, name) => (click) => click.detail < 2 && attempt(what, () => download(`${path}?${spanOf(currentRoute().options)}`, name));
byId("shift-report").onclick = saving("make the report", "v1/shift/report", "shift.html");
byId("shift-export").onclick = saving("export the shift log", "v1/shift.csv", "shift.csv");
