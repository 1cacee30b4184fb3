// A mode's card: its two series apart, each against the thresholds.
import { el } from "../dom.js";
import { age, colourOf, hertz, interval, millihertz, percent, plain, sameSwing, verdictOf } from "../words.js";

const GAUGE_PCT = [-2, 18];
const FORCED_SHOWN_S = 120;
export const SERIES_NAMES = { window: "20 s window", ambient: "Ambient" };

export const newestReading = (mode) =>
  [mode.window, mode.ambient].filter(Boolean).sort((a, b) => b.window.end - a.window.end)[0];

export function isOf(mode, withheld) {
  const { kind, frequency_hz } = newestReading(mode);
  return kind === "natural" && sameSwing(frequency_hz, withheld.frequency_hz);
}

export function shownModes(overview) {
  return overview.modes.filter((mode) => {
    const { kind, window } = newestReading(mode);
    return kind === "natural" || overview.time - window.end < FORCED_SHOWN_S;
  });
}

const levelOf = (reading, overview) =>
  ["emergency", "alert"].find((level) => reading.damping_pct < overview[`${level}_below_pct`]) ?? "";

function gauge(rangePct, overview) {
  const [least, most] = GAUGE_PCT;
  const place = (pct) => (100 * (Math.min(Math.max(pct, least), most) - least)) / (most - least);
  const bar = (name, from, to) => el("i", { class: name, style: { left: `${place(from)}%`, width: `${place(to) - place(from)}%` } });
  return el(
    "div",
    { class: "gauge" },
    bar("emergency", least, overview.emergency_below_pct),
    bar("alert", overview.emergency_below_pct, overview.alert_below_pct),
    bar("none", overview.alert_below_pct, most),
    rangePct && bar("interval", ...rangePct),
  );
}

export function readingBlock(names, [label, when], [figure, ...rest], below) {
  return el(
    "div",
    { class: `reading ${names}` },
    el("p", { class: "labels" }, el("span", {}, label), el("span", {}, when)),
    el("p", { class: "figures" }, el("strong", {}, figure), rest.map((text) => el("span", { title: text }, text))),
    below,
  );
}

function seriesBlock(series, mode, overview) {
  const record = overview.overdue ? null : overview[series];
  const isCurrent = mode[series] && record?.window.end === mode[series].window.end;
  const reading = (series === "window" && !isCurrent && mode.sharpest) || mode[series];
  const block = (names, labels, figures, rangePct) =>
    readingBlock(`${series} ${names}`, labels, figures, newestReading(mode).kind === "natural" && gauge(rangePct, overview));
  const withheld = !isCurrent && record?.withheld.find((each) => isOf(mode, each));
  if (withheld) {
    const when = reading ? `was ${percent(reading.damping_pct)}, ${age(overview.time - reading.window.end)} ago` : "";
    return block("withheld", [SERIES_NAMES[series], when], ["Withheld", verdictOf(withheld)], withheld.damping_range_pct);
  }
  if (!reading) return block("absent", [SERIES_NAMES[series], ""], ["–", plain(record?.reason ?? "no estimate")]);
  const { start, end } = reading.window;
  const label = SERIES_NAMES[series] + (series === "ambient" ? `, ${age(reading.span_s ?? end - start)}` : "");
  const labels = [label, `${isCurrent ? "" : "not current: "}${age(overview.time - end)} ago`];
  const tense = isCurrent ? "" : "past";
  const amplitude = millihertz(reading.amplitude_mhz);
  if (reading.kind === "forced") return block(`alert ${tense}`, labels, [amplitude, "forced"]);
  const rangePct = reading.damping_interval_pct;
  const figures = [percent(reading.damping_pct), rangePct[1] < 0 ? "GROWING" : interval(rangePct), amplitude];
  return block(`${levelOf(reading, overview)} ${tense}`, labels, figures, rangePct);
}

export function modeCard(mode, { overview, roster }) {
  const newest = newestReading(mode);
  const source = roster.sourceName(newest);
  const series = Object.keys(SERIES_NAMES).filter((each) => mode[each] || newest.kind === "natural");
  return [
    el("div", { class: "name" }, el("i", { style: { background: colourOf(mode.id) } }), el("span", {}, mode.name), hertz(newest.frequency_hz)),
    series.map((each) => seriesBlock(each, mode, overview)),
    source && el("p", {}, `Likeliest source: ${source}`),
  ];
}
