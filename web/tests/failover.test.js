import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { assertFaithful, longestGapMs, sideBySide } from "./rig/checks.js";
import { cleanLink, lossyLink, startFleet } from "./rig/fleet.js";
import { sleep, until } from "./rig/processes.js";

const scopedTest = sideBySide(3);

for (const name of ["chromium", "firefox"]) {
  scopedTest(
    `${name} verifies frames through 8% loss, and goes on when its relay is killed`,
    async (scope, note) => {
      const fleet = await startFleet(scope, { relays: 3, link: lossyLink });
      const tab = await Tab.open(await launch(scope, name), fleet.url);

      const before = await tab.watch(240);
      assert.equal(before.carrier, "WebTransport");
      assert.ok(before.loss > 0.02, `the link loses packets, but the viewer counts ${before.loss}`);
      await tab.screenshot(`synthetic-${name}`);

      const killedAt = Date.now();
      await fleet.relays[before.relay].stop("SIGKILL");
      const after = await tab.watch(150);
      assert.notEqual(after.relay, before.relay);
      assert.equal(after.supportCode, before.supportCode, "it is the same viewer, not a restarted one");
      await assertFaithful(fleet, tab);
      note(`the failover took ${longestGapMs(await tab.pictures(), killedAt)} ms`);

      await tab.page.close();
      await until("the support code in the relay's log", () =>
        fleet.relays[after.relay].log.includes(after.supportCode),
      );
    },
  );
}

function countUnfinishedHandshakes() {
  self.unfinished = 0;
  self.WebTransport = class extends WebTransport {
    constructor(...args) {
      super(...args);
      self.unfinished += 1;
      this.ready.then(
        () => (self.unfinished -= 1),
        () => undefined,
      );
    }
  };
}

scopedTest("after three outages of 5 s, Chromium still has a spare for its relay", async (scope, note) => {
  const fleet = await startFleet(scope, { relays: 3, link: cleanLink });
  const tab = await Tab.open(await launch(scope), fleet.url, { inWorker: countUnfinishedHandshakes });
  await tab.watch(60);
  for (let outage = 0; outage < 3; outage++) {
    fleet.links("outage 5000");
    await sleep(5000);
    await tab.watch(90);
  }
  await tab.until("a spare on WebTransport", async () => {
    const { hasSpare, carrier } = await tab.status();
    return hasSpare && carrier === "WebTransport";
  });
  assert.ok((await tab.inWorker(() => self.unfinished)) <= 5, "Chromium punishes unfinished handshakes");

  const before = await tab.watch();
  const killedAt = Date.now();
  await fleet.relays[before.relay].stop("SIGKILL");
  const after = await tab.watch(90);
  assert.notEqual(after.relay, before.relay);
  assert.equal(after.carrier, "WebTransport");
  await assertFaithful(fleet, tab);
  note(`the failover took ${longestGapMs(await tab.pictures(), killedAt)} ms`);
});

/** Puppeteer's own interception cannot do this, since it often fails to release a Worker's requests. */
function delayJoins(ms) {
  const realFetch = window.fetch;
  window.delayedJoins = 0;
  window.fetch = async (url, options) => {
    if (new URL(url, location.href).pathname === "/join") {
      await new Promise((resolve) => setTimeout(resolve, ms));
      window.delayedJoins += 1;
    }
    return realFetch(url, options);
  };
}

scopedTest("a page that reloads keeps its seat in a full lecture", async (scope) => {
  const fleet = await startFleet(scope, { relayArgs: ["--max-viewers", 1] });
  const browser = await launch(scope);
  const seated = await Tab.open(browser, fleet.url);
  const before = await seated.watch();
  const waiting = await Tab.open(await launch(scope), fleet.url);
  await waiting.untilState("full");

  // Long enough away for the other to ask again.
  await seated.page.evaluateOnNewDocument(delayJoins, 3000);
  await seated.page.reload();
  assert.equal((await seated.watch()).supportCode, before.supportCode);
  assert.ok((await seated.page.evaluate(() => window.delayedJoins)) > 0);
  assert.ok(!(await seated.seen("states")).includes("full"));
  assert.equal((await waiting.look()).state, "full");
});
