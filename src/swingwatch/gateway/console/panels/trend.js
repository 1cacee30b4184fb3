// Each mode's damping, frequency or amplitude over time.
import { byId } from "../dom.js";
import { chosenIn } from "../route.js";
import { colourOf, stateOf } from "../words.js";
import { showChart, themed } from "./chart.js";

const AMBIENT_JOINED_S = 20; // its records come every 8 s
const LABELS = { damping_pct: "%", frequency_hz: "Hz", amplitude_mhz: "mHz" };

// A reading is joined to the one before only if that is in the record just before. So a refusal,
// a withheld mode and a spell without records each leave a gap.
export function marksOf(rows, quantity) {
  const marks = [];
  let before = [];
  for (const { series, end, modes, notices, isLate } of rows) {
    const shown = modes.filter((mode) => mode.id != null && (quantity !== "damping_pct" || mode.kind === "natural"));
    const own = shown.map((mode) => ({
      id: mode.id,
      series,
      end,
      value: mode[quantity],
      colour: isLate ? themed("untrusted") : colourOf(mode.id),
      interval: quantity === "damping_pct" && mode.damping_interval_pct,
      from: series === "ambient" && before.find((mark) => mark.id === mode.id && end - mark.end <= AMBIENT_JOINED_S),
    }));
    if (series === "ambient") before = own;
    const swings = notices.filter((notice) => quantity in notice);
    marks.push(...own, ...swings.map((notice) => ({ series, end, value: notice[quantity], colour: themed("alert") })));
  }
  return marks;
}

function painter({ overview }, rows, marks, quantity, spanS) {
  return (context, x, y) => {
    const stroke = (colour, width, [time0, value0], [time1, value1]) => {
      Object.assign(context, { strokeStyle: colour, lineWidth: width * devicePixelRatio, lineCap: "round" });
      context.beginPath();
      context.moveTo(x(time0), y(value0));
      context.lineTo(x(time1), y(value1) + 0.01);
      context.stroke();
    };
    context.fillStyle = `${themed("untrusted")}22`;
    for (const { end } of rows.filter((row) => row.series === "window" && stateOf(row.reason) === "untrusted")) {
      context.fillRect(x(end - 2), 0, x(end) - x(end - 2), context.canvas.height);
    }
    for (const level of quantity === "damping_pct" ? ["alert", "emergency"] : []) {
      const pct = overview[`${level}_below_pct`];
      context.setLineDash([5, 5]);
      stroke(`${themed(level)}99`, 1, [spanS[0], pct], [spanS[1], pct]);
      context.setLineDash([]);
    }
    for (const { series, end, value, colour, interval, from } of marks) {
      if (interval) stroke(`${colour}44`, 2, [end, interval[0]], [end, interval[1]]);
      stroke(colour, series === "ambient" ? 2 : 5, from ? [from.end, from.value] : [end, value], [end, value]);
    }
  };
}

export function showTrend(page) {
  const { overview, options } = page;
  const hasOnlyNotices = !overview.modes.length && page.rows.some((row) => row.notices.length);
  const quantity = chosenIn(byId("trend-quantity"), options, hasOnlyNotices ? "amplitude_mhz" : "damping_pct");
  const spanS = [overview.time - Number(chosenIn(byId("trend-span"), options)), overview.time];
  const rows = page.rows.filter((row) => row.end >= spanS[0]);
  const marks = marksOf(rows, quantity);
  const [least, most] = [Math.min, Math.max].map((pick) => marks.reduce((known, mark) => pick(known, mark.value), 0));
  const range = quantity === "damping_pct" ? [least && least - 1, Math.max(overview.alert_below_pct + 3, most + 1.5)] : [0, 1.15 * (most || 1)];
  showChart(byId("trend"), { label: LABELS[quantity], spanS, range, paint: painter(page, rows, marks, quantity, spanS) });
}
