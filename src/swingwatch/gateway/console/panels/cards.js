// One card for each mode, and for each swing that has an alarm. A swing of a mode shares its card.
// The gateway decides what is a swing and how grave it is. Nothing here judges a figure.
import { byId, classes, el, patch } from "../dom.js";
import { href, hrefWith } from "../route.js";
import { SERIES_NAMES, age, bandAt, capital, hertz, interval, megawatts, millihertz, modeName, percent, plain, size } from "../words.js";

const MOST_CARDS = 6;
const MOST_UNCONFIRMED = 2; // so that decoys cannot fill the screen
const MOST_FOLDED = 3;
const SAME_HZ = 0.02;
const GAUGE_PCT = [-2, 18];

// `readings` begins with the gateway's answer for now. The newest figure of the other series follows.
function cardOfMode(mode, overview) {
  const { id, now, ambient, sharpest, window } = mode;
  const readings = [now, now.series === "window" ? ambient : (sharpest ?? window)].filter(Boolean);
  const hz = now.frequency_hz;
  const isOwn = (swing) => (id == null ? swing.series === "ambient" && Math.abs(swing.frequency_hz - hz) < SAME_HZ : swing.mode_id === id);
  const key = `mode-${id ?? `near-${Math.round(hz / SAME_HZ)}`}`;
  return { key, name: modeName(bandAt(hz, overview).name, hz), hz, mode, readings, swing: overview.swings.find(isOwn) };
}

// Those with an alarm come first, the gravest first. The current modes that are measured most often follow,
// in order of frequency.
export function cardsOf(overview) {
  const { modes, swings } = overview;
  const natural = modes.filter((mode) => mode.kind === "natural");
  const ofModes = natural.map((mode) => cardOfMode(mode, overview));
  const spare = swings.filter((swing) => swing.level && !swing.confirmed).slice(MOST_UNCONFIRMED);
  const alarmed = swings
    .filter((swing) => swing.level && !spare.includes(swing))
    .map((swing) => {
      const mode = modes.find(({ id }) => id != null && id === swing.mode_id);
      const shared = ofModes.find((card) => card.swing === swing);
      return { key: `swing-${swing.id}`, mode, readings: [], ...shared, swing, hz: swing.frequency_hz, name: swing.title, level: swing.level };
    });
  const calm = ofModes.filter((card) => !card.swing?.level);
  const room = Math.max(2, MOST_CARDS - alarmed.length - alarmed.filter((card) => card.swing.confirmed).length);
  const commonest = calm.toSorted((a, b) => b.mode.now.current - a.mode.now.current || b.mode.readings - a.mode.readings).slice(0, room);
  return {
    shown: [...alarmed, ...calm.filter((card) => commonest.includes(card))],
    foldedModes: calm.filter((card) => !commonest.includes(card)).sort((a, b) => b.readings[0].window.end - a.readings[0].window.end),
    foldedSwings: swings.filter((swing) => !swing.level && !ofModes.some((card) => card.swing === swing)),
  };
}

function gauge(rangePct, usualPct, band) {
  const [least, most] = GAUGE_PCT;
  const place = (pct) => (100 * (Math.min(Math.max(pct, least), most) - least)) / (most - least);
  const bar = (name, title, [from, to]) => el("i", { class: name, title, style: { left: `${place(from)}%`, width: `${place(to) - place(from)}%` } });
  const limit = (pct) => el("span", { style: { left: `${place(pct)}%` } }, pct);
  return el(
    "div",
    { class: "gauge" },
    usualPct && bar("usual", `Usually ${interval(usualPct)}%`, usualPct),
    rangePct && bar("range", `${interval(rangePct)}%`, rangePct),
    [0, band.emergency_below_pct, band.alert_below_pct, 10, 15].map(limit),
  );
}

// Each figure is [label, text]. The first is the large one.
const figures = (...listed) => el("dl", { class: classes("figures", listed[0]?.[1]?.includes(" to ") && "of-range") }, listed.filter(Boolean).map(([label, text]) => el("div", { key: label }, el("dt", {}, label), el("dd", {}, text))));
const heading = (name, aside) => el("h3", {}, el("span", {}, name), aside && el("span", {}, aside));
const isLatest = ({ current, series, window }, overview) => current && window.end === overview[series]?.window.end;

// A ringdown's figure describes its first seconds, and an ambient one lags, so even the latest has an age.
function when(reading, overview) {
  const untilS = reading.describes_until ?? reading.window.end;
  const isNow = isLatest(reading, overview) && untilS === reading.window.end;
  return isNow ? "now" : `${age(overview.time - untilS)} old`;
}

const dampingOf = ({ damping_pct: pct, damping_range_pct: range }) => (pct == null ? `${interval(range)}%` : percent(pct));

function usualOf({ hz, readings: [reading] }, baselines) {
  const baseline = baselines.find(({ from_hz: low, to_hz: high }) => low <= hz && hz <= high);
  return baseline?.series[reading?.series]?.damping_pct.usual;
}

function calmCard(card, { overview, baselines }) {
  const { readings: [reading, other], swing } = card;
  const band = bandAt(card.hz, overview);
  const { damping_pct: pct, damping_range_pct: range, amplitude_mhz: mhz } = reading;
  const uncertified = !isLatest(reading, overview) && swing?.current && swing.damping_pct == null && swing.damping_range_pct && `Now ${interval(swing.damping_range_pct)}%, not certified`;
  const withheld = reading.reason && (reading.reason === "changing" ? "Its damping may be changing" : `No figure: ${plain(reading.reason)}`);
  const second = other && `${SERIES_NAMES[other.series]} ${percent(other.damping_pct)}, ${when(other, overview)}`;
  const lag = reading.series === "ambient" ? `, from ${age(2 * (reading.lag_s - reading.age_s))} of samples` : "";
  return [
    heading(card.name, band.name && hertz(card.hz, 2)),
    figures(["Damping", dampingOf(reading)], pct != null && ["Range", `${interval(range)}%`], mhz != null && ["Size", millihertz(mhz)]),
    gauge(range, usualOf(card, baselines), band),
    el("p", { class: "foot" }, `${SERIES_NAMES[reading.series]}, ${when(reading, overview)}${lag}`),
    el("p", { class: "foot" }, uncertified || withheld || second),
  ];
}

function alarmedCard(card, { overview, roster, baselines }) {
  const [{ swing }, band] = [card, bandAt(card.hz, overview)];
  const { amplitude_mhz: mhz, amplitude_mw: mw, damping_pct: pct, damping_range_pct: range } = swing;
  const bound = swing.confirmed ? "at least" : "as reported"; // the loudest area may swing much more than can be confirmed
  const isReactive = /Mvar|voltage/.test(swing.size);
  const sizes = isReactive ? [[`Size, ${bound}`, size(swing)]] : [mw != null && [`Power, ${bound}`, megawatts(mw)], mhz != null && [`Size, ${bound}`, millihertz(mhz)]];
  const damping = [pct != null && ["Damping", percent(pct)], range && [pct == null ? "Damping, not certified" : "Range", `${interval(range)}%`]];
  const source = roster.sourceName(swing);
  const place = source ? `From ${source}` : swing.areas.length > 0 && `Largest in ${roster.name(swing.areas[0])}`;
  const tense = swing.current ? "live" : `figures ${age(overview.time - swing.end)} old`;
  return [
    heading(card.name, [band.name, card.hz > 0 && hertz(card.hz, 2)].filter(Boolean).join(", ")),
    pct == null ? figures(...sizes, ...damping) : figures(...damping, ...sizes),
    range && gauge(range, usualOf(card, baselines), band),
    el("p", { class: "place" }, el("span", {}, place), el("span", { class: "foot" }, swing.series === "ambient" ? `Ambient, ${tense}` : capital(tense))),
  ];
}

function foldedLine({ foldedModes, foldedSwings }, { overview }) {
  const words = [
    ...foldedSwings.map((swing) => `${swing.title} at ${hertz(swing.frequency_hz, 2)}, ${size(swing)}`),
    ...foldedModes.map(({ name, readings: [reading] }) => `${name}, ${dampingOf(reading)}, ${when(reading, overview)}`),
  ];
  const more = words.length > MOST_FOLDED && `and ${words.length - MOST_FOLDED} more`;
  const also = words.length > 0 && `Also, with no alarm: ${[...words.slice(0, MOST_FOLDED), more].filter(Boolean).join(" · ")}`;
  return [el("span", {}, also), el("a", { href: href("history", overview.window?.window.end) }, "The whole record")];
}

export function showCards(cards, chosen, page) {
  const shown = cards.shown.map((card) => {
    const isOld = !(card.level ? card.swing.current : isLatest(card.readings[0], page.overview));
    const beside = cards.shown[0].level && cards.shown[0].key;
    const attributes = { key: card.key, href: hrefWith({ card: card.key, beside }), "aria-current": card === chosen };
    return el("a", { ...attributes, class: classes("card", card.level && `alarmed ${card.level}`, card.swing?.confirmed === false && "unconfirmed", isOld && "old") }, (card.level ? alarmedCard : calmCard)(card, page));
  });
  const none = el("p", { class: "card placeholder" }, "No damping has been measured in the last hour. That takes a ringdown, or 5 minutes of calm.");
  patch(byId("cards"), shown, !cards.shown.some((card) => card.readings.length) && cards.shown.length < 2 && none);
  patch(byId("folded"), foldedLine(cards, page));
}
