// What one page leaves to the next in the same tab.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { webcrypto } from "node:crypto";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runInNewContext } from "node:vm";

const source = fileURLToPath(new URL("../src/page/memory.ts", import.meta.url));
const script = `${execFileSync("esbuild", [source, "--bundle", "--global-name=page"])}; page`;
const seat = { holder: "1", proof: "2", contact: "relay:443" };

function openTab(hasStorage) {
  const stored = new Map();
  const tab = {
    URLSearchParams,
    crypto: webcrypto,
    location: { hash: "#ticket=first", search: "" },
    history: { state: null, replaceState: (state) => (tab.history.state = structuredClone(state)) },
    performance: { getEntriesByType: () => [{ type: "reload" }] },
    sessionStorage: hasStorage && {
      getItem: stored.get.bind(stored),
      setItem: stored.set.bind(stored),
      removeItem: stored.delete.bind(stored),
    },
    load() {
      const events = new EventTarget();
      const page = runInNewContext(script, {
        ...tab,
        addEventListener: events.addEventListener.bind(events),
      });
      page.inherit();
      return { ...page, fire: (type) => events.dispatchEvent(new Event(type)) };
    },
  };
  return tab;
}

for (const hasStorage of [true, false]) {
  test(`a new link keeps the seat and drops the pass, ${hasStorage ? "with" : "without"} storage`, () => {
    const tab = openTab(hasStorage);
    const page = tab.load();
    page.remember({ seat, pass: "for the first", forum: { of: "the first" } });
    tab.location.hash = "#ticket=second";
    tab.history.state = null;
    page.fire("hashchange");
    page.remember({ pass: "for the first, renewed" });
    page.fire("pagehide");
    const { tab: key, ...kept } = structuredClone(tab.load().recall());
    assert.deepEqual(kept, { seat, pass: undefined, forum: undefined });
    assert.equal(key, page.recall().tab);
  });
}
