// The areas by their coordinates. There is no base map, since the page makes no outside requests.
import { svg } from "../dom.js";
import { STATES, stateOfArea } from "../roster.js";
import { href } from "../route.js";

const [WIDTH, HEIGHT, MARGIN] = [460, 290, 26];
const ALL_NAMED_UP_TO = 24;
const GRID_STEPS_DEG = [0.01, 0.05, 0.1, 0.5, 1, 2, 5, 10, 20, 45];

const isPlaced = (area) => area.latitude_deg != null && area.longitude_deg != null;
export const hasMap = (roster) => roster.areas.filter(isPlaced).length > 1;

function projection(areas) {
  // Counted from one area, so that a grid across the date line stays whole.
  const origin = areas[0].longitude_deg;
  const east = (longitude) => origin + ((longitude - origin + 540) % 360) - 180;
  const bounds = (values) => [Math.min(...values), Math.max(...values)];
  const [west, farEast] = bounds(areas.map((area) => east(area.longitude_deg)));
  const [south, north] = bounds(areas.map((area) => area.latitude_deg));
  const middle = { east: (west + farEast) / 2, north: (south + north) / 2 };
  const squeeze = Math.cos((middle.north * Math.PI) / 180);
  const scale = Math.min((WIDTH - 4 * MARGIN) / ((farEast - west) * squeeze), (HEIGHT - 2 * MARGIN) / (north - south), 5000);
  return {
    middle,
    stepDeg: GRID_STEPS_DEG.find((step) => step * scale > 45) ?? 45,
    x: (longitude) => WIDTH / 2 + (east(longitude) - middle.east) * squeeze * scale,
    y: (latitude) => HEIGHT / 2 - (latitude - middle.north) * scale,
  };
}

// It runs past the picture's edges, as the panel may have another shape.
function graticule({ middle, stepDeg, x, y }) {
  const around = (centre) => Array.from({ length: 41 }, (_, index) => (Math.round(centre / stepDeg) + index - 20) * stepDeg);
  const lines = [...around(middle.east).map((deg) => `M${x(deg)} ${-WIDTH}V${2 * WIDTH}`), ...around(middle.north).map((deg) => `M${-WIDTH} ${y(deg)}H${2 * WIDTH}`)];
  return svg("path", { class: "ring", d: lines.join("") });
}

// `swings` have an area, a size from 0 to 1 and a side. `named` areas get labels, the first first.
export function map(roster, swings, sourceArea, named) {
  const areas = roster.areas.filter(isPlaced);
  const view = projection(areas);
  const place = (area) => ({ cx: view.x(area.longitude_deg), cy: view.y(area.latitude_deg) });
  const swingOf = new Map(swings.map((swing) => [swing.area, swing]));
  const largest = Math.min(11, 110 / Math.sqrt(areas.length));
  const dots = areas.map((area) => {
    const swing = swingOf.get(area.area);
    const look = swing ? { class: swing.side, r: largest * (0.3 + 0.7 * swing.size) } : { class: area.state, r: Math.max(1.5, largest * 0.35) };
    const title = svg("title", {}, `${roster.name(area.area)}: ${STATES[stateOfArea(area)]}`);
    return svg("a", { href: href("areas", area.area), tabindex: -1 }, svg("circle", { ...look, ...place(area) }, title));
  });
  const wanted = [sourceArea, ...named, ...(areas.length <= ALL_NAMED_UP_TO ? areas.map((area) => area.area) : [])];
  const labelled = [];
  for (const area of new Set(wanted.map((number) => areas.find((each) => each.area === number)).filter(Boolean))) {
    const { cx, cy } = place(area);
    if (labelled.every((other) => Math.abs(other.cy - cy) > 22 || Math.abs(other.cx - cx) > 70)) labelled.push({ area: area.area, cx, cy });
  }
  const labels = labelled.map(({ area, cx, cy }) =>
    svg("text", { class: area === sourceArea ? "source" : null, x: cx, y: cy - largest - (area === sourceArea ? 9 : 2) }, roster.name(area).slice(0, 24)),
  );
  const source = areas.find((area) => area.area === sourceArea);
  return svg(
    "svg",
    { key: "map", class: "map", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Map of the areas" },
    graticule(view),
    dots,
    source && svg("circle", { class: "source", ...place(source), r: largest + 5 }),
    labels,
  );
}
