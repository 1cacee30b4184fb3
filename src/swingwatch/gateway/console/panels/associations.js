// What each mode's damping goes with: a table in Baselines, and a sentence on an alarm.
import { byId, el, empty, hasChanged, patch, table } from "../dom.js";
import { Remote } from "../remote.js";
import { href } from "../route.js";
import { dateTime, hertz, modeName } from "../words.js";

const READ_EVERY_S = 300;
const NEAR_HZ = 0.03;
const HEADINGS = ["Signal", "Where", "Points for each 100 MW more", "95% interval", "Seen between, MW", "Hours"];
const found = new Remote();

const read = (overview, untilS) => found.at(`v1/associations${untilS ? `?until=${untilS}` : ""}`, Math.floor(overview.time / READ_EVERY_S));
const signed = (points) => `${points > 0 ? "+" : "−"}${Number(Math.abs(points).toPrecision(3))}`;

function modePanel(mode, roster) {
  const row = (each) => ({
    key: `${each.area} ${each.signal}`,
    cells: [each.signal, each.area == null ? "SCADA" : roster.name(each.area), signed(each.points_per_100_mw), each.interval.map(signed).join(" to "), each.range_mw.map(Math.round).join(" to "), each.hours],
  });
  return el(
    "div",
    { key: mode.name ?? mode.frequency_hz, class: "listing" },
    el("p", {}, el("b", {}, modeName(mode.name, mode.frequency_hz)), mode.name && ` (${hertz(mode.frequency_hz, 2)})`, `: ${mode.text}`),
    mode.associations.length > 0 && table(HEADINGS, mode.associations.map(row)),
  );
}

export function showAssociations({ overview, roster }, untilS) {
  const { value, error } = read(overview, untilS);
  if (!hasChanged(byId("associations"), [value, error, roster.name(value?.modes[0]?.associations[0]?.area ?? 0)])) return;
  const whole = ({ modes, problems, start, end }) => [
    problems.map((problem) => el("p", { class: "lack" }, problem)),
    modes.length ? modes.map((mode) => modePanel(mode, roster)) : empty("There is not enough history: no mode has a certified ambient damping."),
    modes.length > 0 && el("p", { class: "dim" }, `From ${dateTime(start)} to ${dateTime(end)}.`),
  ];
  patch(byId("associations"), found.shown(whole));
}

// A forced swing has no damping, and liars can invent an unconfirmed one.
export function associationOf({ kind, frequency_hz: hz }, overview) {
  if (!hz || ["forced", "unconfirmed", "split"].includes(kind)) return null;
  const { value, error } = read(overview);
  const near = value?.modes.filter((mode) => mode.from_hz - NEAR_HZ <= hz && hz <= mode.to_hz + NEAR_HZ) ?? [];
  const words = (mode) => el("p", { key: `association ${mode.frequency_hz}` }, `The mode at ${hertz(mode.frequency_hz, 2)}: ${mode.text} ${mode.associations.length ? "The MW are not certified. " : ""}`, el("a", { href: href("baselines") }, "See Baselines"));
  return error ? el("p", { key: "association", class: "dim" }, "What its damping goes with cannot be read just now.") : near.map(words);
}
