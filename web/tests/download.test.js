import assert from "node:assert/strict";
import { launch, observe, Tab } from "./rig/browser.js";
import { assertFaithful, scopedTest } from "./rig/checks.js";
import { startFleet } from "./rig/fleet.js";
import { startProxy } from "./rig/site.js";

scopedTest("a page fetches the core again when its download stalls", async (scope) => {
  const fleet = await startFleet(scope);
  const page = await (await launch(scope)).newPage();
  await page.evaluateOnNewDocument(observe);
  const devtools = await page.createCDPSession();
  let downloads = 0;
  // The first Worker asks at the page's address, and then at the relay's.
  devtools.on("Fetch.requestPaused", async ({ requestId }) => {
    if (++downloads > 2) await devtools.send("Fetch.continueRequest", { requestId });
  });
  await devtools.send("Fetch.enable", { patterns: [{ urlPattern: "*/viewer.wasm" }] });
  await page.goto(fleet.url, { timeout: 120_000 });

  const tab = new Tab(page);
  await tab.watch();
  assert.equal(downloads, 3);
  await assertFaithful(fleet, tab);
});

for (const file of ["worker.js", "viewer.wasm", "dav1d.wasm"]) {
  scopedTest(`a page whose relay dies as it asks for ${file} plays from another`, async (scope) => {
    const encoderArgs = ["--input", "lavfi:testsrc2=s=320x180"];
    const [fleet, browser] = await Promise.all([
      startFleet(scope, { relays: 2, encoderArgs }),
      launch(scope),
    ]);
    let isDead = false;
    const url = await startProxy(scope, fleet.url, (path, headers, body) => {
      isDead ||= path === `/${file}`;
      if (isDead) return [502, {}, ""];
      return path === "/worker.js" ? [200, headers, `delete self.VideoDecoder;\n${body}`] : undefined;
    });
    const tab = await Tab.open(browser, url);
    await tab.watch(5);
    assert.ok(isDead);
  });
}
