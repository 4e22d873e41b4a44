// The fleet page in a tab, with a memory of everything that it has blamed.
import { launch, Tab } from "./browser.js";
import { holdfast, runToEnd, until } from "./processes.js";

/** Runs in the page. */
function rememberBlame() {
  const blamed = (window.blamed = new Map());
  new MutationObserver(() => {
    for (const shown of document.querySelectorAll(":is(.finding, tr):is(.warning, .bad)"))
      blamed.set(shown.id, shown.textContent);
  }).observe(document, { subtree: true, childList: true });
}

export class FleetPage extends Tab {
  static async show(scope, place, viewport = { width: 1360, height: 900 }) {
    const options = { inPage: [rememberBlame], viewport };
    return new FleetPage((await Tab.open(await launch(scope), `http://${place}/`, options)).page);
  }

  /** Waits until an element's classes and text, joined by a space, match. */
  expect(id, pattern) {
    const read = () =>
      this.page.evaluate((name) => {
        const shown = document.getElementById(name);
        return `${shown?.className} ${shown?.innerText.replace(/\s+/g, " ")}`;
      }, id);
    return until(`#${id} to match ${pattern}`, async () => new RegExp(pattern).test(await read()), read);
  }

  expectFinding(area, level, words) {
    return this.expect(`${area}-finding`, `finding ${level} .*${words}`);
  }

  forgetBlame() {
    return this.page.evaluate(() => window.blamed.clear());
  }

  /** The last words of each card and row that has been amber or red, other than `ids`. */
  async blamedBeside(...ids) {
    const blamed = await this.page.evaluate(() => [...window.blamed]);
    return blamed.filter(([id]) => !ids.includes(id));
  }
}

export function runStatus(scope, ...args) {
  return runToEnd(scope, holdfast, ["status", ...args]);
}
