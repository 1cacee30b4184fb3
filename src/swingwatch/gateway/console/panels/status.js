// The headline, what the monitor can see, and the strip of recent windows.
import { byId, classes, el, patch, patchWhenChanged, setText } from "../dom.js";
import { href } from "../route.js";
import { capital, clockTime, counted, hertz, plain } from "../words.js";

const STRIP_WINDOWS = 150;
const STEP_S = 2;
const BANDS_NAMED = 2;

function whyNoRecord({ overdue, late_age_s: lateS }) {
  if (overdue?.problem) return overdue.problem;
  if (overdue) return `The window ending ${clockTime(overdue.window.end)} is overdue. No record of it has reached this gateway.`;
  return lateS ? `The newest estimate came ${lateS.toFixed(1)} s after its window, so it is history.` : "The gateway is catching up.";
}

// Whether the monitor is in doubt, and what it sees.
function sightOf(overview) {
  const record = overview.window;
  if (overview.overdue || !record) return [true, `No trustworthy estimate. ${whyNoRecord(overview)}`];
  if (record.blind) return [true, `No trustworthy estimate. ${overview.refusals[record.reason] ?? plain(record.reason)}`];
  const areas = record.contributing + record.excluded + record.silent;
  const lacks = [
    record.silent > 0 && `${record.silent} silent`,
    record.excluded > 0 && `${record.excluded} excluded`,
    record.unwatched_sensors > 0 && `${counted(record.unwatched_sensors, "sensor")} not watched in this window`,
  ].filter(Boolean);
  const seen = record.reason ? capital(overview.grid_reasons[record.reason]) : `${counted(record.modes, "mode")} measured`;
  const used = lacks.length ? el("a", { href: href("areas") }, `${record.contributing} of ${areas} areas, ${lacks.join(", ")}`) : `All ${areas} areas report`;
  return [record.partly_unseen, [`${seen}. `, used, ".", record.reason === "quiet" && watchedWords(record.watched)]];
}

// A quiet grid is a claim about what was watched, and about nothing else.
function watchedWords(watched) {
  if (!watched) return "";
  const least = [[watched.least_mhz, " mHz"], [watched.least_mw, " MW"], [watched.least_voltage_pct, "% of voltage"]];
  const sizes = least.filter(([value]) => value != null).map(([value, unit]) => Number(value.toPrecision(2)) + unit);
  const less = watched.except_areas.length ? `, and less in ${counted(watched.except_areas.length, "area")}` : "";
  return ` Watched: ${watched.from_hz} to ${Number(watched.up_to_hz.toPrecision(3))} Hz, down to ${sizes.join(", ")}${less}.`;
}

function shelvedLink({ shelved, shelved_bands: bands }) {
  const named = bands.length > BANDS_NAMED ? [counted(bands.length, "band")] : bands.map((band) => `${hertz(band.from_hz, 2)} to ${hertz(band.to_hz, 2)}`);
  const all = [...named, shelved.length > 0 && counted(shelved.length, "area")].filter(Boolean);
  return all.length > 0 && [" ", el("a", { key: "shelved", href: href("alarms") }, `Shelved: ${all.join(", ")}`), "."];
}

function trustedWords({ trusted_sources: hosts }) {
  return hosts?.length > 0 && ` The defence against false data does not cover ${hosts.join(", ")}.`;
}

export function showStatus({ overview, view }) {
  const [isInDoubt, sight] = sightOf(overview);
  const [gravest] = overview.swings;
  byId("status").className = `${overview.state} ${view === "overview" ? "large" : ""}`;
  setText("headline", overview.headline);
  setText("reason", gravest?.level ? (gravest.source_reason ?? "") : "");
  byId("sight").classList.toggle("blind", isInDoubt);
  patch(byId("sight"), sight, shelvedLink(overview), trustedWords(overview));
}

function tickOf(row, { grid_reasons: gridReasons }) {
  if (row.isLate) return ["unseen", "came late"];
  if (row.partly_unseen) return ["unseen", `${row.silent} areas silent`];
  const state = row.reason == null ? "measured" : row.reason === "quiet" ? "quiet" : row.reason in gridReasons ? "unmeasured" : "unseen";
  return [state, plain(row.reason ?? "measured")];
}

export function showStrip({ overview, rows }) {
  const overdueEnd = overview.overdue?.window.end ?? 0;
  patchWhenChanged(byId("strip"), [rows, overdueEnd], () => {
    const recorded = new Map(rows.filter((row) => row.series === "window").map((row) => [row.end, row]));
    const newestRecorded = Math.max(0, ...recorded.keys());
    return Array.from({ length: STRIP_WINDOWS }, (_, index) => {
      const end = Math.max(newestRecorded, overdueEnd) - STEP_S * (STRIP_WINDOWS - 1 - index);
      if (!recorded.has(end)) return el("i", { class: end > newestRecorded ? "unseen" : "" });
      const { level } = recorded.get(end);
      const [state, words] = tickOf(recorded.get(end), overview);
      return el("i", { class: classes(state, level && `alarmed ${level}`), title: `${clockTime(end)} ${words}${level ? `, ${level}` : ""}` });
    });
  });
}
