import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { request } from "node:http";
import { postCaption, watchCaptions } from "./rig/captions.js";
import { scopedTest } from "./rig/checks.js";
import { openAsDevice, startEngine } from "./rig/device.js";
import { until } from "./rig/processes.js";
import { startStandbyFleet } from "./rig/standby_fleet.js";

process.env.HOLDFAST_RELAY_THREADS = "2";
process.env.HOLDFAST_RELAY_EGRESS_MBPS = "1000000";
// At such a cap a thread has the fewest seats, and so many waiting tabs make the next one wake.
const capMbps = 1000;
const fewestSeats = 16;

async function openIdleTab(url) {
  const headers = {
    Connection: "Upgrade",
    Upgrade: "websocket",
    "Sec-WebSocket-Version": 13,
    "Sec-WebSocket-Key": randomBytes(16).toString("base64"),
  };
  const call = request(`${url}watch?tab=${randomBytes(8).toString("hex")}`, { headers }).end();
  return (await once(call, "upgrade"))[1].on("error", () => {}).unref();
}

for (const name of ["chromium", "firefox"]) {
  scopedTest(`${name} is moved to a second thread, and has its picture and captions`, async (scope) => {
    const [fleet, engine] = await Promise.all([
      startStandbyFleet(scope, { relays: 1, encoderArgs: () => ["--max-mbps", capMbps] }),
      startEngine(scope, name),
    ]);
    const metrics = async () =>
      (await fetch(`http://127.0.0.1:${fleet.relays[0].ports.admin}/metrics`)).text();
    await fleet.leader();
    await until("the cap", async () => (await metrics()).includes(`relay_cpu_seats ${2 * fewestSeats}\n`));
    assert.equal((await postCaption(fleet.url, "before")).status, 202);
    const fill = () => Promise.all(Array.from({ length: fewestSeats }, () => openIdleTab(fleet.url)));
    await fill();

    const tab = await openAsDevice(scope, engine, fleet.url, { inPage: [watchCaptions] });
    const shows = (line) => async () =>
      (await tab.page.evaluate(() => window.lines)).some(({ text }) => text === line);
    await tab.watch(3);
    await tab.until("the line that it had to ask for", shows("before"));
    assert.equal((await postCaption(fleet.url, "after")).status, 202);
    await tab.until("the line that was sent to all", shows("after"));
    assert.match((await tab.status()).carrier, /webtransport/i);
    const sections = async () => (await fleet.events("promoted")).map(({ count }) => count);
    await tab.until("to be a member", async () => (await sections()).length > 0);
    assert.deepEqual(new Set(await sections()), new Set([1]));
  });
}
