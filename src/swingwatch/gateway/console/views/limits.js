// The terminals that have limits of their own: their sizes now, and their trends.
import { attempt, download } from "../api.js";
import { byId, classes, el, empty, hasChanged, patch, setText, table } from "../dom.js";
import { showChart, themed } from "../panels/chart.js";
import { Remote } from "../remote.js";
import { chosenIn, hrefWith, wholeNumber } from "../route.js";
import { age, hertz } from "../words.js";

const READ_EVERY_S = 30;
const STATES = { unwatched: "Not watched", within: "Within", alert: "Over the alert limit", emergency: "Over the emergency limit" };
const [limits, trend] = [new Remote(), new Remote()];

const bandOf = (limit) => `${limit.from_hz} to ${limit.to_hz} Hz`;
const sizeOf = (size, { unit }) => (size == null ? "" : `${+size.toPrecision(3)}${unit === "%" ? "% of voltage" : ` ${unit}`}`);

function limitRow(limit, { overview, roster, options }) {
  const { area, terminal, state, frequency_hz: hz, up_to_hz: topHz } = limit;
  const isAlarmed = overview.alarms.some((alarm) => alarm.terminal === terminal && alarm.areas[0] === area && alarm.ended_at == null);
  const blind = topHz != null && topHz < limit.to_hz ? `; not watched above ${topHz} Hz` : "";
  return {
    key: `${area} ${terminal} ${bandOf(limit)} ${limit.unit}`,
    class: classes(state === "unwatched" ? "blind" : isAlarmed && state, options.terminal === terminal && wholeNumber(options.area) === area && "chosen"),
    cells: [el("a", { href: hrefWith({ area, terminal }) }, terminal), roster.name(area), bandOf(limit), sizeOf(limit.size, limit), hz ? hertz(hz, 2) : "", sizeOf(limit.alert, limit), sizeOf(limit.emergency, limit), STATES[state] + blind],
  };
}

function trendPanel(limit) {
  const total = (field) => limit.periods.reduce((sum, period) => sum + period[field], 0);
  const words = `Watched for ${age(total("watched_s"))}, and over a limit for ${age(total("over_s"))}.`;
  return el("section", { key: `${bandOf(limit)} ${limit.unit}`, class: "panel baseline" }, el("div", { class: "title" }, el("h3", {}, `${bandOf(limit)}, ${limit.unit}`), el("span", { class: "dim" }, words)), el("div", { class: "chart" }));
}

function showTrend(host, limit, { start, end, step_s: stepS }) {
  const paint = (pen) => {
    for (const [field, colour] of [["largest", "faint"], ["mean", "text"]]) {
      for (const period of limit.periods) pen.box(themed(colour), [period.start, 0], [period.start + stepS, period[field]]);
    }
    for (const level of ["alert", "emergency"]) if (limit[level]) pen.limit(level, limit[level]);
  };
  const top = limit.periods.reduce((most, { largest, mean }) => Math.max(most, largest, mean), Math.max(limit.alert, limit.emergency));
  showChart(host, { label: limit.unit, spanS: [start, end], range: [0, 1.1 * top || 1], paint });
}

export function showLimitsView(page) {
  const { overview, options, version, roster } = page;
  const headings = ["Terminal", "Area", "Band", "Size now", "Largest tone", "Alert", "Emergency", "State"];
  const listed = (read) => (read.limits.length ? table(headings, read.limits.map((limit) => limitRow(limit, page))) : empty("No terminal has a limit of its own."));
  patch(byId("limits"), limits.at("v1/limits", version).shown(listed));
  const [area, terminal] = [wholeNumber(options.area), options.terminal];
  byId("limit-controls").hidden = byId("limit-trends").hidden = area == null || !terminal;
  if (byId("limit-controls").hidden) return;
  setText("limit-title", `${terminal} in ${roster.name(area)}`);
  const query = new URLSearchParams({ area, terminal, days: chosenIn(byId("limit-days"), options) });
  byId("limit-export").onclick = (click) => click.detail < 2 && attempt("export the trend", () => download(`v1/limits/trend.csv?${query}`, "trend.csv"));
  const { value, error } = trend.at(`v1/limits/trend?${query}`, Math.floor(overview.time / READ_EVERY_S));
  if (!hasChanged(byId("limit-trends"), [value, error])) return;
  patch(byId("limit-trends"), trend.shown((read) => read.limits.map(trendPanel)));
  byId("limit-trends").querySelectorAll(".chart").forEach((host, at) => showTrend(host, value.limits[at], value));
}
