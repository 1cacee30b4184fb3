// One area's stations and lines, live or past, and its raw samples.
import { download } from "../api.js";
import { byId, el, hasChanged, patchWhenChanged, setText } from "../dom.js";
import { bindExport, showExport, showPaging } from "../panels/spans.js";
import { showSpectrogram } from "../panels/spectrogram.js";
import { RATE_HZ, SHOWN, Traces, lackOf, newestStoredS, showLines, swingingLines, topAndRate, traceOf } from "../panels/traces.js";
import { chosenIn, showIn, wholeNumber } from "../route.js";
import { LINE_COLOURS } from "../words.js";

const LONGEST_S = 600;
const GROUP = LINE_COLOURS.length;
const SUFFIXES = { csv: "csv", comtrade: "zip", c37: "c37" };
const traces = new Traces();

// A choice is "first+count". Without one, all are asked for.
function partChosen(text = "") {
  const [first, count] = text.split("+").map(wholeNumber);
  return first != null && count > 0 && count <= GROUP ? { first, count } : null;
}

// A high rate allows only the shorter spans.
function spanChosen(select, options, rate) {
  const askedS = Number(chosenIn(select, options, "120"));
  for (const option of select.options) option.toggleAttribute("disabled", option.value * rate > LONGEST_S * RATE_HZ);
  showIn(select, [...select.options].findLast((option) => !option.disabled && option.value <= askedS).value);
  return Number(select.value);
}

function showChoices(select, noun, names, chosen, unchosen) {
  const option = (first, count, text) => el("option", { value: `${first}+${count}` }, text);
  const firsts = names.length > GROUP ? names.map((_, at) => at).filter((at) => at % GROUP === 0) : [];
  patchWhenChanged(select, [names.join()], () => [
    el("option", { value: "" }, unchosen),
    firsts.map((at) => option(at, GROUP, `${noun} ${at + 1} to ${Math.min(at + GROUP, names.length)} of ${names.length}`)),
    names.map((name, at) => option(at, 1, name)),
  ]);
  showIn(select, chosen ? `${chosen.first}+${chosen.count}` : "");
}

function showTraces(trace, spanS, { stations, lines }, { units, heights }) {
  const flows = swingingLines(trace ? [trace] : [], GROUP);
  const drawn = [...(trace?.stations ?? [])].map(([name, values]) => ({ name, values, spanS: trace.spanS, rate: trace.rate }));
  if (trace) {
    const count = trace.stationNames.length;
    showChoices(byId("wave-stations"), "Stations", trace.stationNames, stations, count > GROUP ? `The first ${GROUP} of ${count} stations` : "All stations");
    showChoices(byId("wave-lines"), "Lines", trace.lineNames, lines, trace.lineNames.length > GROUP ? "Lines that swing most" : "All lines");
    byId("wave-power").hidden = byId("wave-lines").hidden = !trace.lineNames.length;
  }
  showLines(byId("wave-frequency"), units[0], spanS, drawn, heights[0]);
  showLines(byId("wave-power"), `${units[1]}, about mean`, spanS, flows, heights[1]);
}

export function showWaveformsView({ overview, roster, subject, options }) {
  if (!roster.areas.length) return;
  const area = subject === "" ? roster.areas[0].area : roster.byNumber.get(wholeNumber(subject))?.area;
  patchWhenChanged(byId("wave-area"), [roster.areas.length], () => roster.areas.map((each) => el("option", { value: each.area }, roster.name(each.area))));
  showIn(byId("wave-area"), area ?? "");
  byId("wave-plots").hidden = area == null;
  if (area == null) return setText("wave-lack", `The cluster has no area ${subject}. Choose one from the list.`);
  const topHz = Number(chosenIn(byId("wave-top"), options));
  const [[, rate], shown] = [topAndRate(topHz), SHOWN[chosenIn(byId("wave-show"), options)]];
  const lengthS = spanChosen(byId("wave-span"), options, rate);
  const untilS = Math.max(lengthS, Math.min(wholeNumber(options.until) ?? Infinity, newestStoredS(overview)));
  const spanS = [untilS - lengthS, untilS];
  showPaging("wave", untilS, lengthS, overview, null);
  showExport("wave", { overview, options }, spanS);
  const [stations, lines] = [options.stations, options.lines].map(partChosen);
  const query = { rate_hz: rate, first_station: stations?.first ?? 0, stations: stations?.count ?? GROUP, ...(lines && { first_line: lines.first, lines: lines.count }) };
  const remote = traces.at(area, spanS, overview, query, shown);
  setText("wave-lack", lackOf(remote));
  if (!hasChanged(byId("wave-plots"), [topHz, remote.value, remote.value ? 0 : untilS])) return;
  showTraces(remote.value, spanS, { stations, lines }, shown);
  showSpectrogram(byId("wave-spectrogram"), spanS, remote.value && traceOf(remote.value, roster.name(area), shown), topHz, shown.units[0]);
}

bindExport("wave", "export the samples", async (fromS, toS) => {
  const [area, format] = [byId("wave-area").value, byId("wave-format").value];
  setText("wave-remarks", "");
  const headers = await download(`v1/areas/${area}/samples?from=${fromS}&to=${toS}&format=${format}`, `area-${area}-${fromS}-${toS}.${SUFFIXES[format]}`);
  const remarks = headers.get("Swingwatch-Remarks");
  if (remarks) setText("wave-remarks", `In the exported file of area ${area}, ${decodeURIComponent(remarks)}.`);
});
