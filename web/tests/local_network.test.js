import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { launch, Tab } from "./rig/browser.js";
import { scopedTest } from "./rig/checks.js";
import { startFleet } from "./rig/fleet.js";
import { closeWith, until } from "./rig/processes.js";

/** Chromium takes `publicPorts` of loopback for public addresses, and the other relays for private ones. */
function launchAmong(scope, fleet, publicPorts) {
  const ports = new Set([...publicPorts, ...fleet.relays.map((relay) => relay.viewer_port)]);
  const spaces = [...ports].map(
    (port) => `127.0.0.1:${port}=${publicPorts.includes(port) ? "public" : "local"}`,
  );
  return launch(scope, "chromium", { args: [`--ip-address-space-overrides=${spaces.join(",")}`] });
}

scopedTest("a public page asks for its private relays before it needs them", async (scope) => {
  const fleet = await startFleet(scope, { relays: 2 });
  const browser = await launchAmong(scope, fleet, [fleet.relays[0].viewer_port]);
  const noteFetches = () => {
    const { fetch } = window;
    window.fetched = [];
    window.fetch = (url, options) => window.fetched.push(url) && fetch(url, options);
  };
  const tab = await Tab.open(browser, fleet.url, { inPage: [noteFetches] });
  assert.equal((await tab.watch()).relay, 0);
  await until("the window's request to the private relay", async () =>
    (await tab.frame.evaluate(() => window.fetched)).includes(`${fleet.relays[1].url}recorders`),
  );
});

scopedTest("a frame that is allowed the local network fails over to a private relay", async (scope) => {
  const fleet = await startFleet(scope, { relays: 2 });
  const course = createServer((_, response) => {
    response.setHeader("Content-Type", "text/html");
    response.end(`<iframe src="${fleet.url}" allow="local-network; local-network-access"></iframe>`);
  }).listen(0, "127.0.0.1");
  await once(course, "listening");
  closeWith(scope, course);
  const origin = `http://127.0.0.1:${course.address().port}`;
  const browser = await launchAmong(scope, fleet, [course.address().port, fleet.relays[0].viewer_port]);
  const session = await browser.target().createCDPSession();
  await session.send("Browser.setPermission", {
    origin,
    permission: { name: "local-network" },
    setting: "granted",
  });

  const { page } = await Tab.open(browser, origin);
  const tab = new Tab(page, await page.waitForFrame(fleet.url));
  assert.equal((await tab.watch()).relay, 0);
  await fleet.relays[0].stop("SIGKILL");
  assert.equal((await tab.watch(90)).relay, 1);
});
