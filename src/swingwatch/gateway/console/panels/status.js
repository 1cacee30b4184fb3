// The banner that says whether the monitor can be believed, and the strip of recent windows.
import { byId, el, patchWhenChanged, setText } from "../dom.js";
import { capital, clockTime, counted, hertz, plain, stateOf } from "../words.js";

const STRIP_WINDOWS = 150;
const STEP_S = 2;
const NO_ESTIMATE = "No trustworthy estimate";
const HEADLINES = {
  quiet: "Quiet: nothing to measure",
  disturbance_in_progress: "Disturbance under way",
  too_uncertain: "Swings too weak to measure",
  unmeasured_swing: "A swing, with no damping figure",
};

function whyNoRecord({ overdue, late_age_s: lateS }) {
  if (overdue) return `The window ending ${clockTime(overdue.window.end)} is overdue. No record of it has reached this gateway.`;
  return lateS ? `The newest estimate came ${lateS.toFixed(1)} s after its window, so it is history.` : "The gateway is catching up.";
}

function describeGrid(record, refusals) {
  const state = stateOf(record.reason);
  const withheld = record.withheld.length ? `, ${counted(record.withheld.length, "mode")} withheld` : "";
  const areas = record.contributing + record.excluded + record.silent;
  const danger = record.notices.find((notice) => notice.confirmed && notice.danger);
  const window = `in the 20 s to ${clockTime(record.window.end)}`;
  if (danger && state === "settling") {
    const headline = danger.kind === "split" ? "The grid has split" : `${capital(plain(danger.kind))} oscillation at ${hertz(danger.frequency_hz, 2)}`;
    return ["swinging", headline, `Reported by ${danger.witnesses} of ${areas} areas ${window}. No damping is certified.`];
  }
  if (state === "estimate") {
    return [state, `${counted(record.modes, "mode")} measured${withheld}`, `From ${record.contributing} of ${areas} areas, ${window}.`];
  }
  return [state, (HEADLINES[record.reason] ?? NO_ESTIMATE) + withheld, refusals[record.reason] ?? plain(record.reason)];
}

function describe(overview) {
  const record = overview.window;
  if (overview.overdue || !record) return ["untrusted", NO_ESTIMATE, whyNoRecord(overview)];
  const [state, headline, explanation] = describeGrid(record, overview.refusals);
  if (!record.partly_unseen || record.blind) return [state, headline, explanation];
  const areas = record.contributing + record.excluded + record.silent;
  const unseen = `${Math.round((100 * record.silent) / areas)}% of the grid is unseen`;
  return ["untrusted", unseen, `${record.silent} of ${areas} areas are silent. The rest show “${headline}”.`];
}

export function showStatus({ overview }) {
  const [state, headline, explanation] = describe(overview);
  byId("status").className = state;
  setText("headline", headline);
  setText("explanation", explanation);
}

function tickOf(row) {
  if (row.isLate) return ["untrusted", "came late"];
  const state = stateOf(row.reason);
  if (state === "untrusted") return [state, plain(row.reason)];
  if (row.partly_unseen) return ["untrusted", `${row.silent} areas silent`];
  const danger = row.notices[0];
  return danger ? ["swinging", plain(danger.kind)] : [state, plain(row.reason ?? "estimate")];
}

export function showStrip({ overview, rows }) {
  const overdueEnd = overview.overdue?.window.end ?? 0;
  patchWhenChanged(byId("strip"), [rows, overdueEnd], () => {
    const recorded = new Map(rows.filter((row) => row.series === "window").map((row) => [row.end, row]));
    const newestRecorded = Math.max(0, ...recorded.keys());
    return Array.from({ length: STRIP_WINDOWS }, (_, index) => {
      const end = Math.max(newestRecorded, overdueEnd) - STEP_S * (STRIP_WINDOWS - 1 - index);
      if (!recorded.has(end)) return el("i", { class: end > newestRecorded ? "untrusted" : "" });
      const [state, words] = tickOf(recorded.get(end));
      return el("i", { class: state, title: `${clockTime(end)} ${words}` });
    });
  });
}
