import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { assertFaithful, longestGapMs, scopedTest } from "./rig/checks.js";
import { lossyLink, startFleet } from "./rig/fleet.js";
import { until } from "./rig/processes.js";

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
