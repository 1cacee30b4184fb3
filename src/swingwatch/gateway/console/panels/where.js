// Whom to phone: what to do about the chosen swing, its source, and where it is largest.
import { byId, el, empty, patchWhenChanged, setText } from "../dom.js";
import { age, clockTime } from "../words.js";
import { hasMap, map } from "./map.js";
import { bars, compass, groups } from "./shape.js";

// Only the start of a long guide fits. What to do has all of it.
function adviceOf(swing, { alarms }) {
  const guides = alarms.find(({ id }) => id === swing.alarm)?.guides ?? [];
  const contact = guides.find((guide) => guide.contact)?.contact;
  return [el("p", { class: "words brief" }, guides.find((guide) => guide.text)?.text ?? swing.advice), contact && el("p", {}, `Contact: ${contact}`)];
}

function sourceBlock(swing, roster, overview) {
  const [first, ...others] = swing.source_areas;
  return el(
    "div",
    { key: "source", class: `source-block ${swing.level}` },
    first != null && el("strong", {}, roster.link(first), roster.terminalOf(swing)),
    swing.source_age_s != null && ` Last named ${age(swing.source_age_s)} ago.`,
    el("p", { class: "dim" }, swing.source_reason, others.length > 0 && [" Next: ", roster.links(others)]),
    adviceOf(swing, overview),
  );
}

function picture({ swings, loudest, swing, isSampled }, roster) {
  const isPart = isSampled && swings.length < roster.areas.length;
  const sides = swings.length > 0 && groups(swings, roster, isPart);
  const list = loudest.length > 0 && el("div", { key: "loudest", class: "groups" }, el("h4", {}, "Largest in"), el("p", {}, roster.links(loudest, 5)));
  if (hasMap(roster)) return [map(roster, swings, swing?.source_areas[0], loudest.slice(0, 4)), sides || list];
  if (!sides) return list || empty("No shape yet.");
  return [el("div", { key: "shape", class: "beside" }, compass(swings, roster), sides), !isPart && bars(swings, roster)];
}

export function showWhere(subject, { overview, roster, version }) {
  const { key, name, end, swing, swings, isSampled } = subject;
  setText("shape-title", swing ? "Source and what to do" : "Who swings against whom");
  setText("shape-subject", end ? `${name}, ${isSampled ? "from raw samples" : `at ${clockTime(end)}`}` : "");
  patchWhenChanged(byId("shape"), [key, swings.length, swing?.level, swing?.source_named_at, roster, version], () => [swing && sourceBlock(swing, roster, overview), picture(subject, roster)]);
}
