// One area's frequency, by time and by the frequency of its swings.
import { patch } from "../dom.js";
import { millihertz } from "../words.js";
import { showChart } from "./chart.js";
import { RATE_HZ } from "./traces.js";

const windowS = (rate) => (rate === RATE_HZ ? 12 : 2);
const [COLUMNS, ROWS] = [120, 100];
const DECADES = 2;
const LEAST_TOP_MHZ = 10; // so that a quiet grid looks dark
const RAMP = [[29, 33, 38], [42, 51, 61], [76, 96, 115], [147, 170, 190], [244, 247, 250]];

const taperOf = (length) => Array.from({ length }, (_, at) => Math.sin((Math.PI * (at + 0.5)) / length) ** 2);

// Tapered, less its straight line, in mHz. Null if over a tenth is missing.
function prepared(values, taper) {
  const points = [...values.entries()].filter(([, value]) => value != null);
  if (points.length < 0.9 * taper.length) return null;
  const mean = (part) => points.reduce((sum, point) => sum + part(point), 0) / points.length;
  const [middle, level] = [mean(([at]) => at), mean(([, value]) => value)];
  const slope = mean(([at, value]) => (at - middle) * (value - level)) / mean(([at]) => (at - middle) ** 2);
  return values.map((value, at) => (value == null ? 0 : 1000 * taper[at] * (value - level - slope * (at - middle))));
}

// Goertzel's recurrence.
function amplitudeAt(signal, hz, rate) {
  const weight = 2 * Math.cos((2 * Math.PI * hz) / rate);
  let last = 0;
  let before = 0;
  for (const sample of signal) {
    const next = sample + weight * last - before;
    before = last;
    last = next;
  }
  return (4 * Math.sqrt(Math.max(0, last * last + before * before - weight * last * before))) / signal.length;
}

function colourAt(share) {
  const place = Math.min(Math.max(share, 0), 0.999) * (RAMP.length - 1);
  const [from, to] = RAMP.slice(Math.floor(place));
  return from.map((part, at) => part + (to[at] - part) * (place % 1));
}

function amplitudesOf(values, topHz, rate) {
  const taper = taperOf(Math.min(windowS(rate) * rate, values.length));
  return Array.from({ length: COLUMNS }, (_, column) => {
    const first = Math.round((column * (values.length - taper.length)) / (COLUMNS - 1));
    const signal = prepared(values.slice(first, first + taper.length), taper);
    return Array.from({ length: ROWS }, (_, row) => (signal ? amplitudeAt(signal, (topHz * (ROWS - row - 0.5)) / ROWS, rate) : 0));
  });
}

// `trace` is one that showLines takes. It is in Hz, or else in kV.
export function showSpectrogram(figure, spanS, trace, topHz, unit) {
  const columns = trace ? amplitudesOf(trace.values, topHz, trace.rate) : [];
  const topMhz = Math.max(LEAST_TOP_MHZ, ...columns.map((column) => Math.max(...column)));
  const pixels = new ImageData(COLUMNS, ROWS);
  columns.forEach((amplitudes, column) =>
    amplitudes.forEach((mhz, row) => pixels.data.set([...colourAt(1 + Math.log10(mhz / topMhz) / DECADES), 255], 4 * (row * COLUMNS + column))),
  );
  const image = new OffscreenCanvas(COLUMNS, ROWS);
  image.getContext("2d").putImageData(pixels, 0, 0);
  const [fromS, toS] = trace?.spanS ?? spanS;
  const halfS = Math.min(windowS(trace?.rate), (toS - fromS) / 2) / 2;
  const paint = (pen) => pen.image(image, [fromS + halfS, topHz], [toS - halfS, 0]);
  showChart(figure.querySelector(".chart"), { label: "Hz", spanS, range: [0, topHz], paint });
  patch(figure.querySelector(".legend"), trace && `Spectrogram of ${trace.name}. White is ${unit === "Hz" ? millihertz(topMhz) : `${topMhz.toFixed(0)} V`}.`);
}
