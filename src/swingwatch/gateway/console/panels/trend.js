// Each mode's damping, frequency or amplitude over the last hour. The chosen one stands out.
import { byId, setText } from "../dom.js";
import { chosenIn } from "../route.js";
import { UNITS, bandAt } from "../words.js";
import { paintLimits, showChart, themed } from "./chart.js";

const AMBIENT_JOINED_S = 20; // its records come every 8 s

// A reading is joined to the one before only if that is in the record just before. So a refusal,
// a withheld mode and a spell without records each leave a gap.
export function marksOf(rows, quantity) {
  const marks = [];
  let before = [];
  for (const { series, end, modes, notices } of rows) {
    const shown = modes.filter((mode) => mode.id != null && (quantity !== "damping_pct" || mode.kind === "natural"));
    const own = shown.map((mode) => ({
      id: mode.id,
      series,
      end,
      value: mode[quantity],
      interval: quantity === "damping_pct" && mode.damping_interval_pct,
      from: series === "ambient" && before.find((mark) => mark.id === mode.id && end - mark.end <= AMBIENT_JOINED_S),
    }));
    if (series === "ambient") before = own;
    const swings = notices.filter((notice) => quantity in notice);
    marks.push(...own, ...swings.map((notice) => ({ series, end, value: (quantity === "amplitude_mhz" && notice.confirmed_mhz) || notice[quantity] })));
  }
  return marks;
}

// The lower and upper edges of the interval, for each run of one mode's joined readings.
export function bandsOf(marks) {
  const runs = [];
  for (const mark of marks.filter(({ series, interval }) => series === "ambient" && interval)) {
    if (!mark.from || runs.at(-1)?.at(-1) !== mark.from) runs.push([]);
    runs.at(-1).push(mark);
  }
  return runs.map((run) => [0, 1].map((edge) => run.map(({ end, interval }) => [end, interval[edge]])));
}

function paintMarks(pen, marks, chosenId) {
  const isChosen = (mark) => mark.id != null && mark.id === chosenId;
  const shade = `${themed("text")}30`;
  for (const [low, high] of bandsOf(marks.filter(isChosen))) pen.band(shade, low, high);
  for (const mark of marks.toSorted((a, b) => isChosen(a) - isChosen(b))) {
    const { series, end, value, interval, from } = mark;
    if (interval && isChosen(mark) && !from) pen.line(shade, 0.14, [end, interval[0]], [end, interval[1]]);
    const colour = themed(isChosen(mark) || mark.id == null ? "text" : "faint");
    pen.line(colour, series === "ambient" ? 0.14 : 0.3, from ? [from.end, from.value] : [end, value], [end, value]);
  }
}

export function showTrend(card, page) {
  const { overview, options } = page;
  const hasNoDamping = card?.level && card.swing.damping_pct == null;
  const quantity = chosenIn(byId("trend-quantity"), options, hasNoDamping ? "amplitude_mhz" : "damping_pct");
  const spanS = [overview.time - Number(chosenIn(byId("trend-span"), options)), overview.time];
  const all = marksOf(page.rows.filter((row) => row.end >= spanS[0]), quantity);
  // A swing's size is that of its notices, as on its card. The modes' own would only crowd them.
  const notices = all.filter((mark) => mark.id == null);
  const isOfSwings = card?.level && quantity === "amplitude_mhz" && notices.length > 0;
  const marks = isOfSwings ? notices : all;
  const [least, most] = [Math.min, Math.max].map((pick) => marks.reduce((known, mark) => pick(known, mark.value), 0));
  const isDamping = quantity === "damping_pct";
  const range = isDamping ? [least && least - 1, Math.max(2 * overview.alert_below_pct, most + 1.5)] : [0, 1.15 * (most || 1)];
  const paint = (pen) => {
    if (isDamping) paintLimits(pen, bandAt(card?.hz, overview));
    for (const [end, low, high] of (isDamping && page.ranges) || []) pen.line(`${themed("accent")}60`, 0.14, [end, low], [end, high]);
    paintMarks(pen, marks, card?.mode?.id);
  };
  setText("trend-legend", isOfSwings ? "Swings that do not die away." : `${card?.mode ? `White: ${card.name}. ` : ""}Dots: ringdowns. Lines: ambient, ${page.ranges ? "with bars for the range of a withheld mode that may be poorly damped" : "with a band for its range"}.`);
  showChart(byId("trend"), { label: UNITS[quantity], spanS, range, paint });
}
