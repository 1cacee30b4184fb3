// Requests to the gateway that served this page.
import { byId, el, setText } from "./dom.js";

export const QUICK_MS = 2500;
const USUAL_MS = 15_000;
const POST_MS = 35_000; // a test of a route waits for its mail server
const PATIENT_MS = 600_000;
const FAILURE_SHOWN_MS = 12_000;

async function request(path, { method = "GET", body, timeoutMs = USUAL_MS } = {}) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, {
    method,
    body,
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(timeoutMs),
  }).catch((error) => {
    throw new Error(error.name === "TimeoutError" ? "the gateway did not answer in time" : "the gateway cannot be reached");
  });
  byId("provider").hidden = !response.headers.has("Swingwatch-Sign-In");
  if (response.ok) return response;
  const { error } = await response.json().catch(() => ({}));
  throw Object.assign(new Error(error ?? `HTTP ${response.status}`), { status: response.status });
}

export const get = async (path, timeoutMs) => (await request(path, { timeoutMs })).json();

// `words` go in the body, since the security log keeps each path.
export async function post(path, words) {
  for (let why = "This needs an operator's token."; ; why = "That is not an operator's token.") {
    try {
      return await request(path, { method: "POST", body: words && new URLSearchParams(words), timeoutMs: POST_MS });
    } catch (error) {
      if (![401, 403].includes(error.status) || !(await askForToken(why))) throw error;
    }
  }
}

export async function download(path, name) {
  const response = await request(path, { timeoutMs: PATIENT_MS });
  const content = await response.blob();
  const href = URL.createObjectURL(content);
  el("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
  return response.headers;
}

const redirectUri = location.origin + location.pathname;
const beginSignIn = () => get(`v1/sign-in?${new URLSearchParams({ redirect_uri: redirectUri })}`);

// The page is left only once the provider has answered, so a dead one blanks nothing.
byId("provider").firstChild.onclick = async () => {
  try {
    const begun = await beginSignIn();
    sessionStorage.setItem("sign-in", JSON.stringify({ ...begun, view: location.hash }));
    location.assign(begun.url);
  } catch (error) {
    setText("token-reason", `Could not sign in: ${error.message}.`);
  }
};

// Takes what the provider has sent this page back with, if it has.
export async function finishSignIn() {
  const [begun, answer] = [JSON.parse(sessionStorage.getItem("sign-in")), new URLSearchParams(location.search)];
  if (!begun || answer.get("state") !== begun.state) return;
  sessionStorage.removeItem("sign-in");
  history.replaceState(null, "", redirectUri + begun.view);
  try {
    if (!answer.has("code")) throw new Error(`the provider said ${answer.get("error")}`);
    const body = new URLSearchParams({ code: answer.get("code"), verifier: begun.verifier, redirect_uri: redirectUri });
    sessionStorage.setItem("token", (await (await request("v1/sign-in/finish", { method: "POST", body })).json()).token);
  } catch (error) {
    askForToken(`Could not sign in: ${error.message}.`);
  }
}

let asking = null;

// Resolves to whether one was given. It is kept until the tab closes, or the operator signs out.
export function askForToken(why) {
  const dialog = byId("token-dialog");
  const input = byId("token");
  asking ??= new Promise((resolve) => {
    setText("token-reason", `${why} Tokens come from “swingwatch token add”.`);
    dialog.onclose = () => {
      const token = input.value.replace(/[^!-~]/g, ""); // a header takes nothing else
      if (dialog.returnValue) sessionStorage.setItem("token", token);
      resolve(Boolean(dialog.returnValue));
      input.value = dialog.returnValue = "";
      asking = null;
    };
    dialog.showModal();
  });
  return asking;
}

export async function signIn() {
  for (let why = "Sign in to acknowledge and shelve."; await askForToken(why); why = "That token is not valid.") {
    if ((await get("v1/overview")).holder) return;
  }
}

export async function signOut() {
  await request("v1/sign-out", { method: "POST", timeoutMs: QUICK_MS }).catch(() => {}); // the tab forgets it anyway
  sessionStorage.removeItem("token");
  location.reload(); // so that nothing it could read stays on the screen
}

let failureTimer = null;

export function clearFailure() {
  clearTimeout(failureTimer);
  setText("failure", "");
}

// Runs something that the operator asked for. A failure is shown briefly, as its cause may pass.
export async function attempt(what, action) {
  clearFailure();
  try {
    await action();
  } catch (error) {
    setText("failure", `Could not ${what}: ${error.message}.`);
    failureTimer = setTimeout(clearFailure, FAILURE_SHOWN_MS);
  }
}
