// Areas' waveforms: fetching them, and drawing them as lines.
import { get } from "../api.js";
import { el, patch } from "../dom.js";
import { Remote } from "../remote.js";
import { colourOf } from "../words.js";
import { showChart } from "./chart.js";

export const RATE_HZ = 30;
export const STORED_WITHIN_S = 2;
const REREAD_S = 4; // the newest samples may not all have been stored
const NAMED = 7;
const SPIKES = 0.002; // this share of the samples may run off each edge

// Follows a span that moves, and asks only for the part that is new.
export class Traces {
  #remote = new Remote((key, previous) => this.#load(previous));
  #wanted = null;

  at(area, spanS, stations) {
    this.#wanted = { area, spanS, stations };
    return this.#remote.at(`${area} ${stations} ${spanS[1] - spanS[0]}`, spanS[1]);
  }

  async #load(previous) {
    const { area, spanS, stations } = this.#wanted;
    const [fromS, toS] = spanS;
    const follows = previous && previous.spanS[0] <= fromS && fromS < previous.spanS[1] - REREAD_S && previous.spanS[1] <= toS;
    const newS = follows ? previous.spanS[1] - REREAD_S : fromS;
    const read = await get(`v1/areas/${area}/waveforms?from=${newS}&to=${toS}&stations=${stations}`);
    const joined = (old, fresh) => [
      ...(old?.slice((fromS - previous.spanS[0]) * RATE_HZ, (newS - previous.spanS[0]) * RATE_HZ) ?? new Array((newS - fromS) * RATE_HZ).fill(null)),
      ...(fresh ?? new Array((toS - newS) * RATE_HZ).fill(null)),
    ];
    const byName = (part, field) => {
      const fresh = new Map(read[part].map((each) => [each.name, each[field]]));
      const old = follows ? previous[part] : new Map();
      const all = [...new Set([...old.keys(), ...fresh.keys()])].map((name) => [name, joined(old.get(name), fresh.get(name))]);
      return new Map(all.filter(([, values]) => values.some((value) => value != null)));
    };
    const frequency = joined(follows ? previous.frequency : null, read.frequency_hz);
    return { area, spanS, frequency, stations: byName("stations", "frequency_hz"), lines: byName("lines", "mw") };
  }
}

const known = (values) => values.filter((value) => value != null);
const total = (values) => values.reduce((sum, value) => sum + value, 0);

// The lines whose flow changes most from moment to moment come first, each about its own mean.
export function swingingLines(traces, most) {
  const lines = traces.flatMap(({ lines, spanS }) =>
    [...lines].map(([name, values]) => {
      const mean = total(known(values)) / known(values).length;
      const steps = values.map((value, at) => (value == null || values[at - 5] == null ? 0 : Math.abs(value - values[at - 5])));
      return { name, spanS, activity: total(steps), values: values.map((value) => (value == null ? null : value - mean)) };
    }),
  );
  return lines.sort((a, b) => b.activity - a.activity).slice(0, most).sort((a, b) => a.name.localeCompare(b.name));
}

// Each line is { name, spanS, values }. `leastHeight` keeps noise from filling the chart.
export function showLines(figure, label, spanS, lines, leastHeight) {
  const timesS = Array.from({ length: (spanS[1] - spanS[0]) * RATE_HZ }, (_, at) => spanS[0] + at / RATE_HZ);
  const drawn = lines.map((line, index) => {
    const offset = (spanS[0] - line.spanS[0]) * RATE_HZ;
    return { colour: colourOf(index + 1), values: timesS.map((_, at) => line.values[at + offset] ?? null) };
  });
  const sorted = Float64Array.from(drawn.flatMap((line) => known(line.values))).sort();
  const [least, most] = [SPIKES, 1 - SPIKES].map((share) => sorted[Math.floor(share * sorted.length)] ?? 0);
  const margin = Math.max(0.15 * (most - least), (leastHeight - (most - least)) / 2);
  showChart(figure.querySelector(".chart"), { label, spanS, timesS, lines: drawn, range: [least - margin, most + margin] });
  const names = lines.slice(0, NAMED).map(({ name }, index) => el("span", {}, el("i", { style: { background: drawn[index].colour } }), name));
  patch(figure.querySelector(".legend"), names, lines.length > NAMED && el("span", {}, `and ${lines.length - NAMED} more`));
}

// Why there is nothing to draw, if so.
export function lackOf({ value, error }) {
  if (error) return `The samples cannot be read just now: ${error}.`;
  if (!value) return "Loading…";
  return known(value.frequency).length ? "" : "The stores have no samples for this span.";
}
