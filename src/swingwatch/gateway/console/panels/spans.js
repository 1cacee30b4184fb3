// The controls that move a view through time, and those that export any span.
import { attempt } from "../api.js";
import { byId } from "../dom.js";
import { hrefWith, showIn, timeIn, wholeNumber } from "../route.js";

// `nowS` is where Now leads: a time, or null to follow the clock.
export function showPaging(view, untilS, stepS, nowS) {
  showIn(byId(`${view}-until`), untilS);
  byId(`${view}-earlier`).href = hrefWith({ until: Math.max(0, untilS - stepS) });
  byId(`${view}-later`).href = hrefWith({ until: untilS + stepS });
  byId(`${view}-now`).href = hrefWith({ until: nowS });
}

export function showExport(view, options, [fromS, toS]) {
  showIn(byId(`${view}-from`), wholeNumber(options.from) ?? Math.max(0, fromS));
  showIn(byId(`${view}-to`), wholeNumber(options.to) ?? toS);
}

export function bindExport(view, what, save) {
  byId(`${view}-export`).onclick = (click) =>
    click.detail < 2 &&
    attempt(what, async () => {
      const [fromS, toS] = ["from", "to"].map((end) => timeIn(byId(`${view}-${end}`)));
      if (fromS == null || toS == null || fromS >= toS) throw new Error("it needs a start, and a later end");
      await save(fromS, toS);
    });
}
