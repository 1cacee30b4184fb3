// Swings that no mode's card shows: a card for a confirmed danger, and otherwise a line.
import { el } from "../dom.js";
import { href } from "../route.js";
import { capital, counted, hertz, interval, megawatts, millihertz, percent, plain, sameSwing, size, verdictOf } from "../words.js";
import { SERIES_NAMES, isOf, readingBlock } from "./modes.js";

const LINES_SHOWN = 3;
const CARDS_SHOWN = 4;

export function noticesWithCards({ overdue, window: record }) {
  const notices = overdue ? [] : (record?.notices ?? []);
  return notices.filter((notice) => notice.confirmed && notice.danger).slice(0, CARDS_SHOWN);
}

export function noticeCard(notice, { overview, roster }) {
  const { frequency_hz: hz, amplitude_mw: mw, reported_damping_pct: dampingPct } = notice;
  const isSplit = notice.kind === "split";
  const isOwn = (alarm) => (isSplit ? alarm.kind === "split" : alarm.frequency_hz != null && sameSwing(alarm.frequency_hz, hz));
  const level = overview.alarms.find((alarm) => alarm.ended_at == null && isOwn(alarm))?.level ?? "";
  const overAmbient = notice.over_ambient ? `${notice.over_ambient.toFixed(0)} × ambient` : "";
  const figures = isSplit
    ? [millihertz(notice.offset_mhz ?? notice.amplitude_mhz), "from the main grid"]
    : [mw == null ? millihertz(notice.amplitude_mhz) : megawatts(mw), mw == null ? "" : millihertz(notice.amplitude_mhz), overAmbient];
  const source = roster.sourceName(notice);
  return [
    el("div", { class: "name" }, el("span", {}, isSplit ? "Split grid" : capital(plain(notice.kind))), hz > 0 && hertz(hz, 2)),
    readingBlock(level, ["Largest, zero to peak", `${counted(notice.witnesses, "area")}`], figures),
    dampingPct != null && el("p", { class: "dim" }, `Looks like ${percent(dampingPct)} damping, not certified`),
    el("p", {}, source ? `Likeliest source: ${source}` : `Largest in ${roster.name(notice.areas[0])}`),
  ];
}

function withheldLines(record, modes) {
  const isOnCard = (withheld) => modes.some((mode) => isOf(mode, withheld) && mode[record.series]?.window.end !== record.window.end);
  return record.withheld
    .filter((mode) => !isOnCard(mode))
    .map((mode) => ({
      title: `Withheld near ${hertz(mode.frequency_hz, 2)}`,
      text: `${verdictOf(mode)} (${SERIES_NAMES[record.series].toLowerCase()})`,
      danger: mode.may_be_poorly_damped,
    }));
}

function noticeLine({ kind, confirmed, danger, frequency_hz: hz, amplitude_mhz: mhz, amplitude_mw: mw, damping_range_pct: range, areas, witnesses }, roster) {
  return {
    title: `${confirmed ? capital(plain(kind)) : "Unconfirmed"} near ${hertz(hz, 2)}`,
    text: [!confirmed && `${plain(kind)}, `, `${size(mhz, mw)}, `, range && `damping ${interval(range)}%, `, "in ", roster.links(areas, 1, witnesses)],
    danger,
  };
}

export function uncertifiedLines({ overview, roster }, modes) {
  const records = overview.overdue ? [] : [overview.window, overview.ambient].filter(Boolean);
  const record = overview.overdue ? null : overview.window;
  const carded = noticesWithCards(overview);
  const shelved = new Set(overview.shelved.map(({ area }) => area));
  const isOfMode = (notice) => modes.some((mode) => isOf(mode, notice));
  const isShelved = (notice) => !notice.confirmed && notice.areas.every((area) => shelved.has(area));
  const notices = (record?.notices ?? []).filter((each) => !carded.includes(each) && !isShelved(each) && (each.danger || !isOfMode(each)));
  const lines = [...records.flatMap((each) => withheldLines(each, modes)), ...notices.map((notice) => noticeLine(notice, roster))];
  const shown = lines.sort((a, b) => b.danger - a.danger).slice(0, LINES_SHOWN);
  return [
    shown.map(({ title, text, danger }) => el("p", { class: danger ? "danger" : null }, el("b", {}, title), " ", text)),
    lines.length > shown.length && el("a", { href: href("history", record?.window.end) }, `and ${lines.length - shown.length} more`),
  ];
}
