// A chart over time, on uPlot.
import { clockTime } from "../words.js";

export const themed = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
const TIME_STEPS_S = [5, 10, 15, 30, 60, 120, 300, 600, 1200, 1800];
const charts = new WeakMap();

function build(host, size, colours, label) {
  const chart = { look: null };
  const axis = { stroke: themed("dim"), grid: { stroke: themed("line"), width: 1 }, ticks: { show: false }, font: "11px sans-serif" };
  const painted = (plot) => {
    const { ctx, bbox } = plot;
    ctx.save();
    ctx.beginPath();
    ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
    ctx.clip();
    chart.look.paint?.(ctx, (timeS) => plot.valToPos(timeS, "x", true), (value) => plot.valToPos(value, "y", true));
    ctx.restore();
  };
  const hasTimes = !host.classList.contains("upper");
  const options = {
    ...size,
    padding: [6, 26, hasTimes ? 0 : 6, 0],
    legend: { show: false },
    cursor: { show: false },
    scales: { x: { time: false, range: () => chart.look.spanS }, y: { range: () => chart.look.range } },
    axes: [
      { ...axis, size: hasTimes ? 24 : 0, space: 90, incrs: TIME_STEPS_S, values: (_, ticks) => ticks.map((tick) => (hasTimes ? clockTime(tick) : "")) },
      { ...axis, size: 52, space: 18, label, labelSize: 14, labelFont: axis.font, values: (_, ticks) => ticks.map((tick) => String(+tick.toFixed(4))) },
    ],
    series: [{}, ...colours.map((stroke) => ({ stroke, width: 1.25, points: { show: false } }))],
    hooks: { draw: [painted] },
  };
  return Object.assign(chart, { create: (data) => new uPlot(options, data, host) });
}

// `lines` are { colour, values }, null at a gap. `paint(context, x, y)` may draw anything more.
export function showChart(host, { label, spanS, range, timesS = spanS, lines = [], paint }) {
  const size = { width: host.clientWidth, height: host.clientHeight };
  const drawn = lines.length ? lines : [{ colour: "#0000", values: timesS.map(() => null) }];
  const colours = drawn.map((line) => line.colour);
  const key = JSON.stringify([size, colours, label]);
  if (charts.get(host)?.key !== key) {
    charts.get(host)?.plot.destroy();
    charts.set(host, Object.assign(build(host, size, colours, label), { key }));
  }
  const chart = charts.get(host);
  const data = [timesS, ...drawn.map((line) => line.values)];
  chart.look = { spanS, range, paint };
  if (chart.plot) chart.plot.setData(data);
  else chart.plot = chart.create(data);
}
