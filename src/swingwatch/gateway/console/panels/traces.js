// Areas' waveforms: fetching them, and drawing them as lines.
import { get } from "../api.js";
import { el, patch } from "../dom.js";
import { Remote } from "../remote.js";
import { LINE_COLOURS, fixed } from "../words.js";
import { showChart } from "./chart.js";

export const RATE_HZ = 30;
// The fastest swing that each rate of samples can show, as in gateway/waveforms.py.
const TOPS_HZ = [[5, RATE_HZ], [25, 60], [50, 120], [120, 240]];
export const topAndRate = (hz) => TOPS_HZ.find(([topHz]) => !(hz > topHz)) ?? TOPS_HZ.at(-1);
// The fields of stations and of lines, their axes, and the least heights of their charts.
export const SHOWN = {
  frequency: { stations: "frequency_hz", lines: "mw", units: ["Hz", "MW"], heights: [0.005, 4] },
  voltage: { stations: "voltage_kv", lines: "mvar", units: ["kV", "Mvar"], heights: [0.1, 4] },
};
const REREAD_S = 6; // the newest samples may not all have been stored

export const newestStoredS = (overview) => overview.study?.end ?? (overview.window?.window.end ?? 2 * Math.floor(overview.time / 2)) - 1;

// Follows a span that moves with the clock, and asks only for the part that is new.
export class Traces {
  #remote = new Remote((key, previous) => this.#load(previous));
  #wanted = null;

  // `choice` says which stations and lines, in the API's parameters.
  at(area, spanS, overview, choice, shown = SHOWN.frequency) {
    const [[fromS, toS], newestS] = [spanS, newestStoredS(overview)];
    this.#wanted = { area, spanS, choice, shown };
    const key = JSON.stringify([area, choice, shown, toS - fromS, toS === newestS && !overview.study ? "live" : toS]);
    return this.#remote.at(key, Math.min(newestS, toS + REREAD_S));
  }

  async #load(previous) {
    const { area, spanS, choice, shown } = this.#wanted;
    const rate = choice.rate_hz ?? RATE_HZ;
    const [fromS, toS] = spanS;
    const follows = previous && previous.spanS[0] <= fromS && fromS < previous.wholeUntilS && previous.spanS[1] <= toS;
    const newS = follows ? previous.wholeUntilS : fromS;
    const read = await get(`v1/areas/${area}/waveforms?${new URLSearchParams({ from: newS, to: toS, ...choice })}`);
    const joined = (old, fresh) => [
      ...(old?.slice((fromS - previous.spanS[0]) * rate, (newS - previous.spanS[0]) * rate) ?? new Array((newS - fromS) * rate).fill(null)),
      ...(fresh ?? new Array((toS - newS) * rate).fill(null)),
    ];
    const byName = (part, field) => {
      const fresh = new Map(read[part].map((each) => [each.name, each[field]]));
      const old = follows ? previous[part] : new Map();
      const all = [...new Set([...old.keys(), ...fresh.keys()])].map((name) => [name, joined(old.get(name), fresh.get(name))]);
      return new Map(all.filter(([, values]) => values.some((value) => value != null)));
    };
    const names = (fresh, old) => (fresh.length || !follows ? fresh : old);
    return {
      area,
      spanS,
      rate,
      isPartial: !read.whole,
      wholeUntilS: read.whole ? toS - REREAD_S : newS,
      frequency: joined(follows ? previous.frequency : null, read.frequency_hz),
      stations: byName("stations", shown.stations),
      lines: byName("lines", shown.lines),
      stationNames: names(read.station_names, previous?.stationNames),
      lineNames: names(read.line_names, previous?.lineNames),
    };
  }
}

const known = (values) => values.filter((value) => value != null);
const total = (values) => values.reduce((sum, value) => sum + value, 0);

// The lines whose flow changes most from moment to moment come first, each about its own mean.
export function swingingLines(traces, most, part = "lines") {
  const lines = traces.flatMap(({ [part]: own, spanS, rate }) =>
    [...own].map(([name, values]) => {
      const [mean, lag] = [part === "lines" ? total(known(values)) / known(values).length : 0, rate === RATE_HZ ? 5 : 1];
      const steps = values.map((value, at) => (value == null || values[at - lag] == null ? 0 : Math.abs(value - values[at - lag])));
      return { name, spanS, rate, activity: total(steps), values: values.map((value) => (value == null ? null : value - mean)) };
    }),
  );
  return lines.sort((a, b) => b.activity - a.activity).slice(0, most).sort((a, b) => a.name.localeCompare(b.name));
}

// An area's frequency. A fast swing, or one in voltage, may be in one station alone, so that stands for it.
export function traceOf(read, name, shown) {
  const isPlain = read.rate === RATE_HZ && shown === SHOWN.frequency;
  return isPlain ? { ...read, name, values: read.frequency } : swingingLines([read], 1, "stations")[0];
}

// Each line is { name, spanS, rate, values }. `leastHeight` keeps noise from filling the chart.
export function showLines(figure, label, spanS, lines, leastHeight) {
  const rate = lines[0]?.rate ?? RATE_HZ;
  const timesS = Array.from({ length: (spanS[1] - spanS[0]) * rate }, (_, at) => spanS[0] + at / rate);
  const drawn = lines.map((line, index) => {
    const offset = (spanS[0] - line.spanS[0]) * rate;
    return { colour: LINE_COLOURS[index % LINE_COLOURS.length], values: timesS.map((_, at) => line.values[at + offset] ?? null) };
  });
  const values = drawn.flatMap((line) => known(line.values));
  const [least, most] = [Math.min, Math.max].map((pick) => values.reduce((soFar, value) => pick(soFar, value), values[0] ?? 0));
  const margin = Math.max(0.06 * (most - least), (leastHeight - (most - least)) / 2);
  showChart(figure.querySelector(".chart"), { label, spanS, timesS, lines: drawn, range: [least - margin, most + margin] });
  const names = lines.map(({ name }, index) => el("span", {}, el("i", { style: { background: drawn[index].colour } }), name));
  const digits = label === "Hz" ? 3 : 1;
  patch(figure.querySelector(".legend"), names, values.length > 0 && el("span", { class: "end" }, `${fixed(least, digits)} to ${fixed(most, digits)}`));
}

// Why something is not drawn, if so.
export function lackOf({ value, error }) {
  if (error) return `The samples cannot be read just now: ${error}.`;
  if (!value) return "Loading…";
  const hasAny = value.frequency.some((sample) => sample != null);
  if (value.isPartial) return `${hasAny ? "Some" : "The"} samples cannot be read just now. They will be asked for again.`;
  return hasAny ? "" : "The stores have no samples for this span.";
}
