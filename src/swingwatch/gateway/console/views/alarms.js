// The alarm log, and the areas that are shelved.
import { attempt, download } from "../api.js";
import { byId, el, empty, patch, patchWhenChanged, table } from "../dom.js";
import { shelve } from "../panels/alarm-banner.js";
import { Remote } from "../remote.js";
import { dateTime } from "../words.js";

const log = new Remote();

export function alarmLogTable(events, timeOf) {
  const rows = events.map(({ id, at, event, alarm }) => ({
    key: id,
    class: ["raised", "escalated"].includes(event) ? alarm.level : "quiet",
    cells: [timeOf(at), event === "acknowledged" ? `acknowledged by ${alarm.acknowledged_by}` : event, alarm.level, alarm.text],
  }));
  return table(["Time (UTC)", "What", "Level", "Alarm"], rows);
}

export const unshelveButton = (areas, label) => el("button", { key: "unshelve", onclick: (click) => click.detail < 2 && shelve(areas, 0) }, label);

export function showAlarmsView({ overview: { alarms, shelved }, roster, version }) {
  byId("shelved-panel").hidden = !shelved.length;
  const rows = shelved.map(({ area, until, by }) => ({ key: area, cells: [roster.link(area), dateTime(until), by, unshelveButton([area], "Put back")] }));
  patch(byId("shelved"), table(["Area", "Until (UTC)", "By", ""], rows));
  const reporting = [...new Set(alarms.filter((alarm) => alarm.kind === "unconfirmed" && alarm.ended_at == null).flatMap((alarm) => alarm.areas))];
  const onclick = (click) => click.detail < 2 && shelve(reporting);
  patch(byId("shelve-all"), reporting.length > 1 && el("button", { key: reporting.length, onclick }, `Shelve all ${reporting.length} areas with unconfirmed alarms for 8 h`));
  log.at("v1/alarms/log", `${version} ${alarms.map((alarm) => alarm.acknowledged_at)}`);
  patchWhenChanged(byId("alarm-log"), [log.value, log.error], () =>
    log.shown(({ events }) => (events.length ? alarmLogTable(events.toReversed(), dateTime) : empty("No alarm has been raised."))),
  );
}

byId("alarm-export").onclick = () => attempt("export the log", () => download("v1/alarms/log.csv", "alarms.csv"));
