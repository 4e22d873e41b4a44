import assert from "node:assert/strict";
import { launch, observe, Tab } from "./rig/browser.js";
import { assertFaithful, scopedTest } from "./rig/checks.js";
import { startFleet } from "./rig/fleet.js";

scopedTest("a page fetches the core again when its download stalls", async (scope) => {
  const fleet = await startFleet(scope);
  const page = await (await launch(scope)).newPage();
  await page.evaluateOnNewDocument(observe);
  const devtools = await page.createCDPSession();
  let downloads = 0;
  devtools.on("Fetch.requestPaused", async ({ requestId }) => {
    if (++downloads > 1) await devtools.send("Fetch.continueRequest", { requestId });
  });
  await devtools.send("Fetch.enable", { patterns: [{ urlPattern: "*/viewer.wasm" }] });
  await page.goto(fleet.url, { timeout: 120_000 });

  const tab = new Tab(page);
  await tab.watch();
  assert.equal(downloads, 2);
  await assertFaithful(fleet, tab);
});
