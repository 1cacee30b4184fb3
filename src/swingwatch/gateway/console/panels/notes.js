// What operators write on an alarm or an event, and the site's guides.
import { attempt, post } from "../api.js";
import { byId, el, patch, table } from "../dom.js";
import { Remote, arrivals } from "../remote.js";
import { capital, dateTime } from "../words.js";

export const VERDICTS = { real: "real", false: "false", test: "a test" };
const deeds = new Remote();
const drafts = new Map(); // the words that were left in the box, by their subject's path
const redraw = () => arrivals.dispatchEvent(new Event("arrival"));
let about = {};
let isSending = false;
export let writes = 0; // by this page, so that what shows them is read again at once

export const writingAbout = () => about;
const pathOf = ({ alarm, event }) => (alarm ? `v1/alarms/${encodeURIComponent(alarm)}` : `v1/events/${event}`);

// `subject` has an alarm's or an event's id, and a `title` unless it is a listed alarm.
// The dialog is not modal, since a browser draws a modal one above the cover that says NOT LIVE.
export function writeAbout(subject) {
  drafts.set(pathOf(about), byId("words").value);
  byId("words").value = drafts.get(pathOf(subject)) ?? "";
  about = subject;
  byId("advice-dialog").show();
  redraw();
}

// The words stay in their box until the gateway has logged them.
export function wordsButton(key, label, what, send, isReady = true) {
  const onclick = async (click) => {
    if (click.detail > 1 || isSending || !isReady) return;
    isSending = true;
    const [box, words, path] = [byId("words"), byId("words").value, pathOf(about)];
    await attempt(what, async () => {
      await send(words.trim());
      if (drafts.get(path) === words) drafts.delete(path);
      if (box.value === words) box.value = "";
    });
    [isSending, writes] = [false, writes + 1];
    redraw();
  };
  return el("button", { key, onclick, "aria-disabled": isSending || !isReady }, label);
}

export function showWriting({ version }, [acknowledge, shelve] = []) {
  const path = pathOf(about);
  const notes = deeds.at(`${path}/notes`, `${version} ${writes}`);
  const verdict = ([name, word]) => wordsButton(name, capital(word), "log the verdict", (cause) => post(`${path}/note`, { verdict: name, cause }));
  patch(byId("deeds"), notes.value ? deedTable(notes.value.deeds) : notes.error && el("p", { class: "dim" }, `Its notes cannot be read just now: ${notes.error}.`));
  patch(
    byId("deed-buttons"),
    acknowledge,
    wordsButton("note", "Add this note", "add the note", (text) => post(`${path}/note`, { text })),
    el("span", { key: "verdicts" }, el("span", { class: "dim" }, "Verdict:"), Object.entries(VERDICTS).map((each) => [" ", verdict(each)])),
    shelve,
  );
}

export const timeCell = (timeS) => el("time", {}, dateTime(timeS));

// `subjectOf(deed)` adds a column.
export function deedTable(listed, subjectOf) {
  const cells = (deed) => [timeCell(deed.at), deed.by, deed.what, ...(subjectOf ? [subjectOf(deed)] : []), el("span", { class: "words" }, deed.text)];
  return listed.length > 0 && table(["Time (UTC)", "Who", "What", ...(subjectOf ? ["About"] : []), "Words"], listed.map((deed) => ({ cells: cells(deed) })));
}

export const guideBlocks = (guides) =>
  guides.map(({ place, text, contact }, at) =>
    el("div", { key: `guide-${at}`, class: "guide" }, el("h4", {}, `Guide for ${place}`), text && el("p", { class: "words" }, text), contact && el("p", { class: "words" }, `Contact: ${contact}`)),
  );
