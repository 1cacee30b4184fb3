// The first screen: how bad, and where.
import { get } from "../api.js";
import { byId, hasChanged, setText } from "../dom.js";
import { showAreaGrid } from "../panels/area-grid.js";
import { cardsOf, showCards } from "../panels/cards.js";
import { largestOf, swingsOf, swingsOfSamples } from "../panels/shape.js";
import { showSpectrogram } from "../panels/spectrogram.js";
import { RATE_HZ, SHOWN, Traces, lackOf, newestStoredS, showLines, swingingLines, topAndRate, traceOf } from "../panels/traces.js";
import { showTrend } from "../panels/trend.js";
import { showWhere } from "../panels/where.js";
import { Remote } from "../remote.js";
import { href } from "../route.js";
import { isInVoltage } from "../words.js";

const [LIVE_S, FAST_LIVE_S] = [90, 4];
const SHAPE_EVERY_S = 10;
const USUAL_EVERY_S = 600;
const AREAS_KEPT_S = 20; // so that the waveforms do not change with every window
const traces = [new Traces(), new Traces()];
const sampled = { query: "", remote: new Remote(() => get(`v1/shape?${sampled.query}`)) };
const baselines = new Remote();
let followed = { areas: [], chosenAt: 0 };

// It is of the areas' median frequencies, which show only noise of a fast swing or one in voltage.
function sampledSwings(swing, { overview, roster }) {
  const { id, frequency_hz: hz, source_areas: sources, areas } = swing;
  if (!hz || !areas.length || isInVoltage(swing) || topAndRate(hz)[1] > RATE_HZ) return [];
  sampled.query = `millihertz=${Math.round(1000 * hz)}&end=${newestStoredS(overview)}&areas=${[...sources, ...areas].slice(0, 8)}`;
  const { value } = sampled.remote.at(id, Math.floor(overview.time / SHAPE_EVERY_S));
  return value ? swingsOfSamples(value, roster) : [];
}

// A swing with an alarm and no certified reading just now takes its shape from raw samples.
function subjectOf({ key, name, hz, mode, readings, level, swing }, page) {
  const reading = (level ? [mode?.window, mode?.now.series === "ambient" && mode.now, mode?.ambient].filter((each) => each?.current) : readings).find((each) => each.shape);
  const isSampled = Boolean(level) && !reading;
  const swings = isSampled ? sampledSwings(swing, page) : reading ? swingsOf(reading, page.roster) : [];
  const ends = ["with", "against"].flatMap((side) => largestOf(swings, side).slice(0, 1));
  const loudest = level && swing.areas.length ? swing.areas : ends;
  return { key, name, hz, swings, loudest, isSampled, swing: level ? swing : null, end: reading?.window.end ?? swing?.end };
}

// The URL's choice holds until another alarm comes first, so that none is hidden behind a calm card.
function choose(cards, { card: key, beside = "" }) {
  const [first] = cards;
  return ((!first?.level || first.key === beside) && cards.find((card) => card.key === key)) || first;
}

function areasToFollow({ key, swing, loudest }, { overview, roster }) {
  const source = swing?.source_areas[0];
  const isNews = key !== followed.key || (source != null && source !== followed.areas[0]);
  if ((isNews && key) || followed.areas.length < Math.min(traces.length, roster.areas.length) || overview.time - followed.chosenAt > AREAS_KEPT_S) {
    const heard = roster.areas.filter((area) => area.state === "contributing").map((area) => area.area);
    const ranked = [source, ...loudest, ...followed.areas.filter((area) => heard.includes(area)), heard[0], heard.at(-1), roster.areas[0]?.area];
    followed = { key, chosenAt: overview.time, areas: [...new Set(ranked.filter((area) => area != null))].slice(0, traces.length) };
  }
  return followed.areas;
}

function showLive(subject, page) {
  const { overview, roster } = page;
  const [topHz, rate] = topAndRate(subject.hz);
  const shown = subject.swing && isInVoltage(subject.swing) ? SHOWN.voltage : SHOWN.frequency;
  const choice = rate === RATE_HZ && shown === SHOWN.frequency ? { stations: 0 } : { rate_hz: rate };
  const spanS = [newestStoredS(overview) - (rate === RATE_HZ ? LIVE_S : FAST_LIVE_S), newestStoredS(overview)];
  const areas = areasToFollow(subject, page);
  const remotes = areas.map((area, index) => traces[index].at(area, spanS, overview, choice, shown));
  const read = remotes.map((remote) => remote.value).filter(Boolean);
  setText("live-lack", remotes.length ? lackOf(remotes[0]) : "");
  byId("live-link").href = href("waveforms", areas[0]);
  if (!hasChanged(byId("live-panel"), [read.length, ...read])) return;
  const flows = swingingLines(read.slice(0, 1), 2);
  if (read.length) byId("live-power").hidden = !flows.length;
  const drawn = read.map((each) => traceOf(each, roster.name(each.area), shown)).filter(Boolean);
  showLines(byId("live-frequency"), shown.units[0], spanS, drawn, 2 * shown.heights[0]);
  showLines(byId("live-power"), shown.units[1], spanS, flows, 10);
  showSpectrogram(byId("live-spectrogram"), spanS, drawn[0], subject.hz > 1.8 ? topHz : 2, shown.units[0]);
}

export function showOverview(page) {
  const cards = cardsOf(page.overview);
  const chosen = choose(cards.shown, page.options);
  const subject = chosen ? subjectOf(chosen, page) : { swings: [], loudest: [] };
  const usual = baselines.at("v1/baselines", Math.floor(page.overview.time / USUAL_EVERY_S)).value;
  showCards(cards, chosen, { ...page, baselines: usual?.modes ?? [] });
  showWhere(subject, page);
  showLive(subject, page);
  showTrend(chosen, page);
  showAreaGrid(page);
}
