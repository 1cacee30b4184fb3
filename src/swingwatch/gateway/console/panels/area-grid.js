// Every area by its state, one cell each.
import { byId, el, patchWhenChanged } from "../dom.js";
import { STATES, stateOfArea, whyOf } from "../roster.js";
import { href } from "../route.js";

const [NAMED_UP_TO, LARGE_UP_TO] = [16, 150];

export function showAreaGrid({ roster }) {
  const { areas } = roster;
  const isFew = areas.length <= NAMED_UP_TO;
  byId("area-grid").className = isFew ? "few" : areas.length <= LARGE_UP_TO ? "some" : "";
  patchWhenChanged(byId("area-grid"), [areas], () =>
    areas.map((area) => {
      const [name, state] = [roster.name(area.area), stateOfArea(area)];
      const title = [`${name}: ${STATES[state]}`, whyOf(area), ...(area.problems ?? [])].filter(Boolean).join("\n");
      return el("a", { href: href("areas", area.area), class: state, title, tabindex: -1 }, isFew && name);
    }),
  );
  patchWhenChanged(byId("area-legend"), [areas], () => {
    const byState = Map.groupBy(areas, stateOfArea);
    const states = Object.keys(STATES).filter((state) => byState.has(state));
    return states.reverse().map((state) => el("span", {}, el("i", { class: state }), `${byState.get(state).length} ${STATES[state].toLowerCase()}`));
  });
}
