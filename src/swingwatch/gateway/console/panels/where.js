// Whom to phone: the source of the chosen swing, and where it is largest.
import { byId, el, empty, patchWhenChanged, setText } from "../dom.js";
import { clockTime, evidenceOf } from "../words.js";
import { hasMap, map } from "./map.js";
import { bars, compass, groups } from "./shape.js";

function sourceBlock({ evidence, isDanger }, roster) {
  const [first, ...others] = evidence?.source_areas ?? [];
  if (first == null) {
    return isDanger && el("div", { key: "source", class: "source-block" }, el("p", {}, "No source is named. The loudest area is often not the source."));
  }
  return el(
    "div",
    { key: "source", class: "source-block named" },
    el("p", {}, "Likeliest source"),
    el("strong", {}, roster.link(first), evidence.source && ` ${evidence.source.terminal}`),
    el("p", {}, evidence.source && evidenceOf(evidence.source), others.length > 0 && [" Next: ", roster.links(others)]),
  );
}

function picture({ swings, loudest, evidence, isSampled }, roster) {
  const isPart = isSampled && swings.length < roster.areas.length;
  const sides = swings.length > 0 && groups(swings, roster, isPart);
  const list = loudest.length > 0 && el("div", { key: "loudest", class: "groups" }, el("h4", {}, "Largest in"), el("p", {}, roster.links(loudest, 5)));
  if (hasMap(roster)) return [map(roster, swings, evidence?.source_areas[0], loudest.slice(0, 4)), sides || list];
  if (!sides) return list || empty("No shape yet.");
  return [el("div", { key: "shape", class: "beside" }, compass(swings, roster), sides), !isPart && bars(swings, roster)];
}

export function showWhere(subject, { roster, version }) {
  setText("shape-subject", subject.end ? `${subject.name}, ${subject.isSampled ? "from raw samples" : `to ${clockTime(subject.end)}`}` : "");
  patchWhenChanged(byId("shape"), [subject.key, subject.swings.length, roster, version], () => [sourceBlock(subject, roster), picture(subject, roster)]);
}
