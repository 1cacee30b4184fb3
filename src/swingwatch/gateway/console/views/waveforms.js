// One area's stations and lines, live or past, and its raw samples.
import { download } from "../api.js";
import { byId, el, patchWhenChanged, setText } from "../dom.js";
import { bindExport, showExport, showPaging } from "../panels/spans.js";
import { showSpectrogram } from "../panels/spectrogram.js";
import { STORED_WITHIN_S, Traces, lackOf, showLines, swingingLines } from "../panels/traces.js";
import { chosenIn, showIn, wholeNumber } from "../route.js";

const MOST_DRAWN = 16;
const SUFFIXES = { csv: "csv", comtrade: "zip", c37: "c37" };
const traces = new Traces();
let drawnFrom = [];

export function showWaveformsView({ overview, roster, subject, options }) {
  if (!roster.areas.length) return;
  const area = roster.byNumber.has(wholeNumber(subject)) ? Number(subject) : roster.areas[0].area;
  patchWhenChanged(byId("wave-area"), [roster.areas.length], () => roster.areas.map((each) => el("option", { value: each.area }, roster.name(each.area))));
  showIn(byId("wave-area"), area);
  const lengthS = Number(chosenIn(byId("wave-span"), options, "120"));
  const topHz = Number(chosenIn(byId("wave-top"), options));
  const newestS = (overview.window?.window.end ?? 2 * Math.floor(overview.time / 2)) - STORED_WITHIN_S / 2;
  const untilS = Math.max(lengthS, Math.min(wholeNumber(options.until) ?? newestS, newestS));
  const spanS = [untilS - lengthS, untilS];
  showPaging("wave", untilS, lengthS, null);
  showExport("wave", options, spanS);
  const remote = traces.at(area, spanS, MOST_DRAWN);
  const trace = remote.value;
  setText("wave-lack", lackOf(remote));
  const inputs = [innerWidth, topHz, trace];
  if (inputs.every((input, index) => input === drawnFrom[index])) return;
  drawnFrom = inputs;
  const flows = swingingLines(trace ? [trace] : [], MOST_DRAWN);
  const stations = [...(trace?.stations ?? [])].map(([name, values]) => ({ name, values, spanS: trace.spanS }));
  byId("wave-power").hidden = !flows.length;
  showLines(byId("wave-frequency"), "Hz", spanS, stations, 0.005);
  if (flows.length) showLines(byId("wave-power"), "MW, about each line's mean", spanS, flows, 4);
  showSpectrogram(byId("wave-spectrogram"), spanS, trace, roster.name(area), topHz);
}

bindExport("wave", "export the samples", (fromS, toS) => {
  const [area, format] = [byId("wave-area").value, byId("wave-format").value];
  return download(`v1/areas/${area}/samples?from=${fromS}&to=${toS}&format=${format}`, `area-${area}-${fromS}-${toS}.${SUFFIXES[format]}`);
});
