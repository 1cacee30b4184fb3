// Swings that no mode's card shows: a card for a confirmed danger, and otherwise a line.
import { el } from "../dom.js";
import { href } from "../route.js";
import { capital, counted, hertz, megawatts, millihertz, percent, plain, sameSwing, size, verdictOf } from "../words.js";
import { SERIES_NAMES, isOf, readingBlock } from "./modes.js";

const UNCONFIRMED_SHOWN = 3;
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
    .map((mode) => [`Withheld near ${hertz(mode.frequency_hz, 2)}`, `${verdictOf(mode)} (${SERIES_NAMES[record.series].toLowerCase()})`]);
}

function noticeLine(notice, roster) {
  const where = roster.links(notice.areas, 2, notice.witnesses);
  const title = `${notice.confirmed ? capital(plain(notice.kind)) : "Unconfirmed"} near ${hertz(notice.frequency_hz, 2)}`;
  return [title, [notice.confirmed ? "" : `${plain(notice.kind)}, `, `${size(notice.amplitude_mhz, notice.amplitude_mw)}, in `, where]];
}

export function uncertifiedLines({ overview, roster }, modes) {
  const records = overview.overdue ? [] : [overview.window, overview.ambient].filter(Boolean);
  const record = overview.overdue ? null : overview.window;
  const carded = noticesWithCards(overview);
  const shelved = new Set(overview.shelved.map(({ area }) => area));
  const isNamed = (notice) => modes.some((mode) => mode.window?.window.end === record.window.end && sameSwing(mode.window.frequency_hz, notice.frequency_hz));
  const notices = (record?.notices ?? []).filter((notice) => !carded.includes(notice) && (notice.danger || !isNamed(notice)));
  const unconfirmed = notices.filter((notice) => !notice.confirmed && !notice.areas.every((area) => shelved.has(area))).sort((a, b) => b.danger - a.danger);
  const shown = [...notices.filter((notice) => notice.confirmed), ...unconfirmed.slice(0, UNCONFIRMED_SHOWN)];
  const lines = [...records.flatMap((each) => withheldLines(each, modes)), ...shown.map((notice) => noticeLine(notice, roster))];
  const more = notices.length - shown.length;
  return [
    lines.map(([title, text]) => el("p", {}, el("b", {}, title), " ", text)),
    more > 0 && el("a", { href: href("history", record.window.end) }, `${more} more, unconfirmed or shelved`),
  ];
}
