// Course pages, proxies and links that stand in the player's way. It plays, or it names the cause.
import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { sideBySide } from "./rig/checks.js";
import { asSafariBefore26, openAsDevice, startEngine } from "./rig/device.js";
import { startEncoder, startFleet, startRelay } from "./rig/fleet.js";
import { makeClapper, watchSound } from "./rig/media.js";
import { freePort, holdfast, sleep, start } from "./rig/processes.js";
import { openInCourse, startProxy } from "./rig/site.js";

const scopedTest = sideBySide(2);

function countWorkers() {
  window.workers = 0;
  window.Worker = class extends Worker {
    constructor(...args) {
      window.workers += 1;
      super(...args);
    }
  };
}

function withOnlyContact(url, headers, body) {
  return [200, headers, JSON.stringify({ ...JSON.parse(body), contacts: [new URL(url).host] })];
}

scopedTest("a sandbox or a proxy that stops the player is named, and starts few Workers", async (scope) => {
  const [fleet, browser] = await Promise.all([startFleet(scope), launch(scope)]);
  const counting = { inPage: [countWorkers] };
  const sandboxed = await openInCourse(scope, browser, fleet.url, 'sandbox="allow-scripts"');
  await sandboxed.untilState("sandboxed");
  assert.match(await sandboxed.text("advice"), /allow-same-origin/);
  const allowed = await openInCourse(scope, browser, fleet.url, 'sandbox="allow-scripts allow-same-origin"');
  await allowed.watch(5);
  await allowed.page.close();

  const retype = (path, _, body) =>
    path.endsWith(".wasm") ? [200, { "content-type": "application/octet-stream" }, body] : undefined;
  const retyped = await Tab.open(browser, await startProxy(scope, fleet.url, retype));
  await retyped.watch(5);
  await retyped.page.close();

  const withoutScript = (path) => (path === "/player.js" ? [403, {}, "Blocked"] : undefined);
  assert.match(
    await (await Tab.open(browser, await startProxy(scope, fleet.url, withoutScript))).text("advice"),
    /blocking/,
  );

  for (const file of ["worker.js", "viewer.wasm"]) {
    let isBlocked = true;
    // Every relay that the page is told of is behind the proxy.
    const url = await startProxy(scope, fleet.url, (path, headers, body) => {
      if (isBlocked && path === "/join") return withOnlyContact(url, headers, body);
      return isBlocked && path === `/${file}` ? [403, {}, "Blocked"] : undefined;
    });
    const tab = await Tab.open(browser, url, counting);
    await tab.untilState("cannotStart");
    assert.ok((await tab.text("aside")).includes(file));
    await tab.screenshot("cannotStart");
    assert.ok((await tab.page.evaluate(() => window.workers)) <= 3);
    isBlocked = false;
    await tab.watch(5);
    await tab.page.close();
  }
});

scopedTest("a network that lets the page through and not the stream is named", async (scope) => {
  const [fleet, browser] = await Promise.all([startFleet(scope), launch(scope)]);
  let isBlocked = true;
  // Nothing listens for UDP on the proxy's port, and it answers 403 to WebSocket.
  const url = await startProxy(scope, fleet.url, (path, headers, body) => {
    if (path !== "/join" || !isBlocked) return undefined;
    return withOnlyContact(url, headers, body);
  });
  const tab = await Tab.open(browser, url);
  await tab.untilState("blocked");
  assert.match(await tab.text("headline"), /network/);
  await tab.screenshot("blocked");
  isBlocked = false;
  await tab.watch(5);
});

scopedTest(
  "before there is an encoder the lecture has not started, and after its loss it has",
  async (scope) => {
    const port = await freePort();
    const [relay, browser] = await Promise.all([startRelay(scope, port, 0), launch(scope)]);
    const tab = await Tab.open(browser, relay.url);
    await tab.untilState("notStarted");
    assert.deepEqual(await tab.seen("states"), ["joining", "notStarted"]);
    const encoder = await startEncoder(scope, [], port);
    await tab.watch(5);
    await encoder.stop("SIGKILL");
    await tab.untilState("encoderLost");
    const late = await Tab.open(browser, relay.url);
    await late.untilState("encoderLost");
    assert.deepEqual(await late.seen("states"), ["joining", "encoderLost"]);
  },
);

for (const name of ["chromium", "firefox"]) {
  scopedTest(`${name} keeps its seat and its pass when the course page is reloaded`, async (scope) => {
    const env = { HOLDFAST_ACCESS_SIGNING_KEYS: await start(scope, holdfast, ["secret"]).firstLine };
    const ticket = (...args) => start(scope, holdfast, ["ticket", "--bare", ...args], { env }).firstLine;
    const fleet = await startFleet(scope, { relayEnv: env, relayArgs: ["--max-viewers", 1] });
    const first = await ticket("--valid", "5m");
    let link = `${fleet.url}#ticket=${first}`;
    let tab = await openInCourse(scope, await launch(scope, name), () => link);
    const { supportCode } = await tab.watch(5);

    // The link's ticket may have expired by now, so it must not be shown again.
    const asked = () => performance.getEntriesByType("resource").map((entry) => entry.name);
    tab = await tab.reload();
    assert.equal((await tab.watch(5)).supportCode, supportCode);
    const joins = (await tab.frame.evaluate(asked)).filter((url) => url.includes("/join?ticket="));
    assert.ok(joins.length > 0 && joins.every((url) => !url.includes(first)));

    // Some course pages make a new link each time.
    link = `${fleet.url}#ticket=${await ticket("--valid", "2h")}`;
    tab = await tab.reload();
    assert.equal((await tab.watch(5)).supportCode, supportCode);
    assert.ok(!(await tab.seen("states")).includes("full"));

    link = `${fleet.url}#ticket=${"x".repeat(20_000)}`;
    tab = await tab.reload();
    await tab.untilState("ticketInvalid");
    assert.match(await tab.text("aside"), /Copy the link again/);
  });
}

scopedTest("the sound's decoder comes from another relay once the page's own has died", async (scope) => {
  const clip = await makeClapper(scope, 12);
  const input = `srt://127.0.0.1:${await freePort()}`;
  const fleet = await startFleet(scope, { relays: 2, encoderArgs: ["--input", `${input}?mode=listener`] });
  const scripts = { everywhere: [asSafariBefore26], inPage: [watchSound] };
  const tab = await openAsDevice(scope, await startEngine(scope, "chromium"), fleet.url, scripts);
  await tab.until("a seat", async () => (await tab.status())?.seated);
  await fleet.relays[0].stop("SIGKILL");
  await sleep(500);
  start(scope, "ffmpeg", ["-re", "-stream_loop", -1, "-i", clip, "-c:v", "copy", "-f", "mpegts", input]);
  await tab.until("the tone", () => tab.page.evaluate(() => window.sounds.some(({ peak }) => peak > 0.2)));
});
