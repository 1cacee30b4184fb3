// Past windows from the ledger, with every version.
import { download, get } from "../api.js";
import { byId, classes, el, empty, factList, patch, patchWhenChanged, stacked, table } from "../dom.js";
import { bindExport, showExport, showPaging } from "../panels/spans.js";
import { Remote } from "../remote.js";
import { chosenIn, href, hrefWith, wholeNumber } from "../route.js";
import { clockTime, dateTime, frequency, hertz, interval, millihertz, percent, plain, size } from "../words.js";

const PAGE_S = { window: 60, ambient: 300 };
const EXPORT_S = 3600;
const REVISED_WITHIN_S = 120;
const [list, detail] = [new Remote(), new Remote()];

const keeperOf = (overview) => (overview.study ? "The study" : "The ledger");
const highestFirst = (versions) => versions.toSorted((a, b) => b.version - a.version);
const SAME_SWING_HZ = 0.03;
const KINDS = ["growing", "sustained", "poorly_damped", "oscillating", "split"];
// A revision keeps a notice, and adds a fuller one for the same swing.
const repeats = (later, earlier) =>
  later.kind === earlier.kind && Math.abs(later.frequency_hz - earlier.frequency_hz) <= SAME_SWING_HZ && later.confirmed >= earlier.confirmed && later.amplitude_mhz >= earlier.amplitude_mhz && later.witnesses >= earlier.witnesses;
const standing = (notices) => notices.filter((each, at) => !notices.slice(at + 1).some((later) => repeats(later, each)));
const gravest = (notices) => notices.toSorted((a, b) => b.confirmed - a.confirmed || KINDS.indexOf(a.kind) - KINDS.indexOf(b.kind))[0];
const lateOf = (record, late) => record.status === "estimate" && late?.[record.window.end];

const laterOf = (end, listed) => (listed ?? []).filter((each) => each.first_end <= end && end <= each.last_end);

function laterWords(end, listed, roster) {
  if (listed === null) return el("p", {}, "This gateway cannot yet tell whether later records list swings of this window.");
  return laterOf(end, listed).map((each) =>
    el("p", {}, "Reported too late for this record, by ", roster.links([each.area], 1), `: ${hertz(each.frequency_hz, 2)} ${plain(each.kind)}, up to ${size(each)}. See the record of `, el("a", { href: href("history", each.listed_in) }, clockTime(each.listed_in)), "."),
  );
}

function summary(record) {
  const modes = record.modes.map((mode) => `${hertz(mode.frequency_hz)} ${mode.kind === "forced" ? "forced" : percent(mode.damping_pct)}`);
  const dangers = standing(record.notices).filter((each) => each.confirmed && each.kind !== "oscillating").map((each) => `${hertz(each.frequency_hz, 2)} ${plain(each.kind)}`);
  const withheld = record.withheld.length ? [`${record.withheld.length} withheld`] : [];
  return [...(record.reason ? [`no estimate: ${plain(record.reason)}`] : modes), ...dangers, ...withheld].join("  ·  ");
}

function verdictOf({ damping_range_pct: range, may_be_poorly_damped: isDoubtful, reason }) {
  const doubt = isDoubtful ? "may be poorly damped" : plain(reason);
  return range ? `${interval(range)}%, ${doubt}` : doubt;
}

function modeTable(modes, roster) {
  const rows = modes.map((mode) => ({
    cells: [
      hertz(mode.frequency_hz),
      mode.kind === "forced" ? "forced" : `${percent(mode.damping_pct)} (${interval(mode.damping_interval_pct)})`,
      millihertz(mode.amplitude_mhz),
      mode.witnesses,
      roster.sourceName(mode),
    ],
  }));
  return table(["Frequency", "Damping", "Typical amplitude", "Witnesses", "Source"], rows);
}

function noticeWords(notice, roster) {
  const source = roster.sourceName(notice);
  const range = notice.damping_range_pct ? `, damping ${interval(notice.damping_range_pct)}%` : "";
  const what = `${frequency(notice)} ${plain(notice.kind)}, up to ${size(notice)}${range}, in `;
  return [what, roster.links(notice.areas, 3, notice.witnesses), source && `; source ${source}`];
}

function versionDetail(record, stands, late, { overview, roster }) {
  const { solver } = record;
  const resumed = solver?.resumed_from_round == null ? "" : `, resumed from round ${solver.resumed_from_round}`;
  const notices = (isConfirmed) => stacked(standing(record.notices).filter((each) => Boolean(each.confirmed) === isConfirmed).map((each) => noticeWords(each, roster)));
  const byReason = [...Map.groupBy(record.excluded, (each) => each.reason)];
  const facts = {
    Late: lateOf(record, late) && `It reached this gateway ${lateOf(record, late).toFixed(1)} s after the window's end, and was never current.`,
    Refused: record.reason && (overview.refusals[record.reason] ?? plain(record.reason)),
    Withheld: stacked(record.withheld.map((mode) => `${hertz(mode.frequency_hz, 2)}: ${verdictOf(mode)}`)),
    Notices: notices(true),
    Unconfirmed: notices(false),
    "Earlier swings": stacked((record.earlier_swings ?? []).map((each) => [`${hertz(each.frequency_hz, 2)} ${plain(each.kind)}, up to ${size(each)}, from ${clockTime(each.first_end)} to ${clockTime(each.last_end)}, in `, roster.links([each.area], 1)])),
    Contributing: `${record.contributing.length} areas, with a hostile budget of ${record.hostile_budget}`,
    Excluded: stacked(byReason.map(([reason, each]) => [roster.links(each.map(({ area }) => area), 100), ` (${plain(reason)})`])),
    Unwatched: record.unwatched_sensors > 0 && [`${record.unwatched_sensors} sensors, in `, roster.links(record.unwatched_areas ?? [], 100)],
    Silent: roster.links(record.silent, 100),
    Solved: solver && `by ${solver.coordinator}, epoch ${solver.epoch}, in ${solver.rounds} rounds${resumed}`,
    Decided: record.decided_at && `${(record.decided_at - record.window.end).toFixed(2)} s after the window's end`,
    Ledger: record.previous_hash && `record ${record.sequence}, after hash ${record.previous_hash.slice(0, 16)}…`,
  };
  const heading = el("h4", {}, `Version ${record.version}, ${stands ? "standing" : "superseded"}`);
  return el("article", { key: record.version }, heading, record.modes.length > 0 && modeTable(record.modes, roster), factList(facts));
}

function windowDetail({ records, late, listed_later: listed }, page) {
  if (!records.length) return empty(`${keeperOf(page.overview)} has no record of that window.`);
  const { start, end } = records[0].window;
  return [
    el("h3", {}, `${dateTime(start)} to ${clockTime(end)} UTC`),
    el("p", {}, el("a", { href: href("waveforms", gravest(highestFirst(records)[0].notices)?.areas[0], { until: end + 20 }) }, "Waveforms")),
    laterWords(end, listed, page.roster),
    highestFirst(records).map((record, index) => versionDetail(record, index === 0, late, page)),
  ];
}

function windowTable({ records, late, listed_later: listed }, untilS, chosenEnd, overview) {
  const gridReasons = overview.grid_reasons;
  const isUnseen = (record) => lateOf(record, late) || laterOf(record.window.end, listed).length || (record.reason && !(record.reason in gridReasons));
  const windows = [...Map.groupBy(records, (record) => record.window.end).values()].map((versions) => highestFirst(versions)[0]);
  const rows = windows.reverse().map((record) => ({
    key: record.window.end,
    class: classes(isUnseen(record) ? "notable" : record.reason && "dim", record.window.end === chosenEnd && "chosen"),
    cells: [
      el("a", { href: hrefWith({ until: untilS }, record.window.end) }, clockTime(record.window.end)),
      record.version,
      (lateOf(record, late) ? "late: " : "") + summary(record) + (laterOf(record.window.end, listed).length ? "  ·  a swing is listed later" : ""),
      `${record.contributing.length} / ${record.excluded.length} / ${record.silent.length}`,
    ],
  }));
  return rows.length ? table(["Window's end", "Version", "Result", "Used / excluded / silent"], rows) : empty(`${keeperOf(overview)} has no records here.`);
}

export function showHistoryView(page) {
  const { overview, options } = page;
  const series = chosenIn(byId("history-series"), options);
  const end = wholeNumber(page.subject);
  const untilS = wholeNumber(options.until) ?? end ?? page.openedAt;
  showPaging("history", untilS, PAGE_S[series], overview, Math.floor(overview.time));
  showExport("history", page, [untilS - EXPORT_S, untilS]);
  // Read again for as long as a revision may come, and once more after that.
  const versionFor = (timeS) => (overview.time - timeS < REVISED_WITHIN_S ? page.version : "final");
  const path = (fromS, toS) => `v1/windows?series=${series}&from=${Math.max(0, fromS)}&to=${toS}&limit=500`;
  list.at(path(untilS - PAGE_S[series] + 1, untilS), versionFor(untilS));
  patchWhenChanged(byId("history-table"), [list.value, list.error, location.hash], () => list.shown((read) => windowTable(read, untilS, end, overview)));
  if (end == null) patch(byId("history-detail"), empty("Choose a window."));
  else patch(byId("history-detail"), detail.at(path(end, end), versionFor(end)).shown((read) => windowDetail(read, page)));
}

bindExport("history", "export the records", async (fromS, toS) => {
  const series = byId("history-series").value;
  const { records } = await get(`v1/windows?series=${series}&from=${fromS}&to=${toS}&limit=1`);
  if (!records.length) throw new Error("the ledger has no records in that span");
  return download(`v1/export.csv?series=${series}&from=${fromS}&to=${toS}`, `${series}-${fromS}-${toS}.csv`);
});
