import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { runInThisContext } from "node:vm";
import { launch, observe, Tab } from "./rig/browser.js";
import { assertFaithful, scopedTest } from "./rig/checks.js";
import { startFleet } from "./rig/fleet.js";
import { serve, startProxy } from "./rig/site.js";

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

scopedTest("a page of another release gets none of this one's files, and reloads itself", async (scope) => {
  const [fleet, browser] = await Promise.all([startFleet(scope), launch(scope)]);
  const script = /v\/\w+\/player.js/.exec(await (await fetch(fleet.url)).text())[0];
  const answer = await fetch(fleet.url + script);
  assert.match(answer.headers.get("cache-control"), /immutable/);
  const player = await answer.text();
  let pages = 0;
  // The relay is upgraded just after it has served the page and its script.
  const url = await startProxy(scope, fleet.url, (path, headers, body) => {
    if (path === "/player.js") return [200, { "content-type": "text/javascript" }, player];
    if (path === "/" && ++pages === 1)
      return [200, headers, String(body).replace(script, "v/0123/player.js")];
  });
  const tab = await Tab.open(browser, url);
  await tab.page.waitForSelector("[data-state=live]", { timeout: 60_000 });
  assert.equal(pages, 2);
});

scopedTest("a download that stalls half-way is made again at another relay", async (scope) => {
  const source = fileURLToPath(new URL("../src/worker/download.ts", import.meta.url));
  const script = execFileSync("esbuild", [source, "--bundle", "--global-name=exported", "--log-level=error"]);
  const { download, useMirrors } = runInThisContext(`${script}; exported`);
  const stalled = await serve(scope, (_, response) => response.write("the start"));
  const well = await serve(scope, (_, response) => response.end("the whole"));
  globalThis.location = new URL("http://127.0.0.1/");
  useMirrors([stalled, well].map((server) => `127.0.0.1:${server.address().port}`));
  const bytes = await Promise.race([download("opus.wasm"), sleep(25_000, "", { ref: false })]);
  assert.equal(Buffer.from(bytes).toString(), "the whole");
});
