// The fleet pages of two encoders, and `status`, through a takeover.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { scopedTest } from "./rig/checks.js";
import { startViewers } from "./rig/crowd.js";
import { FleetPage, runStatus } from "./rig/fleet_page.js";
import { freePort, holdfast, makeFolder, sleep, start } from "./rig/processes.js";

scopedTest("the standby's page says what it is, and status follows the leader", async (scope) => {
  const place = async () => `127.0.0.1:${await freePort()}`;
  const fleetPlaces = [await place(), await place()];
  const admins = [await place(), await place()];
  const config = join(makeFolder(scope), "fleet.toml");
  const sections = [
    `[fleet]\nencoder = ${JSON.stringify(fleetPlaces)}`,
    ...[0, 1].map(
      (at) => `[encoders.${at + 1}]\nlisten = "${fleetPlaces[at]}"\nadmin_listen = "${admins[at]}"`,
    ),
    ...[0, 1, 2].map((id) => `[relays.${id}]\nlisten = "127.0.0.1:0"\nadmin_listen = "127.0.0.1:0"`),
  ];
  writeFileSync(config, sections.join("\n"));
  const serve = async (role, id) => {
    const server = start(scope, holdfast, [role, "--config", config, "--id", id]);
    return Object.assign(server, JSON.parse(await server.firstLine));
  };
  const status = (...args) => runStatus(scope, "--config", config, ...args);
  const [leader] = await Promise.all([serve("encoder", 1), serve("encoder", 2)]);
  startViewers(scope, await Promise.all([0, 1, 2].map((id) => serve("relay", id))), 4);

  const page = await FleetPage.show(scope, admins[1]);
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

  await leader.stop("SIGKILL");
  await page.expect("role", "Leader");
  await page.expectFinding("encoder", "warning", "It took over .* The other has been down");
  await sleep(15_000);
  await page.screenshot("fleet-takeover");
  assert.deepEqual(await page.blamedBeside("encoder-finding"), []);
  assert.equal((await status()).code, 1);

  await serve("encoder", 1);
  const after = await status("--wait", 40);
  assert.equal(after.code, 0, after.text);
  assert.match(after.text, /This encoder leads. It took over .* The standby is ready/);
});
