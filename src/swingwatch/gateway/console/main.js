// Polls the gateway, and hands what it says to the frame and to the view that is open.
import { QUICK_MS, askForToken, attempt, clearFailure, finishSignIn, get, signIn, signOut } from "./api.js";
import { byId, el, patch, setText } from "./dom.js";
import { checkLiveness, markLive } from "./liveness.js";
import { showAlarmBanner } from "./panels/alarm-banner.js";
import { showStatus, showStrip } from "./panels/status.js";
import { Remote, arrivals } from "./remote.js";
import { Roster } from "./roster.js";
import { bindControls, clearFaults, currentRoute } from "./route.js";
import { showAlarmsView } from "./views/alarms.js";
import { showAreasView } from "./views/areas.js";
import { showBaselinesView } from "./views/baselines.js";
import { showClusterView } from "./views/cluster.js";
import { showEventsView } from "./views/events.js";
import { showHistoryView } from "./views/history.js";
import { showLimitsView } from "./views/limits.js";
import { showOverview } from "./views/overview.js";
import { showShiftView } from "./views/shift.js";
import { showStudyAreas, showStudyFrame, showStudyView } from "./views/study.js";
import { showWaveformsView } from "./views/waveforms.js";
import { LEVELS, clockTime } from "./words.js";

const VIEWS = {
  overview: showOverview,
  events: showEventsView,
  baselines: showBaselinesView,
  waveforms: showWaveformsView,
  areas: showAreasView,
  history: showHistoryView,
  alarms: showAlarmsView,
  shift: showShiftView,
  limits: showLimitsView,
  cluster: showClusterView,
};
const STUDY_VIEWS = { ...VIEWS, overview: showStudyView, areas: showStudyAreas, shift: null, limits: null, cluster: null };
const POLL_MS = 500;
const TREND_S = 3600;
const REVISED_WITHIN_S = 120;
const FULL_TREND_EVERY_S = 60;

let overview = null;
let roster = new Roster([]);
let openedAt = null; // cluster time at the last navigation, which views of the past stay at
let revealed = "";

async function loadTrend(path, previous) {
  const { time } = overview;
  const isFull = !previous || Math.abs(time - previous.fullAt) > FULL_TREND_EVERY_S;
  const fresh = await get(`${path}?seconds=${isFull ? TREND_S : REVISED_WITHIN_S}`);
  const late = new Set(fresh.late);
  const levelAt = (end) => LEVELS.find((level) => fresh.alarmed.some(([from, to, its]) => its === level && from <= end && end <= to));
  const marked = fresh.rows.map((row) => ({ ...row, level: levelAt(row.end), isLate: row.series === "window" && late.has(row.end) }));
  const keyed = [...(isFull ? [] : previous.rows), ...marked].map((row) => [`${row.series} ${row.end}`, row]);
  // While the gateway has no current record, whatever fills the gap may be old.
  const fullAt = !overview.window ? 0 : isFull ? time : previous.fullAt;
  return { fullAt, rows: [...new Map(keyed).values()].sort((a, b) => a.end - b.end) };
}

const trend = new Remote(loadTrend);
const areas = new Remote();

function draw() {
  const route = currentRoute();
  const views = overview?.study ? STUDY_VIEWS : VIEWS;
  const view = Object.hasOwn(views, route.view) && views[route.view] ? route.view : "overview";
  for (const each of document.querySelectorAll(".view")) each.hidden = each.id !== `view-${view}`;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#${view}` ? "page" : null;
  if (!overview) return;
  // Changes with each window, so that requests follow the records and never crowd ahead of them.
  const version = `${overview.window?.sequence ?? Math.floor(overview.time / 2)} ${overview.ambient?.sequence}`;
  const listed = areas.at("v1/areas", version).value?.areas;
  if (listed && listed !== roster.areas) roster = new Roster(listed);
  openedAt ??= Math.floor(overview.time);
  const rows = overview.study ? [] : trend.at("v1/trend", version).value?.rows ?? [];
  const page = { ...route, view, overview, roster, rows, version, openedAt };
  (overview.study ? showStudyFrame : showFrame)(page);
  views[view](page);
  revealDetail(page);
}

function showFrame(page) {
  showAlarmBanner(page);
  showStatus(page);
  showStrip(page);
  byId("limits-link").hidden = !overview.has_limits;
  setText("gateway", overview.gateway);
  setText("clock", clockTime(overview.time)); // the gateway's, so it stops when the answers do
  setText("problem-count", overview.problems.length || "");
  const onclick = overview.holder ? signOut : () => attempt("sign in", signIn);
  const name = overview.holder?.name;
  patch(byId("session"), name && el("span", { title: name }, name), el("button", { onclick }, overview.holder ? "Sign out" : "Sign in"));
}

// Once for each subject. On a narrow screen the detail comes before its list.
function revealDetail({ view, subject }) {
  const detail = document.querySelector(`#view-${view} .detail`);
  if (detail) detail.classList.toggle("vacant", !subject);
  if (detail && subject && revealed !== `${view}/${subject}`) {
    const { top } = detail.getBoundingClientRect();
    if (top < byId("top").offsetHeight || top > innerHeight / 2) detail.scrollIntoView();
  }
  revealed = `${view}/${subject}`;
}

function navigate() {
  clearFailure();
  if (!revealed.startsWith(`${currentRoute().view}/`)) openedAt = null;
  draw();
}

// It never changes, so it is not polled. Drawing again lets a request that failed be repeated.
function beginStudy() {
  clearInterval(livenessTimer);
  document.removeEventListener("visibilitychange", checkLiveness);
  byId("baseline-days").prepend(el("option", { value: "0" }, "The whole study"));
  setInterval(draw, 4 * POLL_MS);
  draw();
}

async function poll() {
  const askedMs = Date.now();
  try {
    overview = await get("v1/overview", QUICK_MS);
    if (overview.study) return beginStudy();
    draw();
    markLive(askedMs, overview); // only a page that has just been drawn from a fresh answer
  } catch (error) {
    if (error.status === 401) await askForToken("This gateway needs a token.");
    else console.warn(error);
  }
  setTimeout(poll, POLL_MS);
}

bindControls(navigate);
addEventListener("popstate", () => {
  if (document.activeElement.matches("input")) document.activeElement.blur(); // so that Back resets it
  clearFaults();
  navigate();
});
// What is scrolled into view must come below the header and the alarms, which stay at the top.
new ResizeObserver(([{ target }]) => document.documentElement.style.setProperty("--top", `${target.offsetHeight}px`)).observe(byId("top"));
arrivals.addEventListener("arrival", draw);
document.addEventListener("visibilitychange", checkLiveness);
const livenessTimer = setInterval(checkLiveness, POLL_MS / 2);
draw();
finishSignIn().then(poll);
