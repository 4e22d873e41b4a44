// A page that is worked by keyboard alone.
import { readdirSync, renameSync, statSync } from "node:fs";
import { join } from "node:path";
import { Tab } from "./browser.js";
import { until } from "./processes.js";

export class KeyboardTab extends Tab {
  /** The text of all that matches and can be seen. */
  texts(selector) {
    const read = (all) => all.filter((each) => each.checkVisibility()).map((each) => each.textContent.trim());
    return this.frame.$$eval(selector, read);
  }

  /** A page that is out of sight may not look for news. */
  async untilShown(selector, pattern) {
    await this.page.bringToFront();
    const read = async () => (await this.texts(selector)).join("\n");
    return until(`${pattern} in ${selector}`, async () => pattern.test(await read()), read);
  }

  async reach(selector) {
    await this.page.bringToFront();
    await until(`${selector} to take the focus`, () =>
      this.frame.evaluate((wanted) => {
        const target = document.querySelector(wanted);
        if (!target || target.tabIndex < 0 || target.ariaDisabled === "true") return false;
        target.focus();
        return document.activeElement === target;
      }, selector),
    );
  }

  async press(selector, key = "Enter") {
    await this.reach(selector);
    await this.page.keyboard.press(key);
  }

  async type(selector, text) {
    await this.reach(selector);
    await this.frame.$eval(selector, (field) => field.select());
    await this.page.keyboard.type(text);
  }
}

/** The path of a file with that ending, once the browser has saved all of it. Each is given once. */
export async function untilSaved(folder, ending) {
  const isWhole = (name) =>
    name.endsWith(ending) &&
    !name.startsWith("taken") &&
    statSync(join(folder, name), { throwIfNoEntry: false })?.size > 0;
  const name = await until(`a download of ${ending}`, () => readdirSync(folder).find(isWhole));
  const path = join(folder, `taken-${Date.now()}-${name}`);
  renameSync(join(folder, name), path);
  return path;
}
