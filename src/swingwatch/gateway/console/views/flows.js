// Each mode's damping against the flow on a path.
import { get } from "../api.js";
import { byId, el, empty, hasChanged, patch, setText } from "../dom.js";
import { paintLimits, showChart, themed } from "../panels/chart.js";
import { Remote } from "../remote.js";
import { chosenIn } from "../route.js";
import { SERIES_NAMES, UNITS, bandAt, hertz, modeName } from "../words.js";

const READ_EVERY_S = 300;
export const COLOURS = { ambient: "text", window: "accent" };
const flows = new Remote(async (path) => {
  const read = await get(path);
  return { ...read, isPartial: read.lacking.length > 0 };
});

function padded(values) {
  const [least, most] = [Math.min(...values), Math.max(...values)];
  const margin = 0.05 * (most - least) || 1;
  return [least - margin, most + margin];
}

// `words(series)` goes beside that series' colour.
export function modePanel(mode, words) {
  const swatch = (series) => el("span", { key: series }, el("i", { style: { background: themed(COLOURS[series]) } }), SERIES_NAMES[series] + words(series));
  return el(
    "section",
    { key: mode.name ?? mode.frequency_hz.toFixed(2), class: "panel baseline" },
    el("div", { class: "title" }, el("h3", {}, modeName(mode.name, mode.frequency_hz)), el("span", { class: "dim" }, mode.name && hertz(mode.frequency_hz, 2))),
    el("p", { class: "legend" }, Object.keys(mode.series).map(swatch), mode.ranges?.length > 0 && el("span", {}, "A bar is a range that could not be certified.")),
    el("div", { class: "chart" }),
  );
}

function showCloud(host, mode, band) {
  const all = (field) => Object.values(mode.series).flatMap((cloud) => cloud.map((point) => point[field]));
  const paint = (pen) => {
    for (const [series, cloud] of Object.entries(mode.series)) {
      const colour = `${themed(COLOURS[series])}90`;
      for (const [, mw, pct] of cloud) pen.line(colour, 0.35, [mw, pct]);
    }
    paintLimits(pen, band);
  };
  showChart(host, { label: UNITS.damping_pct, across: "MW", spanS: padded(all(1)), range: padded([...all(2), 0, band.alert_below_pct]), paint });
}

export function showFlows({ overview, options }) {
  byId("flow-controls").hidden = !overview.paths.length;
  if (!overview.paths.length) return patch(byId("flows"));
  patch(byId("flow-path"), overview.paths.map((name) => el("option", { key: name, value: name }, name)));
  const query = new URLSearchParams({ path: chosenIn(byId("flow-path"), options), days: chosenIn(byId("flow-days"), options) });
  const { value, error } = flows.at(`v1/flows?${query}`, Math.floor(overview.time / READ_EVERY_S));
  if (!hasChanged(byId("flows"), [value, error])) return;
  setText("flow-lack", value?.unread ? `This path's flow is not known just now, as there is no power from ${value.unread}.` : value?.isPartial ? "Some of the time has not been worked out yet." : "");
  patch(byId("flows"), flows.shown(({ modes }) => (modes.length ? modes.map((mode) => modePanel(mode, () => "")) : empty("No mode was certified while this flow was known."))));
  byId("flows").querySelectorAll(".chart").forEach((host, at) => showCloud(host, value.modes[at], bandAt(value.modes[at].frequency_hz, overview)));
}
