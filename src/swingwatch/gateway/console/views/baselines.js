// Each mode over a day, a week, 30 days or a year, against its usual band.
import { attempt, download, get } from "../api.js";
import { byId, empty, hasChanged, patch, setText } from "../dom.js";
import { showAssociations } from "../panels/associations.js";
import { paintLimits, showChart, themed } from "../panels/chart.js";
import { showUntil } from "../panels/spans.js";
import { Remote } from "../remote.js";
import { chosenIn, wholeNumber } from "../route.js";
import { UNITS, age, bandAt, dateTime, fixed, hertz } from "../words.js";
import { COLOURS, modePanel, showFlows } from "./flows.js";

const READ_EVERY_S = 10;
const PERIOD_S = 600;
const DIGITS = { damping_pct: 1, frequency_hz: 3, amplitude_mhz: 2 };
const baselines = new Remote(async (path) => {
  const read = await get(path);
  return { ...read, isPartial: read.lacking.length > 0 && !path.includes("until") }; // a study's gaps never fill
});

// `endS` is null in a study, where nothing has an age.
function summary(history, quantity, endS) {
  const { latest: value, usual } = history[quantity];
  const figure = (each) => fixed(each, DIGITS[quantity]);
  const unit = quantity === "damping_pct" ? "%" : ` ${UNITS[quantity]}`;
  const latest = history.starts.length ? `latest ${figure(value)}${unit}` : "none in this span";
  const band = usual ? `usually ${usual.map(figure).join(" to ")}${unit}` : "too few readings for a usual band";
  if (endS == null) return `: ${band}`;
  const ageS = endS - history.latest_start;
  const when = history.starts.length ? ` (latest: ${hertz(history.frequency_hz.latest, 2)}, ${ageS < 2 * PERIOD_S ? `in the last ${age(Math.max(ageS, PERIOD_S))}` : `over ${age(ageS - PERIOD_S)} ago`})` : "";
  return `: ${latest}, ${band}${when}`;
}

function showCourses(host, mode, quantity, { start, end, step_s: stepS }, band) {
  const histories = Object.entries(mode.series);
  const isDamping = quantity === "damping_pct";
  const ranges = (isDamping && mode.ranges) || []; // only a study has them
  const values = [...histories.flatMap(([, { [quantity]: course }]) => [...course.least, ...course.most, ...(course.usual ?? [])]), ...ranges.map(([, low]) => low)];
  const floor = { damping_pct: [0, band.alert_below_pct], amplitude_mhz: [0], frequency_hz: [mode.from_hz, mode.to_hz] }[quantity];
  const [least, most] = [Math.min, Math.max].map((pick) => pick(...values, ...floor));
  const margin = 0.1 * (most - least) || 0.01;
  const paint = (pen) => {
    for (const [at, low, high] of ranges) pen.box(`${themed("accent")}70`, [at + stepS / 8, low], [at + (7 * stepS) / 8, high]);
    for (const [series, { starts, [quantity]: course }] of histories) {
      const colour = themed(COLOURS[series]);
      const point = (at) => [Math.min(starts[at] + stepS / 2, end - (end - start) / 400), course.median[at]];
      if (course.usual) pen.box(`${colour}1c`, [start, course.usual[0]], [end, course.usual[1]]);
      starts.forEach((stepStart, at) => {
        const isJoined = series === "ambient" && starts[at - 1] === stepStart - stepS;
        pen.line(`${colour}50`, 0.1, [point(at)[0], course.least[at]], [point(at)[0], course.most[at]]);
        pen.line(colour, isJoined ? 0.12 : 0.28, point(isJoined ? at - 1 : at), point(at));
      });
    }
    if (isDamping) paintLimits(pen, band);
  };
  showChart(host, { label: UNITS[quantity], spanS: [start, end], range: [least && least - margin, most + margin], paint });
}

// Into the charts of a container, in the order of the modes.
export function showModeCharts(container, modes, quantity, span, overview) {
  container.querySelectorAll(".chart").forEach((host, at) => showCourses(host, modes[at], quantity, span, bandAt(modes[at].frequency_hz, overview)));
}

function lackOf({ lacking }, isStudy) {
  if (!lacking.length) return "";
  const lackingS = lacking.reduce((sum, [from, to]) => sum + to - from, 0);
  if (isStudy) return `${age(lackingS)} of this span was not watched. The overview says when.`;
  return `This gateway lacks the records of ${age(lackingS)} of the time before ${dateTime(lacking.at(-1)[1])}, so the usual bands may change.`;
}

export function showBaselinesView({ overview, options, roster }) {
  showFlows({ overview, options });
  const [days, quantity] = ["days", "quantity"].map((name) => chosenIn(byId(`baseline-${name}`), options));
  const untilS = overview.study && (wholeNumber(options.until) ?? overview.time);
  if (overview.study) showUntil("baseline", untilS, overview);
  showAssociations({ overview, roster }, untilS);
  const { value, error } = baselines.at(`v1/baselines?days=${days}${overview.study ? `&until=${untilS}` : ""}`, Math.floor(overview.time / (days > 30 ? PERIOD_S : READ_EVERY_S)));
  if (!hasChanged(byId("baselines"), [value, error, quantity])) return;
  setText("baseline-lack", value ? lackOf(value, overview.study) : "");
  const panels = ({ modes, end }) => (modes.length ? modes.map((mode) => modePanel(mode, (series) => summary(mode.series[series], quantity, overview.study ? null : Math.min(end, overview.time)))) : empty(overview.study ? "No mode was measured." : "No mode has been certified in the last 30 days."));
  patch(byId("baselines"), baselines.shown(panels));
  if (value) showModeCharts(byId("baselines"), value.modes, quantity, value, overview);
}

byId("day-report").onclick = (click) => {
  const day = byId("report-day").value;
  if (click.detail < 2) attempt("make the report", () => download(`v1/report${day && `?day=${day}`}`, `day-${day || (document.body.matches(".study") ? "last" : "yesterday")}.html`));
};

byId("baseline-export").onclick = (click) => {
  const days = byId("baseline-days").value;
  if (click.detail < 2) attempt("export the baselines", () => download(`v1/baselines.csv?days=${days}`, `baselines-${days}-days.csv`));
};
