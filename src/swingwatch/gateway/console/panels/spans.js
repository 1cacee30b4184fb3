// The controls that move a view through time, and those that export any span.
import { attempt } from "../api.js";
import { byId } from "../dom.js";
import { hrefWith, showIn, timeIn, wholeNumber } from "../route.js";

export function showUntil(view, untilS, overview) {
  byId(`${view}-until`).max = Math.ceil(overview.time);
  showIn(byId(`${view}-until`), untilS);
}

// `nowS` is where Now leads: a time, or null to follow the clock.
export function showPaging(view, untilS, stepS, overview, nowS) {
  showUntil(view, untilS, overview);
  const movedTo = (until) => hrefWith({ until, from: null, to: null }); // the export follows the span that is drawn
  byId(`${view}-earlier`).href = movedTo(Math.max(0, untilS - stepS));
  byId(`${view}-later`).href = movedTo(untilS + stepS < overview.time ? untilS + stepS : nowS);
  byId(`${view}-now`).href = movedTo(nowS);
}

let presentS = Infinity;

export function showExport(view, { overview, options }, [fromS, toS]) {
  presentS = Math.floor(overview.time);
  showIn(byId(`${view}-from`), wholeNumber(options.from) ?? Math.max(0, fromS));
  showIn(byId(`${view}-to`), wholeNumber(options.to) ?? toS);
}

export function bindExport(view, what, save) {
  byId(`${view}-export`).onclick = (click) =>
    click.detail < 2 &&
    attempt(what, async () => {
      const [fromS, toS] = ["from", "to"].map((end) => timeIn(byId(`${view}-${end}`)));
      if (fromS >= toS) throw new Error("the span must end after it starts");
      if (fromS >= presentS) throw new Error("that span has not begun yet");
      await save(fromS, Math.min(toS, presentS)); // so that the file is named for what it holds
    });
}
