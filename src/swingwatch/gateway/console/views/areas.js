// Every area's state, and one area's in full.
import { byId, classes, el, empty, factList, patch, patchWhenChanged, stacked, table } from "../dom.js";
import { shelve } from "../panels/alarm-banner.js";
import { Remote } from "../remote.js";
import { STATES, stateOfArea, whyOf } from "../roster.js";
import { href, hrefWith, showIn, wholeNumber } from "../route.js";
import { age, clockTime, dateTime, fixed, percent, plain } from "../words.js";
import { unshelveButton } from "./alarms.js";

const [sensors, exclusions] = [new Remote(), new Remote()];

const usableOf = (area) => (!area.connected || area.hung_s != null ? "—" : `${area.usable_sensors} of ${area.sensors}`);

function matches(area, filter, roster) {
  if (wholeNumber(filter) === area.area) return true;
  const words = [roster.name(area.area), area.machine, STATES[stateOfArea(area)], whyOf(area), ...(area.problems ?? [])];
  return words.join(" ").toLowerCase().includes(filter.toLowerCase());
}

function areaTable(roster, filter, chosen) {
  const rank = (area) => Object.keys(STATES).indexOf(stateOfArea(area));
  const rows = roster.areas
    .filter((area) => matches(area, filter, roster))
    .sort((a, b) => rank(a) - rank(b))
    .map((area) => ({
      key: area.area,
      class: classes(stateOfArea(area) !== "contributing" && "notable", area === chosen && "chosen"),
      cells: [
        el("a", { href: hrefWith({}, area.area) }, roster.name(area.area)),
        stateOfArea(area) === "suspect" ? "recently excluded" : area.state,
        area.since && clockTime(area.since),
        usableOf(area),
        [whyOf(area), area.problems?.[0]].filter(Boolean).join(" "),
      ],
    }));
  return rows.length ? table(["Area", "State", "Since", "Sensors usable now", "Why"], rows) : empty("No area matches.");
}

function sensorTable({ sensors: listed, whole }) {
  const ailingFirst = listed.toSorted((a, b) => a.usable - b.usable);
  const rows = ailingFirst.map(({ name, state, usable }) => ({ key: name, class: usable ? null : "notable", cells: [name, state] }));
  if (!rows.length) return empty("No sensor of it is known.");
  return [table(["Sensor", "State"], rows), !whole && empty("The names of its other sensors cannot be read just now.")];
}

function streamTable(streams) {
  const rows = streams.map(({ name, latency_ms: ms, good_pct: pct }) => ({ cells: [name, ms == null ? "—" : `${fixed(ms, 0)} ms`, percent(pct)] }));
  return table(["Stream", "Latency", "Good frames"], rows);
}

function exclusionTable({ exclusions: spells, lacking }) {
  const rows = spells.map(({ first, last, windows, reason, why }) => ({ cells: [dateTime(first), age(last - first), windows, why ?? plain(reason)] }));
  const none = lacking.length ? "No exclusion has been found so far." : "It has not been excluded in the last 30 days.";
  return [
    rows.length ? table(["Excluded (UTC)", "For", "Windows", "Why"], rows) : el("p", { class: "dim" }, none),
    lacking.length > 0 && el("p", { class: "dim" }, `This gateway lacks some records from before ${dateTime(lacking.at(-1)[1])}.`),
  ];
}

function areaDetail(area, { overview, roster, version }) {
  const shelved = overview.shelved.find((each) => each.area === area.area);
  const facts = {
    State: STATES[stateOfArea(area)],
    Since: area.since && `${dateTime(area.since)} UTC${area.or_earlier ? " or earlier" : ""}, ${age(overview.time - area.since)} ago`,
    Why: whyOf(area),
    "It reports": stacked(area.problems ?? []),
    Shelved: shelved && `by ${shelved.by}, until ${dateTime(shelved.until)} UTC`,
    Node: `area-${area.area}, on ${area.machine}`,
    Weight: area.weight?.toFixed(2),
    "Clock offset": area.clock_offset_s != null && `${fixed(area.clock_offset_s * 1000, 0)} ms`,
    "Usable sensors": usableOf(area),
  };
  const shelveButton = el("button", { key: "shelve", onclick: (click) => click.detail < 2 && shelve([area.area]) }, "Shelve its unconfirmed notices for 8 h");
  return [
    el("h3", {}, roster.name(area.area)),
    factList(facts),
    el("p", { class: "actions" }, el("a", { class: "button", href: href("waveforms", area.area) }, "Waveforms"), shelved ? unshelveButton([area.area], "Put it back") : shelveButton),
    el("div", { key: "exclusions", id: "area-exclusions" }, exclusions.at(`v1/areas/${area.area}/exclusions`, version).shown(exclusionTable)),
    area.streams?.length > 0 && el("div", { key: "streams", id: "area-streams" }, streamTable(area.streams)),
    el("div", { key: "sensors", id: "area-sensors" }, sensors.at(`v1/areas/${area.area}/sensors`, version).shown(sensorTable)),
  ];
}

export function showAreasView(page) {
  const { roster, options: { filter = "" } } = page;
  const chosen = roster.byNumber.get(wholeNumber(page.subject));
  showIn(byId("area-filter"), filter);
  patchWhenChanged(byId("area-table"), [roster, location.hash], () => areaTable(roster, filter.trim(), chosen));
  patch(byId("area-detail"), chosen ? areaDetail(chosen, page) : empty(page.subject ? `The cluster has no area ${page.subject}.` : "Choose an area."));
}
