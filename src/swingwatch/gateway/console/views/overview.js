// The first screen: how bad, and where.
import { get } from "../api.js";
import { byId, el, patch, setText } from "../dom.js";
import { showAreaGrid } from "../panels/area-grid.js";
import { modeCard, newestReading, shownModes } from "../panels/modes.js";
import { noticeCard, noticesWithCards, uncertifiedLines } from "../panels/notices.js";
import { largestOf, swingsOf, swingsOfSamples } from "../panels/shape.js";
import { showSpectrogram } from "../panels/spectrogram.js";
import { STORED_WITHIN_S, Traces, lackOf, showLines, swingingLines } from "../panels/traces.js";
import { showTrend } from "../panels/trend.js";
import { showWhere } from "../panels/where.js";
import { Remote } from "../remote.js";
import { href, hrefWith } from "../route.js";
import { capital, hertz, plain, sameSwing } from "../words.js";

const RINGDOWN_PREFERRED_S = 300;
const LIVE_S = 90;
const SHAPE_EVERY_S = 10;
const AREAS_KEPT_S = 20; // so that the waveforms do not change with every window
const traces = [new Traces(), new Traces()];
const sampled = { hz: 0, remote: new Remote(() => get(`v1/shape?${sampled.query}`)) };
let followed = { areas: [], chosenAt: 0 };
let drawnFrom = [];

function subjectOfMode(mode, roster) {
  const weight = (name) => mode[name].window.end + (name === "sharpest" ? RINGDOWN_PREFERRED_S : 0);
  const [series] = ["sharpest", "ambient"].filter((name) => mode[name]?.shape).sort((a, b) => weight(b) - weight(a));
  const swings = series ? swingsOf(mode[series], roster) : [];
  const newest = newestReading(mode);
  const loudest = ["with", "against"].flatMap((side) => largestOf(swings, side).slice(0, 1));
  const name = mode.name + (series === "ambient" ? ", ambient" : "");
  const { end } = (mode[series] ?? newest).window;
  return { key: `mode ${mode.id}`, name, end, hz: newest.frequency_hz, swings, loudest, evidence: newest, isDanger: newest.kind === "forced" };
}

function sampledSwings({ frequency_hz: hz, source_areas: sources, areas }, end, roster) {
  if (!hz || !areas.length) return [];
  if (!sameSwing(hz, sampled.hz)) sampled.since = end;
  sampled.hz = hz;
  sampled.query = `millihertz=${Math.round(1000 * hz)}&end=${end - STORED_WITHIN_S}&areas=${[...sources, ...areas].slice(0, 8)}`;
  const { value } = sampled.remote.at(String(sampled.since), Math.floor(end / SHAPE_EVERY_S));
  return value ? swingsOfSamples(value, roster) : [];
}

// It takes its shape from a mode that is certified at its frequency, or else from raw samples.
function subjectOfNotice(notice, modes, { overview, roster }) {
  const { end } = overview.window.window;
  const hz = notice.frequency_hz;
  const mode = modes.find(({ window }) => window?.window.end === end && sameSwing(window.frequency_hz, hz));
  const evidence = notice.source_areas.length || !mode ? notice : mode.window;
  const swings = mode ? swingsOf(mode.window, roster) : sampledSwings(notice, end, roster);
  const name = `${capital(plain(notice.kind))} at ${hertz(hz, 2)}`;
  return { key: `swing ${hz.toFixed(1)}`, name, end, hz, swings, loudest: notice.areas, evidence, isDanger: true, isSampled: !mode };
}

// The URL's choice, or else the gravest.
function choose(notices, modes, options) {
  const asked = modes.find((mode) => String(mode.id) === options.mode) ?? notices.find((each) => sameSwing(each.frequency_hz, Number(options.swing)));
  const severity = (mode) => (newestReading(mode).kind === "forced" ? -Infinity : newestReading(mode).damping_pct);
  return asked ?? notices[0] ?? modes.toSorted((a, b) => severity(a) - severity(b))[0];
}

function showCards(notices, modes, chosen, page) {
  const card = (swing, key, options, content) =>
    el("a", { key, class: "card", href: hrefWith({ mode: null, swing: null, ...options }), "aria-current": swing === chosen }, content);
  const cards = [
    ...notices.map((notice, rank) => card(notice, `swing ${rank}`, { swing: notice.frequency_hz.toFixed(2) }, noticeCard(notice, page))),
    ...modes.map((mode) => card(mode, mode.id, { mode: mode.id }, modeCard(mode, page))),
  ];
  const none = "No mode has been certified in the last hour. That is not an all clear.";
  patch(byId("modes"), cards, !modes.length && el("div", { class: "card placeholder" }, none));
  patch(byId("uncertified"), uncertifiedLines(page, modes));
}

function areasToFollow({ key, evidence, loudest }, { overview, roster }) {
  const source = evidence?.source_areas[0];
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
  const toS = overview.window?.window.end ?? 2 * Math.floor(overview.time / 2);
  const spanS = [toS - STORED_WITHIN_S / 2 - LIVE_S, toS - STORED_WITHIN_S / 2];
  const areas = areasToFollow(subject, page);
  const remotes = areas.map((area, index) => traces[index].at(area, spanS, 0));
  const read = remotes.map((remote) => remote.value).filter(Boolean);
  setText("live-lack", remotes.length ? lackOf(remotes[0]) : "");
  byId("live-link").href = href("waveforms", areas[0]);
  const inputs = [innerWidth, byId("live-panel").clientHeight, read.length, ...read];
  if (inputs.every((input, index) => input === drawnFrom[index])) return;
  drawnFrom = inputs;
  const flows = swingingLines(read.slice(0, 1), 2);
  byId("live-power").hidden = !flows.length;
  showLines(byId("live-frequency"), "Hz", spanS, read.map((each) => ({ ...each, name: roster.name(each.area), values: each.frequency })), 0.01);
  if (flows.length) showLines(byId("live-power"), "MW", spanS, flows, 10);
  showSpectrogram(byId("live-spectrogram"), spanS, read[0], roster.name(read[0]?.area), subject.hz > 1.8 ? 5 : 2);
}

export function showOverview(page) {
  const [notices, modes] = [noticesWithCards(page.overview), shownModes(page.overview)];
  const chosen = choose(notices, modes, page.options);
  let subject = { swings: [], loudest: [] };
  if (chosen) subject = notices.includes(chosen) ? subjectOfNotice(chosen, modes, page) : subjectOfMode(chosen, page.roster);
  showCards(notices, modes, chosen, page);
  showWhere(subject, page);
  showLive(subject, page);
  showTrend(page);
  showAreaGrid(page);
}
