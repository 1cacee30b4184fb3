// Reaches an operator who is not looking at the page: by the tab's title, and by sound.
import { byId, setText } from "./dom.js";
import { LEVELS } from "./words.js";

// The notes, in Hz, and the seconds until they are played again.
const CALLS = {
  emergency: { notesHz: [988, 740, 988, 740], everyS: 3 },
  alert: { notesHz: [659, 523], everyS: 10 },
  lost: { notesHz: [330], everyS: 10 },
};
const NOTE_S = 0.18;
const LOUDNESS = 0.25;

let audio = null;
let last = { call: null, playedMs: 0 };
// Sound reaches an operator who looks away. Its gain was not measured. It is off since a browser plays none until the page is touched. Turn
// it on at a staffed desk: journal/switches.md.
const isWanted = () => localStorage.getItem("sound") === "on";

function play({ notesHz }) {
  notesHz.forEach((frequency, index) => {
    const [note, volume] = [new OscillatorNode(audio, { frequency }), new GainNode(audio, { gain: LOUDNESS })];
    const startS = audio.currentTime + index * NOTE_S;
    volume.gain.setTargetAtTime(0, startS + NOTE_S / 2, NOTE_S / 6);
    note.connect(volume).connect(audio.destination);
    note.start(startS);
    note.stop(startS + NOTE_S);
  });
}

// A browser allows no sound until the page has been touched, so after a reload the button says so.
function showButton() {
  byId("sound").ariaPressed = isWanted() && audio !== null;
  setText("sound", !isWanted() ? "Sound off" : audio ? "Sound on" : "Click for sound");
}

// `overview` is null while the page is not live. An alarm sounds until it is acknowledged.
export function callAttention(overview) {
  const word = overview ? overview.state !== "well" && `${overview.state.toUpperCase()} · ${overview.headline}` : "NOT LIVE";
  const waiting = (overview?.alarms ?? []).filter((alarm) => alarm.ended_at == null && alarm.acknowledged_at == null);
  document.title = [waiting.length > 0 && `(${waiting.length})`, word && `${word} ·`, "swingwatch"].filter(Boolean).join(" ");
  const call = CALLS[overview ? LEVELS.find((level) => waiting.some((alarm) => alarm.level === level)) : "lost"];
  if (call === last.call && Date.now() - last.playedMs < 1000 * (call?.everyS ?? 0)) return;
  last = { call, playedMs: Date.now() };
  if (call && audio && isWanted()) play(call);
}

addEventListener("click", ({ target }) => {
  const isButton = target === byId("sound");
  if (isButton) localStorage.setItem("sound", isWanted() && audio ? "off" : "on");
  if (isWanted()) audio ??= new AudioContext();
  if (isButton && isWanted()) play(CALLS.alert); // so that the operator hears how loud it is
  showButton();
});
showButton();
