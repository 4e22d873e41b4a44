// Whom the fleet page and `status` blame for real faults, and whom they must not.
import assert from "node:assert/strict";
import { sideBySide } from "./rig/checks.js";
import { startViewers } from "./rig/crowd.js";
import { startFleet, startRelay } from "./rig/fleet.js";
import { FleetPage, runStatus } from "./rig/fleet_page.js";
import { freePort, holdfast, sleep, start } from "./rig/processes.js";

const scopedTest = sideBySide(5);

// Viewers tell of a freeze for 10 s, and the page takes a few more to believe them.
const aftermathMs = 18_000;

async function watchFleet(scope, relays, viewersEach) {
  const fleet = await startFleet(scope, { relays });
  startViewers(scope, fleet.relays, viewersEach);
  const admin = `127.0.0.1:${fleet.encoder.admin_port}`;
  const page = await FleetPage.show(scope, admin);
  await page.expectFinding("links", "good", `of ${relays * viewersEach} viewers`);
  // Until then the encoder's own start would excuse anything.
  await sleep(aftermathMs);
  await page.forgetBlame();
  return { ...fleet, page, status: () => runStatus(scope, "--admin", admin) };
}

async function pause(server, ms) {
  process.kill(server.pid, "SIGSTOP");
  await sleep(ms);
  process.kill(server.pid, "SIGCONT");
}

scopedTest("a relay that pauses for 1 s is named, and nobody else", async (scope) => {
  const { relays, page } = await watchFleet(scope, 3, 10);
  await pause(relays[1], 1000);
  await page.expectFinding("relays", "warning", "Relay 1 .paused.: Its process stood still for [12] s");
  await sleep(aftermathMs);
  assert.deepEqual(await page.blamedBeside("relays-finding", "relay-1"), []);
});

scopedTest("dead relays are named, the newest first, and each viewer is counted once", async (scope) => {
  const { relays, page, status } = await watchFleet(scope, 5, 6);
  await relays[0].stop("SIGKILL");
  await page.expectFinding("relays", "warning", "Relay 0 .down.* last seen with 6 viewers");
  await relays[3].stop("SIGKILL");
  await page.expectFinding("relays", "warning", "Relay 3 .down.*Also in trouble: relay 0");
  await sleep(aftermathMs);
  await page.screenshot("fleet-dead-relays");
  assert.deepEqual(await page.blamedBeside("relays-finding", "relay-0", "relay-3"), []);
  await page.expectFinding("links", "good", "of 30 viewers");
  const { code, text } = await status();
  assert.equal(code, 1, text);
  assert.match(text, /\n +3 +down .*\n +0 +down /);
});

scopedTest("viewers who leave a paused relay are not counted twice", async (scope) => {
  const { encoder, relays, page } = await watchFleet(scope, 2, 10);
  await pause(relays[0], 4000);
  await page.expectFinding("relays", "warning", "stood still");
  await sleep(5000);
  const { history } = await (await fetch(`http://127.0.0.1:${encoder.admin_port}/status`)).json();
  const counts = history.members.map((members, second) => members + history.guests[second]);
  assert.equal(Math.max(...counts), 20, counts.join());
});

scopedTest(
  "a relay whose uplink flaps or loses packets is named, though a spare parent hides it",
  async (scope) => {
    const { encoder, page } = await watchFleet(scope, 3, 4);
    const relayBehind = async (id, ...impairment) => {
      const port = await freePort();
      const ends = ["--listen", `127.0.0.1:${port}`, "--to", `127.0.0.1:${encoder.fleet_port}`];
      const link = start(scope, holdfast, ["lossy-link", ...ends, "--rtt-ms", 2, ...impairment]);
      await link.firstLine;
      await startRelay(scope, port, id);
      return link;
    };
    const flapping = await relayBehind(3, "--loss-pct", 0);
    await page.expect("relay-3", "Good");
    const flaps = setInterval(() => flapping.stdin.write("outage 1200\n"), 3000);
    scope.defer(() => clearInterval(flaps));
    await page.expect("relay-3", "^(warning|bad) .*(cut off|loses)");
    await relayBehind(4, "--loss-pct", 12);
    await page.expect("relay-4", "loses \\d+% of packets");
    assert.deepEqual(await page.blamedBeside("relays-finding", "relay-3", "relay-4"), []);
  },
);

scopedTest("an encoder that hangs ages the figures, and is then the only one blamed", async (scope) => {
  const { encoder, page } = await watchFleet(scope, 3, 10);
  process.kill(encoder.pid, "SIGSTOP");
  await page.expect("freshness", "does not answer. These figures are [234] s old");
  await page.expect("freshness", "are [6-9] s old");
  process.kill(encoder.pid, "SIGCONT");
  await page.expectFinding("encoder", "warning", "stood still for \\d+ s");
  await sleep(aftermathMs);
  await page.screenshot("fleet-encoder-pause");
  assert.deepEqual(await page.blamedBeside("encoder-finding"), []);
});

scopedTest("one student's losses on WebSocket are put down to that link", async (scope) => {
  const { encoder, relays } = await startFleet(scope, { relays: 2 });
  startViewers(scope, relays, 3, 1);
  const page = await FleetPage.show(scope, `127.0.0.1:${encoder.admin_port}`);
  await page.expectFinding("links", "warning", "1 of 7 viewers on poor links, and 1 on WebSocket.* 1 froze");
  await sleep(5000);
  assert.deepEqual(await page.blamedBeside("links-finding", "source-finding"), []);
  const metrics = await (await fetch(`http://127.0.0.1:${encoder.admin_port}/metrics`)).text();
  assert.match(metrics, /^holdfast_fleet_viewers\{transport="webtransport"\} 6$/m);
});

scopedTest("a relay that drains says so, and a full fleet names its limit", async (scope) => {
  const fleet = await startFleet(scope, { relayArgs: ["--max-viewers", 3] });
  startViewers(scope, fleet.relays, 4);
  const page = await FleetPage.show(scope, `127.0.0.1:${fleet.encoder.admin_port}`);
  await page.expectFinding("capacity", "bad", "refused.*raise relay.max_viewers");
  // Its viewers have nowhere to go, so the drain lasts.
  void fleet.relays[0].stop("SIGTERM");
  await page.expect("relay-0", "Draining");
  await page.expectFinding("relays", "good", "draining: relay 0");
  await page.screenshot("fleet-draining");
});

scopedTest("a change of the admin token asks for a new sign-in", async (scope) => {
  const place = `127.0.0.1:${await freePort()}`;
  const serve = async () => {
    const token = await start(scope, holdfast, ["secret"]).firstLine;
    const args = ["encoder", "--listen", "127.0.0.1:0", "--admin-listen", place];
    const encoder = start(scope, holdfast, args, { env: { HOLDFAST_FLEET_ADMIN_TOKEN: token } });
    await encoder.firstLine;
    return { encoder, token };
  };
  const { encoder, token } = await serve();
  const page = await FleetPage.show(scope, `admin:${token}@${place}`);
  await page.expect("freshness", "Live");
  await encoder.stop();
  const next = await serve();
  await page.expect("freshness", "sign in again");
  await page.screenshot("fleet-signed-out");
  await page.page.authenticate({ username: "admin", password: next.token });
  await Promise.all([page.page.waitForNavigation(), page.page.click("#sign-in")]);
  await page.expect("freshness", "Live");
});
