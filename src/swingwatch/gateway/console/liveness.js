// Covers the page when the gateway stops answering.
import { callAttention } from "./attention.js";
import { byId, setText } from "./dom.js";
import { clockTime } from "./words.js";

const LOST_AFTER_MS = 4000; // as in the stylesheet's animation
let heard = { askedMs: 0, overview: null };

export function markLive(askedMs, overview) {
  heard = { askedMs, overview };
  for (const animation of byId("not-live").getAnimations()) {
    animation.currentTime = Date.now() - askedMs;
    if (animation.currentTime < LOST_AFTER_MS) animation.play();
  }
  setText("not-live-since", `The last word from ${overview.gateway} was at ${clockTime(overview.time)} UTC.`);
  checkLiveness();
}

export function checkLiveness() {
  const isLost = Math.abs(Date.now() - heard.askedMs) > LOST_AFTER_MS;
  document.body.classList.toggle("lost", isLost);
  if (isLost && heard.overview) for (const animation of byId("not-live").getAnimations()) animation.finish(); // after a sleep
  callAttention(isLost ? null : heard.overview);
}
