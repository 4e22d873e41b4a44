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
  await page.expect("role", "Encoder 2: Standby");
  await page.expect("other", "Encoder 1: Leader");
  const firstsPage = `127.0.0.1:${encoders[0].ports.admin}`;
  assert.equal(await page.page.$eval("#other", (link) => link.href), `http://${firstsPage}/`);
  const first = await FleetPage.show(scope, firstsPage, { width: 390, height: 844 });
  await first.expect("role", "Encoder 1: Leader");
  await page.expectFinding("encoder", "good", "Encoder 1 leads. The standby, encoder 2, is ready");
  await page.expectFinding("relays", "good", " 3 relays attached");
  await page.expectFinding("links", "good", "of 12 viewers");
  await page.forgetBlame();
  await sleep(8000);
  await page.screenshot("fleet-standby");
  assert.deepEqual(await page.blamedBeside(), []);
  const before = await status();
  assert.equal(before.code, 0, before.text);
  assert.match(before.text, /Encoder 1 leads. The standby, encoder 2, is ready/);
  assert.match(
    before.text,
    new RegExp(`Encoder 2 has its page at http://127.0.0.1:${encoders[1].ports.admin}/`),
  );
  const [number, state] = await first.page.$$eval("#relay-1 td", (cells) =>
    cells.map((cell) => cell.getBoundingClientRect().toJSON()),
  );
  assert.ok(number.top === state.top && state.right <= 390, "a phone shows the state beside the number");
  await first.screenshot("fleet-phone");

  await first.page.evaluate(() => (window.fetch = async () => new Response("", { status: 401 })));
  await first.expect("freshness", "sign in again");
  assert.equal(await first.text("role"), "Encoder 1", "one that refuses the token has answered");
  await first.page.reload();
  await first.expect("role", "Encoder 1: Leader");

  await encoders[0].kill();
  await page.expect("role", "Encoder 2: Leader");
  await first.expect("role", "Encoder 1: No answer");
  await page.expectFinding("encoder", "warning", "It took over .* Encoder 1 has been down");
  await sleep(15_000);
  await page.screenshot("fleet-takeover");
  assert.deepEqual(await page.blamedBeside("encoder-finding"), []);
  assert.equal((await status()).code, 1);
  const { fps } = (await encoders[1].status()).history;
  assert.ok(
    fps.slice(-23, -18).every((rate) => rate > 0),
    `the time before the takeover is not drawn as zero: ${fps}`,
  );

  await encoders[0].start();
  const after = await status("--wait", 40);
  assert.equal(after.code, 0, after.text);
  assert.match(after.text, /Encoder 2 leads. It took over .* The standby, encoder 1, is ready/);
});
