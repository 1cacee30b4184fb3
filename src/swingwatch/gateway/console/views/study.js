// A study's first screen, in place of the overview: what happened when, and what was not watched.
import { byId, classes, el, empty, hasChanged, patch, patchWhenChanged, setText, table } from "../dom.js";
import { showUntil } from "../panels/spans.js";
import { showTrend } from "../panels/trend.js";
import { Remote } from "../remote.js";
import { href, hrefWith, wholeNumber } from "../route.js";
import { LEVELS, age, counted, dateTime, hertz, interval, modeName, percent, plain } from "../words.js";
import { showModeCharts } from "./baselines.js";

const TICKS = 4;
const MODES_SHOWN = 2;
const TREND_AHEAD_S = 1800;
const [whole, modes, trend] = [new Remote(), new Remote(), new Remote()];

// The frame says on every view that this is not the present.
export function showStudyFrame({ overview: { study } }) {
  document.body.className = "study";
  document.title = `Study ${study.name} · not live · swingwatch`;
  patch(byId("study-banner"), el("b", {}, "Study, not live"), `${study.name}: recordings from ${dateTime(study.start)} to ${dateTime(study.end)} UTC`);
  for (const id of ["wave-now", "history-now"]) setText(id, "Last");
}

const firstOf = (listed, count) => (listed.length < count ? `The gravest ${listed.length} of ${count}.` : "");
const lasted = (alarm) => (alarm.ended_at == null ? "to the end" : age(alarm.ended_at - alarm.raised_at));
const trendLink = (atS, study) => hrefWith({ until: Math.min(atS + TREND_AHEAD_S, study.end) });

// A confirmed event tells the most. Without one, a swing is best seen in its area's waveforms.
function linkOf(alarm, { events }) {
  const atS = alarm.seen_at ?? alarm.raised_at;
  if (events.some((event) => event.id === alarm.event)) return href("events", alarm.event);
  const area = alarm.source_areas[0] ?? alarm.areas[0];
  if (alarm.frequency_hz == null || area == null) return href("history", atS, { series: alarm.series });
  return href("waveforms", area, { until: atS + 30, ...(alarm.frequency_hz > 5 && { top: 25, span: 4, until: atS }) });
}

function timeline(read, study) {
  const share = (seconds) => `${(100 * seconds) / (study.end - study.start)}%`;
  const bar = (kind, fromS, toS, to, words) =>
    el("a", { class: kind, href: to, title: `${dateTime(fromS)} ${words}`, style: { left: share(fromS - study.start), width: share(Math.min(toS ?? Infinity, study.end) - fromS) } });
  const spans = read.alarms.flatMap((alarm) => alarm.levels.map(([fromS, level], at) => ({ alarm, level, fromS, toS: alarm.levels[at + 1]?.[0] ?? alarm.ended_at })));
  const gravestLast = spans.toSorted((a, b) => LEVELS.indexOf(b.level) - LEVELS.indexOf(a.level));
  const lanes = {
    Alarms: gravestLast.map(({ alarm, level, fromS, toS }) => bar(level, fromS, toS, linkOf(alarm, read), alarm.text)),
    Events: read.events.map((event) => bar("", event.start, event.end, href("events", event.id), `${plain(event.kind)}, ${hertz(event.frequency_hz, 2)}`)),
    "Not watched": read.gaps.map((gap) => bar(classes("blind", gap.areas.length && "partly"), gap.start, gap.end, href("history", "", { until: gap.start + 30 }), gap.why)),
  };
  const ticks = Array.from({ length: TICKS + 1 }, (_, at) => el("span", {}, dateTime(study.start + ((study.end - study.start) * at) / TICKS).slice(5, 16)));
  return [Object.entries(lanes).map(([name, bars]) => [el("span", { class: "dim" }, name), el("div", { class: "lane" }, bars)]), el("span"), el("div", { class: "ticks dim" }, ticks)];
}

function alarmTable(alarms, read, none) {
  const rows = alarms.map((alarm) => ({
    class: alarm.change === "gone" ? "dim" : null,
    cells: [
      el("a", { href: linkOf(alarm, read) }, dateTime(alarm.raised_at)),
      lasted(alarm),
      el("span", { class: `level ${alarm.level}` }, alarm.level),
      [alarm.change && el("b", {}, `${alarm.change}: `), alarm.text, alarm.levels.length > 1 && ` It began as ${alarm.course}.`, alarm.change === "changed" && ` (It was ${alarm.was}.)`],
    ],
  }));
  return rows.length ? table(["Raised (UTC)", "Lasted", "Highest level", "Alarm"], rows) : empty(none);
}

function gapList({ gaps, problems, notes, counts }) {
  const rows = gaps.map((gap) => ({ class: gap.areas.length ? null : "blind", cells: [dateTime(gap.start), age(gap.end - gap.start), gap.why] }));
  const listed = (title, lines, count) => count > 0 && [el("h4", {}, `${title} (${count})`), lines.map((line) => el("p", {}, line))];
  return [
    rows.length ? table(["From (UTC)", "For", "Why"], rows) : empty("No area has a gap between the study's first sample and its last."),
    el("p", { class: "dim" }, firstOf(gaps, counts.gaps)),
    listed("Not used", problems, counts.problems),
    listed("Warnings about the files", notes, counts.notes),
  ];
}

function showWhole({ value: read, error }, study) {
  if (!hasChanged(byId("timeline"), [read, error])) return;
  patch(byId("timeline"), whole.shown(() => timeline(read, study)));
  if (!read) return;
  const { counts, unwatched_s: unwatchedS } = read;
  setText("study-totals", `${counted(counts.alarms, "alarm")} and ${counted(counts.events, "confirmed event")} in ${age(study.end - study.start)}${unwatchedS ? `, of which ${age(unwatchedS)} was not watched` : ""}.`);
  setText("study-alarm-note", firstOf(read.alarms, counts.alarms));
  patch(byId("study-alarms"), alarmTable(read.alarms, read, "No alarm would have been raised."));
  byId("changes-panel").hidden = !read.changes;
  setText("study-change-note", firstOf(read.changes ?? [], counts.changes));
  patch(byId("study-changes"), alarmTable(read.changes ?? [], read, "They change no alarm."));
  patch(byId("study-gaps"), gapList(read));
}

function showLeastDamped({ value, error }, overview) {
  if (!hasChanged(byId("study-modes"), [value, error])) return;
  const middle = ({ lowest: [low, high] }) => low + high;
  const least = (value?.modes ?? []).filter((mode) => mode.lowest).toSorted((a, b) => middle(a) - middle(b)).slice(0, MODES_SHOWN);
  const panel = ({ name, frequency_hz: hz, lowest: [low, high, atS] }) =>
    el(
      "section",
      { class: "panel baseline" },
      el("div", { class: "title" }, el("h3", {}, `Damping of the ${modeName(name, hz)}`), el("span"), el("a", { href: href("baselines") }, "All modes")),
      el("p", { class: "legend" }, el("span", {}, `Lowest: ${low === high ? percent(low) : `${interval([low, high])}%`}, at `, el("a", { href: trendLink(atS, overview.study), onclick: () => byId("trend-panel").scrollIntoView() }, dateTime(Math.max(atS, overview.study.start)))), el("span", {}, "A bar is a range that could not be certified.")),
      el("div", { class: "chart" }),
    );
  patch(byId("study-modes"), modes.shown(() => (least.length ? least.map(panel) : empty("No mode was measured."))));
  if (value) showModeCharts(byId("study-modes"), least, "damping_pct", value, overview);
}

export function showStudyView(page) {
  const { overview, options } = page;
  showWhole(whole.at("v1/study"), overview.study);
  showLeastDamped(modes.at("v1/baselines"), overview);
  const untilS = wholeNumber(options.until) ?? overview.time;
  showUntil("trend", untilS, overview);
  const { rows = [], ranges = [] } = trend.at(`v1/trend?until=${untilS}`).value ?? {};
  const [lowest] = rows.flatMap((row) => row.modes.filter((mode) => mode.kind === "natural")).sort((a, b) => a.damping_pct - b.damping_pct);
  const card = lowest && { mode: lowest, hz: lowest.frequency_hz, name: `the ${modeName(null, lowest.frequency_hz)}, the least damped of this hour` };
  showTrend(card, { ...page, rows, ranges, options: { span: "3600", ...options }, overview: { ...overview, time: untilS } });
}

export function showStudyAreas({ roster, options: { filter = "" } }) {
  const part = (count, { windows }) => (windows ? `${count} (${percent((100 * count) / windows)})` : "—");
  const ailing = (area) => (area.silent ?? 0) + (area.excluded ?? 0);
  patchWhenChanged(byId("area-table"), [roster, filter], () => {
    const shown = roster.areas.filter((area) => area.label.toLowerCase().includes(filter.trim().toLowerCase())).toSorted((a, b) => ailing(b) - ailing(a));
    const cells = (area) => [el("a", { href: href("waveforms", area.area) }, area.label), dateTime(area.first), dateTime(area.last), area.windows ?? "left out", part(area.silent, area), part(area.excluded, area)];
    return shown.length ? table(["Area", "First sample (UTC)", "Last sample", "Windows", "Silent", "Excluded"], shown.map((area) => ({ cells: cells(area) }))) : empty("No area matches.");
  });
}
