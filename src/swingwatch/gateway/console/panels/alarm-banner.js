// The alarms that need attention, above every view.
import { attempt, post } from "../api.js";
import { byId, classes, el, patch, setText } from "../dom.js";
import { href } from "../route.js";
import { LEVELS, age, clockTime, counted } from "../words.js";

const UNCONFIRMED_SHOWN = 2; // outside the Alarms view, so that decoys cannot fill the screen
const READING_MS = 1000;
const AREAS_LINKED = 100;
const [SHELVED_AROUND_HZ, SHELVED_S] = [0.03, 8 * 3600];

const isUnconfirmed = (alarm) => alarm.kind === "unconfirmed";
const isEnded = (alarm) => alarm.ended_at != null;

// Acknowledging moves nothing, or the next alarm would come under the pointer.
const inSteadyOrder = (a, b) =>
  isEnded(a) - isEnded(b) || isUnconfirmed(a) - isUnconfirmed(b) || LEVELS.indexOf(a.level) - LEVELS.indexOf(b.level) || b.raised_at - a.raised_at || a.id.localeCompare(b.id);

// What each place last showed. A click there just after it changed was meant for what it showed before.
let places = [];

function notePlaces(alarms) {
  places = alarms.map((alarm, index) => {
    const shows = `${alarm.id} ${alarm.escalations}`;
    const before = places[index];
    return before?.shows === shows ? before : { shows, readyMs: before ? Date.now() + READING_MS : 0 };
  });
}

export const shelve = (areas, seconds) =>
  attempt(seconds === 0 ? "put them back" : "shelve them", () =>
    post(`v1/alarms/shelve?areas=${areas}${seconds == null ? "" : `&seconds=${seconds}`}`),
  );

export const shelveBand = (fromHz, toHz, seconds) =>
  attempt(seconds === 0 ? "put the band back" : "shelve the band", () => post(`v1/alarms/shelve?from_hz=${fromHz}&to_hz=${toHz}&seconds=${seconds}`));

// For a swing that is known, and is being dealt with.
function shelveBandButton({ frequency_hz: hz }) {
  const [fromHz, toHz] = [Math.max(0, hz - SHELVED_AROUND_HZ), hz + SHELVED_AROUND_HZ].map((each) => each.toFixed(2));
  const onclick = () => {
    byId("advice-dialog").close();
    shelveBand(fromHz, toHz, SHELVED_S);
  };
  return el("p", { key: "shelve" }, el("button", { onclick }, `Shelve ${fromHz} to ${toHz} Hz for ${SHELVED_S / 3600} h`), " A large swing there will still alarm.");
}

// An alarm that has ended is shown as it was logged at its highest level, and one that is up with the age of its figures.
function wordsOf(alarm, { overview, roster }) {
  const { gravest } = alarm;
  const ageS = overview.swings.find((swing) => swing.alarm === alarm.id)?.figures_age_s;
  if (!gravest) return ageS == null ? alarm.text : `${alarm.text} These figures are ${age(ageS)} old.`;
  const others = alarm.sources_named.filter((area) => !gravest.source_areas.includes(area));
  const sources = others.length ? ` Named as its source at another time: ${others.map(roster.name).join(", ")}.` : "";
  return `Logged as ${gravest.level} at ${clockTime(gravest.changed_at)}: ${gravest.text}${sources} Later figures may have been worse.`;
}

let advisedId = null;

// It is not modal, since a browser draws a modal dialog above the cover that says NOT LIVE.
function advise(alarm, page) {
  advisedId = alarm.id;
  byId("advice-dialog").show();
  showAdvice(page);
}

function showAdvice(page) {
  if (!byId("advice-dialog").open) return;
  const alarm = page.overview.alarms.find(({ id }) => id === advisedId);
  if (!alarm) return patch(byId("advice"), el("p", {}, "This alarm is no longer listed. The Alarms view has its log."));
  const { title, level, areas, event } = alarm.gravest ?? alarm;
  patch(
    byId("advice"),
    el("h3", {}, `${title}: ${isEnded(alarm) ? `ended at ${clockTime(alarm.ended_at)}` : level}`),
    el("p", { key: "text", class: "dim" }, wordsOf(alarm, page)),
    el("p", { key: "advice" }, alarm.advice),
    areas.length > 0 && el("p", { key: "areas" }, "Areas: ", page.roster.links(areas, AREAS_LINKED)),
    event && el("p", { key: "event" }, el("a", { href: href("events", event) }, "Its event and report")),
    alarm.frequency_hz > 0 && !isUnconfirmed(alarm) && shelveBandButton(alarm),
  );
}

byId("advice-dialog").onclick = ({ target }) => target.matches("a") && byId("advice-dialog").close();
addEventListener("keydown", ({ key }) => key === "Escape" && byId("advice-dialog").close());

const acknowledge = ({ id, escalations }) =>
  attempt("acknowledge the alarm", () => post(`v1/alarms/${encodeURIComponent(id)}/acknowledge?escalations=${escalations}`));

function guardedButton(key, label, isReady, action) {
  const onclick = (click) => isReady && click.detail < 2 && action();
  return el("button", { key, onclick, "aria-disabled": !isReady }, label);
}

function alarmRow(alarm, index, page) {
  const isAcknowledged = alarm.acknowledged_at != null;
  const isReady = Date.now() >= places[index].readyMs;
  const since = clockTime(alarm.raised_at);
  const changed = alarm.changed_at > alarm.raised_at ? `, changed ${clockTime(alarm.changed_at)}` : "";
  const label = isAcknowledged ? `acknowledged by ${alarm.acknowledged_by}` : "Acknowledge";
  const canShelve = isUnconfirmed(alarm) && !isEnded(alarm);
  return el(
    "div",
    { key: alarm.id, class: classes("alarm", alarm.level, alarm.kind, isEnded(alarm) && "ended", isAcknowledged && "acknowledged") },
    el("b", {}, isEnded(alarm) ? "ended" : alarm.level),
    el("p", {}, wordsOf(alarm, page)),
    el("span", { class: "dim" }, isEnded(alarm) ? `${since} to ${clockTime(alarm.ended_at)}` : `raised ${since}${changed}`),
    el("button", { key: "advice", onclick: () => advise(alarm, page) }, "What to do"),
    canShelve && guardedButton("shelve", `Shelve ${counted(alarm.areas.length, "area")} for 8 h`, isReady, () => shelve(alarm.areas)),
    guardedButton("acknowledge", label, isReady && !isAcknowledged, () => acknowledge(alarm)),
  );
}

// Alarms that have ended wait for their acknowledgement in the Alarms view only.
export function showAlarmBanner(page) {
  const { overview: { alarms, knows_alarms: isKnown }, view } = page;
  const isWhole = view === "alarms";
  const listed = alarms.filter((alarm) => isWhole || !isEnded(alarm)).sort(inSteadyOrder);
  const folded = isWhole ? [] : listed.filter(isUnconfirmed).slice(UNCONFIRMED_SHOWN);
  const shown = listed.filter((alarm) => !folded.includes(alarm));
  notePlaces(shown);
  const more = folded.length > 0 && el("a", { href: href("alarms") }, `and ${counted(folded.length, "more unconfirmed alarm")}`);
  const unknown = !isKnown && el("p", { key: "unknown" }, "This gateway has not read the alarms yet, so some may be missing here.");
  patch(byId("active-alarms"), unknown, shown.map((alarm, index) => alarmRow(alarm, index, page)), more);
  showAdvice(page);
  setText("alarm-count", alarms.filter((alarm) => alarm.acknowledged_at == null).length || "");
}
