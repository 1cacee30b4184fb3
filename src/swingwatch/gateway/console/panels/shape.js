// Who swings against whom: each area's amplitude and phase in one mode.
import { el, svg } from "../dom.js";
import { counted } from "../words.js";

const RADIUS = 100;

const SURE_PCT = 95; // as in certify/shape.py
const SURE_COSINE = 0.3; // an area that swings at right angles to the others is on neither side

const bytesOf = (text) => Uint8Array.from(atob(text ?? ""), (character) => character.charCodeAt(0));

function withSide(swing) {
  const along = Math.cos(swing.phase);
  const isSure = (swing.confidence ?? 100) >= SURE_PCT && Math.abs(along) >= SURE_COSINE;
  return { ...swing, side: swing.isExcluded ? "excluded" : !isSure ? "unknown" : along > 0 ? "with" : "against" };
}

// Turns the picture so that the two groups lie left and right, as a record's shape already is.
function align(swings) {
  const total = (part) => swings.reduce((sum, swing) => sum + swing.size * part(2 * swing.phase), 0);
  let axis = Math.atan2(total(Math.sin), total(Math.cos)) / 2;
  const behind = swings.filter((swing) => Math.cos(swing.phase - axis) < 0);
  if (2 * behind.length > swings.length) axis += Math.PI;
  return swings.map((swing) => withSide({ ...swing, phase: swing.phase - axis }));
}

export function swingsOf({ series, shape, side_confidence: sureness, excluded }, { areas }) {
  const [bytes, confidences] = [bytesOf(shape), bytesOf(sureness)];
  if (bytes.length !== 2 * areas.length) return [];
  const swings = areas.map(({ area }, index) => ({
    area,
    index,
    isExcluded: excluded.includes(area),
    confidence: series === "ambient" ? (confidences[index] ?? 0) : null,
    size: bytes[2 * index] / 255,
    phase: (bytes[2 * index + 1] / 256) * 2 * Math.PI,
  }));
  const seen = swings.filter((swing) => swing.size > 0);
  // An area that boasts must not shrink all the others to dots.
  const sizes = seen.map((swing) => swing.size).sort((a, b) => b - a);
  const fullSize = Math.min(sizes[0], 2 * sizes[Math.ceil((sizes.length - 1) / 10)]);
  return seen.map((swing) => withSide({ ...swing, size: Math.min(1, swing.size / fullSize) }));
}

// From GET /v1/shape.
export function swingsOfSamples({ areas: read }, { areas }) {
  const largest = Math.max(...read.map((each) => each.amplitude_mhz)) || 1;
  const indexOf = (number) => areas.findIndex(({ area }) => area === number);
  return align(read.map(({ area, amplitude_mhz: mhz, phase_rad: phase }) => ({ area, index: indexOf(area), size: mhz / largest, phase })));
}

export const largestOf = (swings, side) =>
  swings.filter((swing) => swing.side === side).sort((a, b) => b.size - a.size).map((swing) => swing.area);

export function compass(swings, roster) {
  const edge = RADIUS + 6;
  const dots = swings.map(({ area, size, phase, side }) => {
    const place = { cx: RADIUS * size * Math.cos(phase), cy: -RADIUS * size * Math.sin(phase) };
    return svg("circle", { class: side, ...place, r: swings.length > 100 ? 3 : 5 }, svg("title", {}, roster.name(area)));
  });
  return svg(
    "svg",
    { key: "compass", class: "compass", viewBox: `${-edge} ${-edge} ${2 * edge} ${2 * edge}`, role: "img", "aria-label": "Each area's amplitude and phase" },
    svg("circle", { class: "ring", r: RADIUS }),
    svg("circle", { class: "ring", r: RADIUS / 2 }),
    svg("path", { class: "ring", d: `M${-RADIUS} 0H${RADIUS}M0 ${-RADIUS}V${RADIUS}` }),
    dots,
  );
}

// In order of the areas' numbers: up for one group, down for the other.
export function bars(swings, roster) {
  const columns = swings.map(({ area, index, size, phase, side }) => {
    const swing = size * Math.cos(phase);
    const place = { x: index + 0.1, y: Math.min(0, -swing), width: 0.8, height: Math.abs(swing) };
    if (side === "unknown") Object.assign(place, { y: -size / 2, height: size }); // across the line
    return svg("rect", { class: side, ...place }, svg("title", {}, roster.name(area)));
  });
  const width = roster.areas.length;
  return svg(
    "svg",
    { key: "bars", class: "bars", viewBox: `0 -1 ${width} 2`, preserveAspectRatio: "none", role: "img", "aria-label": "Each area's swing" },
    svg("path", { class: "ring", d: `M0 0H${width}` }),
    columns,
  );
}

export function groups(swings, roster, isSample) {
  const group = (side, heading) => {
    const members = largestOf(swings, side);
    return [
      el("h4", { class: side }, heading(isSample ? `${members.length} of ${swings.length} sampled` : counted(members.length, "area"))),
      el("p", {}, members.length > 0 && ["Most: ", roster.links(members.slice(0, 3))]),
    ];
  };
  const unsure = largestOf(swings, "unknown").length;
  const doubt = unsure > 0 && el("p", { class: "dim" }, `The side of ${counted(unsure, "area")} is not sure.`);
  return el("div", { key: "groups", class: "groups" }, group("with", (count) => `${count} swinging`), group("against", (count) => `against ${count}`), doubt);
}
