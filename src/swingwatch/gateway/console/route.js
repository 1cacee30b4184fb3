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

// Throws what is wrong with it. The browser's own picker would make another date of 31 February.
export function timeIn(input) {
  const [, day, minute, second = ":00"] = /^(\d{4}-\d\d-\d\d)[ T](\d\d:\d\d)(:\d\d)?Z?$/.exec(input.value.trim()) ?? [];
  if (!day) throw new Error("write a time as YYYY-MM-DD hh:mm:ss");
  const timeS = Date.parse(`${day}T${minute}${second}Z`) / 1000;
  if (Number.isNaN(timeS) || dateTime(timeS) !== `${day} ${minute}${second}`) throw new Error("there is no such date or time");
  if (timeS < 0) throw new Error("no record is older than 1970");
  if (input.max && timeS > Number(input.max)) throw new Error("that time has not come yet");
  return timeS;
}

// Beside the input, which keeps what was typed until it is put right or the operator moves on.
function markFault(input, fault) {
  input.ariaInvalid = fault ? "true" : null;
  if (fault) input.parentElement.dataset.fault = `Not used: ${fault}.`;
  else delete input.parentElement.dataset.fault;
}

export const clearFaults = () => document.querySelectorAll("[aria-invalid]").forEach((input) => markFault(input, null));

// Never under the operator's hands.
export function showIn(control, value) {
  if (control.ariaInvalid || (control === document.activeElement && control.matches("input"))) return;
  const text = control.matches(".time") && value !== "" ? dateTime(value) : String(value);
  if (control.value !== text) control.value = text;
}

// Null if it is at fault.
function enteredTime(input) {
  markFault(input, null);
  try {
    return input.value.trim() && timeIn(input);
  } catch (error) {
    markFault(input, error.message);
    return null;
  }
}

// A control with a name sets that option, and a list goes back to its first page. A time counts
// once it is entered. One spell of other typing makes one step for Back.
export function bindControls(onChange) {
  let typingIn = null;
  const use = (control, value) => {
    const url = control.name === "subject" ? hrefWith({ stations: null, lines: null }, value) : hrefWith({ after: null, [control.name]: value });
    history[typingIn === control ? "replaceState" : "pushState"](null, "", url);
    typingIn = control.type === "search" ? control : null;
    onChange();
  };
  addEventListener("focusout", () => (typingIn = null));
  addEventListener("input", ({ target }) => target.name && !target.matches(".time") && use(target, target.value));
  addEventListener("change", ({ target }) => {
    const value = target.matches(".time") ? enteredTime(target) : null;
    if (value != null) use(target, value);
  });
}

// The value of a <select>'s option if the URL names one, or else its default.
export function chosenIn(select, options, fallback = select.options[0].value) {
  const asked = options[select.name];
  const value = [...select.options].some((option) => option.value === asked) ? asked : fallback;
  showIn(select, value);
  return value;
}
