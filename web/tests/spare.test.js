// One relay fault after another, each of which the spare must hide. Set FAULTS for a longer run.
import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { assertFaithful, longestGapMs, sideBySide } from "./rig/checks.js";
import { startFleet } from "./rig/fleet.js";
import { sleep } from "./rig/processes.js";

const scopedTest = sideBySide(2);

const faultCount = Number(process.env.FAULTS ?? 4);

function pause(ms) {
  return async (relay) => {
    process.kill(relay.pid, "SIGSTOP");
    await sleep(ms);
    process.kill(relay.pid, "SIGCONT");
  };
}

function cutFromViewers(ms) {
  return async (relay) => {
    relay.link(`outage ${ms}`);
    await sleep(ms);
  };
}

const faults = [pause(1000), cutFromViewers(2500), pause(2500), cutFromViewers(1000)];

for (const name of ["chromium", "firefox"]) {
  scopedTest(`${name} leaves each relay that fails, and stays on WebTransport`, async (scope, note) => {
    const fleet = await startFleet(scope, { relays: 4, link: ["--loss-pct", 2, "--rtt-ms", 100] });
    const tab = await Tab.open(await launch(scope, name), fleet.url);
    const settle = () =>
      tab.until("membership and a spare", async () => {
        const status = await tab.status();
        return status?.member && status.hasSpare && status.carrier === "WebTransport";
      });
    await tab.watch(90);

    const gaps = [];
    for (let count = 0; count < faultCount; count++) {
      await settle();
      const { relay } = await tab.status();
      const since = Date.now();
      await faults[count % faults.length](fleet.relays[relay]);
      await tab.watch(45);
      assert.notEqual((await tab.status()).relay, relay);
      gaps.push(longestGapMs(await tab.pictures(), since));
    }
    await assertFaithful(fleet, tab);
    note(`the longest gaps were ${gaps.join(", ")} ms`);
  });
}
