// The alarms that need attention, above every view.
import { attempt, post } from "../api.js";
import { byId, classes, el, patch, setText } from "../dom.js";
import { href } from "../route.js";
import { guideBlocks, showWriting, wordsButton, writeAbout, writingAbout } from "./notes.js";
import { LEVELS, age, clockTime, counted } from "../words.js";
import { associationOf } from "./associations.js";

const UNCONFIRMED_SHOWN = 2; // outside the Alarms view, so that decoys cannot fill the screen
const READING_MS = 1000;
const AREAS_LINKED = 100;
const [SHELVED_AROUND_HZ, AROUND_A_TONE_HZ, SHELVED_S] = [0.03, 0.25, 8 * 3600];

// A terminal's emergency is unconfirmed too, but it must not be listed under an alert.
const isMinor = (alarm) => alarm.kind === "unconfirmed" && alarm.level !== "emergency";
const isUnconfirmed = (alarm) => alarm.kind === "unconfirmed";
const isEnded = (alarm) => alarm.ended_at != null;

// Acknowledging moves nothing, or the next alarm would come under the pointer.
const inSteadyOrder = (a, b) =>
  isEnded(a) - isEnded(b) || isMinor(a) - isMinor(b) || LEVELS.indexOf(a.level) - LEVELS.indexOf(b.level) || isUnconfirmed(a) - isUnconfirmed(b) || b.raised_at - a.raised_at || a.id.localeCompare(b.id);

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

const bandPath = (fromHz, toHz, seconds, place) => `v1/alarms/shelve?${new URLSearchParams({ from_hz: fromHz, to_hz: toHz, seconds, ...place })}`;

// `place` is { areas, terminal }, for a tone at one terminal.
export const shelveBand = (fromHz, toHz, seconds, place) =>
  attempt(seconds === 0 ? "put the band back" : "shelve the band", () => post(bandPath(fromHz, toHz, seconds, place)));

// For a swing that is known, and is being dealt with.
function shelveButton(alarm) {
  const { frequency_hz: hz, terminal, areas } = alarm;
  const close = () => byId("advice-dialog").close();
  const button = (what, path) => wordsButton("shelve", `Shelve ${what} for ${SHELVED_S / 3600} h`, "shelve it", (reason) => post(path, { reason }).then(close));
  if (isUnconfirmed(alarm) && !terminal) return areas.length > 0 && !isEnded(alarm) && button(counted(areas.length, "area"), `v1/alarms/shelve?areas=${areas}`);
  if (!(hz > 0)) return null;
  // A terminal's fast tones are measured over a few seconds, so their frequencies are less sharp.
  const aroundHz = Math.max(SHELVED_AROUND_HZ, terminal ? Math.min(hz / 10, AROUND_A_TONE_HZ) : 0);
  const [fromHz, toHz] = [Math.max(0, hz - aroundHz), hz + aroundHz].map((each) => each.toFixed(2));
  const path = bandPath(fromHz, toHz, SHELVED_S, terminal && { areas, terminal });
  const spared = terminal ? "Its emergency limit will still alarm." : "A large swing there will still alarm.";
  return el("span", { key: "shelve" }, button(`${fromHz} to ${toHz} Hz${terminal ? ` at ${terminal}` : ""}`, path), " ", el("span", { class: "dim" }, spared));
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

function showAdvice(page) {
  if (!byId("advice-dialog").open) return;
  const about = writingAbout();
  const alarm = page.overview.alarms.find(({ id }) => id === about.alarm);
  showWriting(page, alarm && [acknowledgeButton(alarm, about), shelveButton(alarm)]);
  if (!alarm && about.title) return patch(byId("advice"), el("h3", {}, about.title), about.text && el("p", { class: "dim" }, about.text), guideBlocks(about.guides ?? []));
  if (!alarm) return patch(byId("advice"), el("p", {}, "This alarm is no longer listed. The Alarms view has its log."));
  const { title, level, areas, event } = alarm.gravest ?? alarm;
  patch(
    byId("advice"),
    el("h3", {}, `${title}: ${isEnded(alarm) ? `ended at ${clockTime(alarm.ended_at)}` : level}`),
    el("p", { key: "text", class: "dim" }, wordsOf(alarm, page)),
    !alarm.guides.some((guide) => guide.text) && el("p", { key: "advice" }, alarm.advice),
    guideBlocks(alarm.guides),
    associationOf(alarm.gravest ?? alarm, page.overview),
    areas.length > 0 && el("p", { key: "areas" }, "Areas: ", page.roster.links(areas, AREAS_LINKED)),
    event && el("p", { key: "event" }, el("a", { href: href("events", event) }, "Its event and report")),
  );
}

byId("advice-dialog").addEventListener("click", ({ target }) => target.matches("a") && byId("advice-dialog").close());
addEventListener("keydown", ({ key }) => key === "Escape" && byId("advice-dialog").close());

const acknowledgePath = ({ id, escalations }) => `v1/alarms/${encodeURIComponent(id)}/acknowledge?escalations=${escalations}`;
const acknowledge = (alarm) => attempt("acknowledge the alarm", () => post(acknowledgePath(alarm)));

// As in the banner, a click just after an escalation was meant for the alarm as it was.
function acknowledgeButton(alarm, about) {
  if (about.shown?.escalations !== alarm.escalations) about.shown = { escalations: alarm.escalations, readyMs: about.shown ? Date.now() + READING_MS : 0 };
  const isReady = Date.now() >= about.shown.readyMs;
  return alarm.acknowledged_at == null && wordsButton("acknowledge", "Acknowledge with this reason", "acknowledge the alarm", (reason) => post(acknowledgePath(alarm), { reason }), isReady);
}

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
  const canShelve = isUnconfirmed(alarm) && !isEnded(alarm) && !alarm.terminal;
  return el(
    "div",
    { key: alarm.id, class: classes("alarm", alarm.level, alarm.kind, isEnded(alarm) && "ended", isAcknowledged && "acknowledged") },
    el("b", {}, isEnded(alarm) ? "ended" : alarm.level),
    el("p", {}, wordsOf(alarm, page)),
    el("span", { class: "dim" }, isEnded(alarm) ? `${since} to ${clockTime(alarm.ended_at)}` : `raised ${since}${changed}`),
    el("button", { key: "advice", onclick: () => writeAbout({ alarm: alarm.id }) }, "What to do"),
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
