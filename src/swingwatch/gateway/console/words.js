// Times, figures and reasons, as the page shows them.

const iso = (timeS) => new Date(timeS * 1000).toISOString();
export const clockTime = (timeS) => iso(timeS).slice(11, 19);
export const dateTime = (timeS) => iso(timeS).slice(0, 19).replace("T", " ");

export function age(seconds) {
  if (seconds < 100) return `${Math.max(0, Math.floor(seconds))} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export const fixed = (value, digits) => value.toFixed(digits).replace("-", "−");
export const hertz = (value, digits = 3) => `${value.toFixed(digits)} Hz`;
export const percent = (value) => `${fixed(value, 1)}%`;
export const interval = ([low, high]) => `${fixed(low, 1)} to ${fixed(high, 1)}`;
export const millihertz = (value) => `${fixed(value, Math.abs(value) < 1 ? 2 : 1)} mHz`;
export const megawatts = (value) => `${value.toFixed(value < 10 ? 1 : 0)} MW`;
export const size = (mhz, mw) => millihertz(mhz) + (mw == null ? "" : `, ${megawatts(mw)}`);
export const plain = (name) => name.replaceAll("_", " ");
export const capital = (text) => text[0].toUpperCase() + text.slice(1);
export const counted = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

export const sameSwing = (oneHz, otherHz) => Math.abs(oneHz - otherHz) <= Math.max(0.03, 0.04 * Math.min(oneHz, otherHz));

const WITHHELD = { changing: "has just changed" };

export function verdictOf({ damping_range_pct: range, may_be_poorly_damped: isDoubtful, reason }) {
  const doubt = isDoubtful ? "may be poorly damped" : (WITHHELD[reason] ?? plain(reason));
  return range ? `${interval(range)}%, ${doubt}` : doubt;
}

export function evidenceOf({ margin, corroborated }) {
  const backing = corroborated ? "Other areas back it." : "It rests on one area's word.";
  return `It supplies ${margin.toFixed(margin < 10 ? 1 : 0)} times the energy of the next area. ${backing}`;
}

const SETTLING = ["disturbance_in_progress", "too_uncertain", "unmeasured_swing"];

// A reason that this page does not know counts as untrusted.
export function stateOf(reason) {
  if (reason == null) return "estimate";
  if (reason === "quiet") return "quiet";
  return SETTLING.includes(reason) ? "settling" : "untrusted";
}

// No amber, red or violet: those have meanings.
const COLOURS = ["#5fc3d8", "#8fd694", "#7f9dff", "#e8e3d0", "#f0a6ca", "#3f9d8f", "#b0b8c4"];
export const colourOf = (number) => COLOURS[(number - 1) % COLOURS.length];
