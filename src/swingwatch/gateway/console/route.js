// All that a view shows is in its URL, #view/subject?name=value, so Back, reload and sharing work.
import { dateTime } from "./words.js";

export function currentRoute() {
  const [path, query = ""] = location.hash.slice(1).split("?");
  const [view, subject = ""] = path.split("/");
  return { view, subject, options: Object.fromEntries(new URLSearchParams(query)) };
}

export function href(view, subject = "", options = {}) {
  const query = String(new URLSearchParams(Object.entries(options).filter(([, value]) => value != null && value !== "")));
  return `#${view}${subject === "" ? "" : `/${subject}`}${query && `?${query}`}`;
}

// The present view, with some options changed.
export function hrefWith(options, subject = currentRoute().subject) {
  const route = currentRoute();
  return href(route.view || "overview", subject, { ...route.options, ...options });
}

export const wholeNumber = (text) => (/^\d{1,11}$/.test(text) ? Number(text) : null);

export function timeIn(input) {
  const timeS = Math.floor(Date.parse(`${input.value}Z`) / 1000);
  return timeS >= 0 ? timeS : null;
}

// Never under the operator's hands.
export function showIn(control, value) {
  if (control === document.activeElement && control.matches("input")) return;
  const isTime = control.type === "datetime-local";
  const text = isTime && value !== "" ? dateTime(value).replace(" ", "T") : String(value);
  if (control.value !== text) control.value = text;
}

// A control with a name sets that option. One spell of typing makes one step for Back.
export function bindControls(onChange) {
  let typingIn = null;
  addEventListener("focusout", () => (typingIn = null));
  addEventListener("input", ({ target: control }) => {
    if (!control.name) return;
    const value = control.type === "datetime-local" ? timeIn(control) : control.value;
    if (value == null) return; // half typed
    const url = control.name === "subject" ? hrefWith({}, value) : hrefWith({ [control.name]: value });
    history[typingIn === control ? "replaceState" : "pushState"](null, "", url);
    typingIn = control.matches("input") ? control : null;
    onChange();
  });
}

// The value of a <select>'s option if the URL names one, or else its default.
export function chosenIn(select, options, fallback = select.options[0].value) {
  const asked = options[select.name];
  const value = [...select.options].some((option) => option.value === asked) ? asked : fallback;
  showIn(select, value);
  return value;
}
