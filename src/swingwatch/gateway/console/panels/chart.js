// A chart over time, or over the unit that `across` names, on uPlot.
import { clockTime, dateTime } from "../words.js";

const rootStyle = () => getComputedStyle(document.documentElement);
export const themed = (name) => rootStyle().getPropertyValue(`--${name}`);
const remPx = () => parseFloat(rootStyle().fontSize);
const DAY_S = 86_400;
const TIME_STEPS_S = [5, 10, 15, 30, 60, 120, 300, 600, 1200, 1800, 3600, 7200, 10_800, 21_600, ...[1, 2, 5, 10].map((days) => days * DAY_S)];
const charts = new WeakMap();

const sizeOf = (host) => ({ width: host.clientWidth, height: host.clientHeight });
const resizes = new ResizeObserver((entries) => entries.forEach(({ target }) => target.clientWidth && showChart(target, charts.get(target).look)));

function timeLabel(timeS, stepS) {
  if (stepS < 60) return clockTime(timeS);
  return timeS % DAY_S ? clockTime(timeS).slice(0, 5) : dateTime(timeS).slice(5, 10);
}

// Draws in the chart's own units. A point is [time, value], and a width is in rem.
function penFor(plot) {
  const { ctx, bbox } = plot;
  const rem = remPx() * devicePixelRatio;
  const place = ([timeS, value]) => [plot.valToPos(timeS, "x", true), plot.valToPos(value, "y", true)];
  const rectangle = (corner, opposite) => [...place(corner), ...place(opposite).map((end, axis) => end - place(corner)[axis])];
  return {
    line(colour, width, from, to = from, isDashed = false) {
      Object.assign(ctx, { strokeStyle: colour, lineWidth: width * rem, lineCap: "round" });
      ctx.setLineDash(isDashed ? [rem / 3, rem / 3] : []);
      ctx.beginPath();
      ctx.moveTo(...place(from));
      ctx.lineTo(place(to)[0], place(to)[1] + 0.01); // a line of no length is not drawn
      ctx.stroke();
    },
    band(colour, lower, upper) {
      ctx.fillStyle = colour;
      ctx.beginPath();
      for (const point of [...lower, ...upper.toReversed()]) ctx.lineTo(...place(point));
      ctx.fill();
    },
    box(colour, corner, opposite) {
      ctx.fillStyle = colour;
      ctx.fillRect(...rectangle(corner, opposite));
    },
    image: (image, corner, opposite) => ctx.drawImage(image, ...rectangle(corner, opposite)),
    limit(name, value) {
      this.line(themed("faint"), 0.07, [plot.scales.x.min, value], [plot.scales.x.max, value], true);
      Object.assign(ctx, { fillStyle: themed("dim"), font: `${0.75 * rem}px ${rootStyle().fontFamily}`, textAlign: "left", textBaseline: "top" });
      ctx.fillText(name, bbox.left + rem / 3, place([0, value])[1] + rem / 6);
    },
  };
}

function optionsFor(host, colours, label) {
  const rem = remPx();
  const look = () => charts.get(host).look;
  const axis = { stroke: themed("dim"), grid: { stroke: themed("line"), width: 1 }, ticks: { show: false }, font: `${Math.round(0.78 * rem)}px ${rootStyle().fontFamily}` };
  const painted = (plot) => {
    const { ctx, bbox } = plot;
    ctx.save();
    ctx.beginPath();
    ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
    ctx.clip();
    look().paint?.(penFor(plot));
    ctx.restore();
  };
  const hasTimes = !host.classList.contains("upper");
  const times = (_plot, ticks, _axis, _space, stepS) => ticks.map((tick) => (hasTimes ? timeLabel(tick, stepS) : ""));
  const { across } = look();
  const ticks = across ? { values: (_, values) => values.map((value) => `${value} ${across}`) } : { incrs: TIME_STEPS_S, values: times };
  return {
    ...sizeOf(host),
    padding: [0.5, 1.8, hasTimes ? 0 : 0.5, 0].map((rems) => rems * rem),
    legend: { show: false },
    cursor: { show: false },
    scales: { x: { time: false, range: () => look().spanS }, y: { range: () => look().range } },
    axes: [
      { ...axis, size: hasTimes ? 1.6 * rem : 0, space: 5.5 * rem, ...ticks },
      { ...axis, size: 3.4 * rem, space: 1.4 * rem, label, labelSize: rem, labelFont: axis.font, values: (_, ticks) => ticks.map((tick) => String(+tick.toFixed(4))) },
    ],
    series: [{}, ...colours.map((stroke) => ({ stroke, width: rem / 12, points: { show: false } }))],
    hooks: { draw: [painted] },
  };
}

// `lines` are { colour, values }, null at a gap. `paint(pen)` may draw anything more.
export function showChart(host, look) {
  const { label, spanS, timesS = spanS, lines = [] } = look;
  const drawn = lines.length ? lines : [{ colour: "#0000", values: timesS.map(() => null) }];
  const colours = drawn.map((line) => line.colour);
  const data = [timesS, ...drawn.map((line) => line.values)];
  const key = JSON.stringify([sizeOf(host), remPx(), colours, label]);
  const before = charts.get(host);
  const chart = { key, look, plot: before?.plot };
  charts.set(host, chart);
  if (!before) resizes.observe(host);
  if (before?.key === key) return chart.plot.setData(data);
  chart.plot?.destroy();
  chart.plot = new uPlot(optionsFor(host, colours, label), data, host);
}

// For a chart of damping.
export function paintLimits(pen, band) {
  for (const level of ["alert", "emergency"]) pen.limit(level, band[`${level}_below_pct`]);
}
