// A lecture's reserve relay, as a student's page finds it with no control service.
import assert from "node:assert/strict";
import { dirname, join } from "node:path";
import { launch, Tab } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { scopedTest } from "./rig/checks.js";
import { startServer } from "./rig/fleet.js";
import { freePort, until } from "./rig/processes.js";

scopedTest("a page uses a reserve only once the lecture's own relays are full", async (scope) => {
  const campus = await startCampus(scope);
  const folder = dirname(campus.config);
  const files = ["--config", join(folder, "hosts.toml"), "--state-dir", folder];
  const startRelay = (id, ...args) => startServer(scope, ["relay", ...files, "--id", id, ...args]);
  const { link } = await campus.book("physics");
  // A larger class would be given the fourth relay at once.
  const [, from, end] = (await campus.run("lecture", "list")).split(/\s+/);
  const booking = ["--stream", "physics", "--from", from, "--until", end, "--input", "test"];
  await campus.run("lecture", "add", ...booking, "--class-size", 5);
  const opens = async (port) =>
    (await fetch(`http://127.0.0.1:${port}/join?ticket=${link.split("=")[1]}`)).ok;
  await until("its three relays", () => opens(campus.fronts[0].viewer_port));

  const [port, admin] = [await freePort(), `127.0.0.1:${await freePort()}`];
  await startRelay(4, "--listen", `127.0.0.1:${port}`, "--admin-listen", admin);
  await until("the reserve's bulletin", () => opens(port));
  const headers = { Authorization: `Basic ${btoa(campus.page.split("@")[0])}` };
  async function atReserve(name) {
    const text = await (await fetch(`http://${admin}/metrics`, { headers })).text();
    return Number(new RegExp(`^holdfast_relay_${name}\\S* (\\d+)`, "m").exec(text)[1]);
  }
  const first = await Tab.open(await launch(scope), link);
  await first.watch(90);
  assert.equal(await atReserve("lectures"), 0);
  await first.page.close();

  await campus.control.run.stop();
  for (const [index, relay] of campus.relays.entries()) {
    await relay.run.stop();
    await startRelay(index + 1, "--max-viewers", 0, "--admin-listen", "127.0.0.1:0");
  }
  await (await Tab.open(await launch(scope), link)).watch(30);
  await until("a member at the reserve", async () => (await atReserve("members")) === 1);
});
