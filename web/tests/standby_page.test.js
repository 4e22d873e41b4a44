// The fleet pages of two encoders, and `status`, through a takeover.
import assert from "node:assert/strict";
import { scopedTest } from "./rig/checks.js";
import { startViewers } from "./rig/crowd.js";
import { FleetPage, runStatus } from "./rig/fleet_page.js";
import { sleep } from "./rig/processes.js";
import { startStandbyFleet } from "./rig/standby_fleet.js";

scopedTest("the standby's page says what it is, and status follows the leader", async (scope) => {
  const { config, encoders, relays } = await startStandbyFleet(scope);
  const status = (...args) => runStatus(scope, "--config", config, ...args);
  startViewers(
    scope,
    relays.map(({ run }) => run),
    4,
  );

  const page = await FleetPage.show(scope, `127.0.0.1:${encoders[1].ports.admin}`);
  await page.expect("role", "Standby");
  await page.expectFinding("encoder", "good", "This encoder is the standby. The standby is ready");
  await page.expectFinding("relays", "good", " 3 relays attached");
  await page.expectFinding("links", "good", "of 12 viewers");
  await page.forgetBlame();
  await sleep(8000);
  await page.screenshot("fleet-standby");
  assert.deepEqual(await page.blamedBeside(), []);
  const before = await status();
  assert.equal(before.code, 0, before.text);
  assert.match(before.text, /This encoder leads. The standby is ready/);

  await encoders[0].kill();
  await page.expect("role", "Leader");
  await page.expectFinding("encoder", "warning", "It took over .* The other has been down");
  await sleep(15_000);
  await page.screenshot("fleet-takeover");
  assert.deepEqual(await page.blamedBeside("encoder-finding"), []);
  assert.equal((await status()).code, 1);

  await encoders[0].start();
  const after = await status("--wait", 40);
  assert.equal(after.code, 0, after.text);
  assert.match(after.text, /This encoder leads. It took over .* The standby is ready/);
});
