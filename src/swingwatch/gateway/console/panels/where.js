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

function picture({ swings, loudest, evidence }, roster) {
  const list = el("div", { key: "loudest", class: "groups" }, el("h4", {}, "Largest in"), el("p", {}, roster.links(loudest, 5)));
  if (hasMap(roster)) {
    const ranked = loudest.map((area, rank) => ({ area, side: "with", size: 1 - rank / loudest.length }));
    const drawn = map(roster, swings.length ? swings : ranked, evidence?.source_areas[0], loudest.slice(0, 4));
    return [drawn, swings.length ? groups(swings, roster) : loudest.length > 0 && list];
  }
  if (swings.length) return [el("div", { key: "shape", class: "beside" }, compass(swings, roster), groups(swings, roster)), bars(swings, roster)];
  return loudest.length ? list : empty("No shape yet.");
}

export function showWhere(subject, { roster, version }) {
  setText("shape-subject", subject.end ? `${subject.name}, to ${clockTime(subject.end)}` : "");
  patchWhenChanged(byId("shape"), [subject.key, roster, version], () => [sourceBlock(subject, roster), picture(subject, roster)]);
}
