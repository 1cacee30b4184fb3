// Times, figures and reasons, as the page shows them.

const iso = (timeS) => new Date(timeS * 1000).toISOString();
export const clockTime = (timeS) => iso(timeS).slice(11, 19);
export const dateTime = (timeS) => iso(timeS).slice(0, 19).replace("T", " ");

export function age(seconds) {
  if (seconds < 100) return `${Math.max(0, Math.floor(seconds))} s`;
  if (seconds < 6000) return `${Math.round(seconds / 60)} min`;
  return seconds < 200_000 ? `${(seconds / 3600).toFixed(1)} h` : `${(seconds / 86_400).toFixed(1)} days`;
}

export const fixed = (value, digits) => value.toFixed(digits).replace("-", "−");
export const hertz = (value, digits = 3) => `${value.toFixed(digits)} Hz`;
export const percent = (value) => `${fixed(value, 1)}%`;
export const interval = ([low, high]) => `${fixed(low, 1)} to ${fixed(high, 1)}`;
export const millihertz = (value) => `${fixed(value, Math.abs(value) < 1 ? 2 : 1)} mHz`;
export const megawatts = (value) => `${value.toFixed(value < 10 ? 1 : 0)} MW`;

export const isInVoltage = (holder, prefix = "amplitude") => 20 * holder[`${prefix}_voltage_pct`] > Math.max(holder[`${prefix}_mhz`], holder[`${prefix}_mw`] / 20);

// The size of a swing, a notice or an event. It gives the same quantities as `size_words` in events/words.py.
export function size(holder, prefix = "amplitude") {
  const [mhz, mw, mvar, pct] = ["mhz", "mw", "mvar", "voltage_pct"].map((name) => holder[`${prefix}_${name}`]);
  const inVoltage = isInVoltage(holder, prefix);
  const isShown = (value) => (inVoltage ? value >= 0.5 : value != null);
  const reactive = (inVoltage ? mvar != null : mvar > Math.max(mw, 2 * mhz)) && `${mvar.toFixed(0)} Mvar`;
  const others = [isShown(mhz) && (mhz > 0 || mw == null) && millihertz(mhz), isShown(mw) && megawatts(mw)];
  return (inVoltage ? [`${pct.toFixed(2)}% of voltage`, reactive, ...others] : [...others, reactive]).filter(Boolean).join(", ");
}

export const frequency = ({ frequency_hz: hz, image_hz: imageHz }) => hertz(hz, 2) + (imageHz == null ? "" : ` (or ${hertz(imageHz, 2)}: the samples cannot tell)`);
export const plain = (name) => name.replaceAll("_", " ");
export const capital = (text) => text[0].toUpperCase() + text.slice(1);
export const counted = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;
export const modeName = (band, hz) => band ?? `${hertz(hz, 2)} mode`;

// The configured band that holds a frequency, with its name and its thresholds; or else the grid's.
export const bandAt = (hz, overview) => overview.bands.find((band) => band.from_hz <= hz && hz < band.to_hz) ?? overview;

export const LEVELS = ["emergency", "alert", "advisory"];
export const SERIES_NAMES = { window: "Ringdown", ambient: "Ambient" };
export const UNITS = { damping_pct: "%", frequency_hz: "Hz", amplitude_mhz: "mHz" };

// Muted, and with no amber, red or violet: those have meanings.
export const LINE_COLOURS = ["#dfe4ea", "#7fa6c7", "#86b5a0", "#8a929c", "#b9cbe0", "#5b86a8", "#b5c9a8", "#5c948f"];

export function evidenceOf({ margin, corroborated }) {
  const backing = corroborated ? "Other areas confirm it." : "Only this area's own measurements show it.";
  return `It supplies ${margin.toFixed(margin < 10 ? 1 : 0)} times the energy of the next area. ${backing}`;
}
