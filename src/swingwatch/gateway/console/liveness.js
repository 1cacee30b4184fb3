// Covers the page when the gateway stops answering.
import { byId, setText } from "./dom.js";
import { clockTime } from "./words.js";

const LOST_AFTER_MS = 4000; // as in the stylesheet's animation
let heardMs = 0;

export function markLive(askedMs, { gateway, time }) {
  heardMs = askedMs;
  for (const animation of byId("not-live").getAnimations()) {
    animation.currentTime = Date.now() - askedMs;
    if (animation.currentTime < LOST_AFTER_MS) animation.play();
  }
  setText("not-live-since", `The last word from ${gateway} was at ${clockTime(time)} UTC.`);
  checkLiveness();
}

export function checkLiveness() {
  const isLost = Math.abs(Date.now() - heardMs) > LOST_AFTER_MS;
  document.body.classList.toggle("lost", isLost);
  if (isLost && heardMs) for (const animation of byId("not-live").getAnimations()) animation.finish(); // after a sleep
  document.title = isLost ? "NOT LIVE · swingwatch" : "swingwatch";
}
