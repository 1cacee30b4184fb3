// The areas: their names, and their states in words.
import { el } from "./dom.js";
import { href } from "./route.js";
import { age, clockTime, plain } from "./words.js";

// In the order in which they need attention.
export const STATES = {
  excluded: "Excluded",
  silent: "Silent",
  unknown: "Unknown",
  suspect: "Recently excluded",
  troubled: "Contributing, with a problem",
  contributing: "Contributing",
};

export function stateOfArea(area) {
  const isTroubled = area.problems?.length || area.usable_sensors < area.sensors || area.is_behind;
  if (area.state === "contributing" && area.last_excluded) return "suspect";
  return area.state === "contributing" && isTroubled ? "troubled" : area.state;
}

export function whyOf(area) {
  if (area.hung_s != null) return `It is connected, but has said nothing for ${age(area.hung_s)}.`;
  if (area.reason) return area.why ?? plain(area.reason);
  if (area.last_excluded) return `Last excluded at ${clockTime(area.last_excluded)}.`;
  if (area.state !== "silent") return area.is_behind ? "Its machine is short of processor time." : "";
  if (area.connected === false) return "It is not connected.";
  return area.usable_sensors === 0 ? "It has no usable sensor." : "Its estimate did not come in time.";
}

export class Roster {
  constructor(areas) {
    this.areas = areas;
    this.byNumber = new Map(areas.map((area) => [area.area, area]));
  }

  name = (number) => this.byNumber.get(number)?.label || `Area ${number}`;

  link = (number) => el("a", { key: number, href: href("areas", number) }, this.name(number));

  links(numbers, most = 3, total = numbers.length) {
    const shown = numbers.slice(0, most);
    const more = total > shown.length && ` and ${total - shown.length} more`;
    return [shown.map((number, index) => [index > 0 && ", ", this.link(number)]), more];
  }

  // A terminal's name often begins with its station's, which is also the area's. That is said once.
  terminalOf({ source }) {
    const name = source && this.name(source.area);
    if (!source?.terminal || source.terminal === name) return "";
    return `, ${source.terminal.startsWith(`${name}/`) ? source.terminal.slice(name.length + 1) : source.terminal}`;
  }

  // Of a mode, a notice, an alarm or an event. Empty if it names nobody.
  sourceName(swing) {
    const first = swing.source?.area ?? swing.source_areas[0];
    return first == null ? "" : this.name(first) + this.terminalOf(swing);
  }
}
