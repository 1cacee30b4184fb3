// The areas: their names, and their states in words.
import { el } from "./dom.js";
import { href } from "./route.js";
import { plain } from "./words.js";

// In the order in which they need attention.
export const STATES = {
  excluded: "Excluded",
  silent: "Silent",
  unknown: "Unknown",
  troubled: "Contributing, with a problem",
  contributing: "Contributing",
};

export function stateOfArea(area) {
  const isTroubled = area.problems?.length || area.usable_sensors < area.sensors;
  return area.state === "contributing" && isTroubled ? "troubled" : area.state;
}

export function whyOf(area) {
  if (area.reason) return area.why ?? plain(area.reason);
  if (area.state !== "silent") return "";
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

  // Of a mode, a notice, an alarm or an event. Empty if it names nobody.
  sourceName({ source, source_areas: [first] = [] }) {
    if (first == null) return "";
    return source?.terminal ? `${this.name(source.area)}, ${source.terminal}` : this.name(first);
  }
}
