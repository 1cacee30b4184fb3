// The alarm log, and the areas that are shelved.
import { attempt, download } from "../api.js";
import { byId, el, empty, patch, patchWhenChanged, table } from "../dom.js";
import { shelve, shelveBand } from "../panels/alarm-banner.js";
import { Remote } from "../remote.js";
import { hrefWith, wholeNumber } from "../route.js";
import { dateTime, hertz } from "../words.js";

const log = new Remote();

function happening(event, { acknowledged_by: by, acknowledged_reason: reason }, routes) {
  if (event === "acknowledged") return `acknowledged by ${by}${reason ? `: ${reason}` : ""}`;
  return routes.length ? `unacknowledged, so called ${routes.join(", ")}` : event;
}

export function alarmLogTable(events, timeOf) {
  const rows = events.map(({ id, at, event, alarm, routes }) => ({
    key: id,
    class: ["raised", "escalated"].includes(event) ? "notable" : "dim",
    cells: [timeOf(at), happening(event, alarm, routes), alarm.level, alarm.text],
  }));
  return table(["Time (UTC)", "What", "Level", "Alarm"], rows);
}

export const unshelveButton = (areas, label) => el("button", { key: "unshelve", onclick: (click) => click.detail < 2 && shelve(areas, 0) }, label);

// A tone is a band at one terminal.
function bandRow({ from_hz: fromHz, to_hz: toHz, area, terminal, until, by, reason }, roster) {
  const button = el("button", { onclick: (click) => click.detail < 2 && shelveBand(fromHz, toHz, 0, terminal && { areas: area, terminal }) }, "Put back");
  const what = `${hertz(fromHz, 2)} to ${hertz(toHz, 2)}${terminal ? ` at ${terminal} in ${roster.name(area)}` : ""}`;
  return { key: what, cells: [what, dateTime(until), by, reason, button] };
}

export function showAlarmsView({ overview: { alarms, shelved, shelved_bands: bands, shelved_tones: tones = [], study }, roster, version, options }) {
  byId("shelved-panel").hidden = !shelved.length && !bands.length && !tones.length;
  const rows = shelved.map(({ area, until, by, reason }) => ({ key: area, cells: [roster.link(area), dateTime(until), by, reason, unshelveButton([area], "Put back")] }));
  patch(byId("shelved"), table(["Shelved", "Until (UTC)", "By", "Reason", ""], [...rows, ...[...bands, ...tones].map((each) => bandRow(each, roster))]));
  const reporting = [...new Set(alarms.filter((alarm) => alarm.kind === "unconfirmed" && alarm.ended_at == null).flatMap((alarm) => alarm.areas))];
  const onclick = (click) => click.detail < 2 && shelve(reporting);
  patch(byId("shelve-all"), reporting.length > 1 && el("button", { key: reporting.length, onclick }, `Shelve all ${reporting.length} areas with unconfirmed alarms for 8 h`));
  const untilS = study && wholeNumber(options.until);
  log.at(`v1/alarms/log${untilS ? `?until=${untilS}` : ""}`, `${version} ${alarms.map((alarm) => alarm.acknowledged_at)}`);
  patchWhenChanged(byId("alarm-log"), [log.value, log.error], () =>
    log.shown(({ events, older }) => [
      events.length ? alarmLogTable(events.toReversed(), dateTime) : empty("No alarm has been raised."),
      older && el("p", { class: "empty" }, el("a", { href: hrefWith({ until: older }) }, "Older changes")),
    ]),
  );
}

byId("alarm-export").onclick = () => attempt("export the log", () => download("v1/alarms/log.csv", "alarms.csv"));
