// Data that a view asks for while it draws. The page is drawn again when an answer comes.
import { get } from "./api.js";
import { empty } from "./dom.js";
import { capital } from "./words.js";

const RETRY_MS = 2000;
export const arrivals = new EventTarget();

// Holds one answer. It never gives that of another path, nor one from before a failure.
export class Remote {
  value = null;
  error = null;
  #isRefused = false;
  #path = null;
  #version = null;
  #request = null;
  #answeredMs = 0;

  // `load(path, previous)` may build on the previous value.
  constructor(load = (path) => get(path)) {
    this.load = load;
  }

  // Fetches again whenever `version` has changed, and soon after a failure or a value that `isPartial`.
  at(path, version) {
    if (path !== this.#path) [this.#path, this.value, this.error, this.#request, this.#version] = [path, null, null, null, null];
    const isDue = this.error || this.value?.isPartial ? Date.now() - this.#answeredMs > RETRY_MS : this.value === null || version !== this.#version;
    if (isDue && !this.#request) this.#fetch(version);
    return this;
  }

  async #fetch(version) {
    const request = (this.#request = this.load(this.#path, this.value));
    const [value, error, status] = await request.then((answer) => [answer, null], (failure) => [null, failure.message, failure.status]);
    if (request !== this.#request) return;
    [this.value, this.error, this.#request, this.#version, this.#answeredMs] = [value, error, null, version, Date.now()];
    this.#isRefused = status === 400 || status === 404;
    arrivals.dispatchEvent(new Event("arrival"));
  }

  shown(build) {
    if (this.error) return empty(this.#isRefused ? `${capital(this.error)}.` : `This cannot be read just now: ${this.error}.`);
    return this.value ? build(this.value) : empty("Loading…");
  }
}
