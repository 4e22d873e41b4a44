// Every state of the player, brought about for real.
import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { assertFaithful, sideBySide } from "./rig/checks.js";
import { openAsDevice, startEngine, withoutAv1 } from "./rig/device.js";
import { cleanLink, startEncoder, startFleet, startRelay } from "./rig/fleet.js";
import { makeClapper } from "./rig/media.js";
import { freePort, holdfast, sleep, start } from "./rig/processes.js";

const scopedTest = sideBySide(3);

async function expectState(tab, state, words, picture) {
  await tab.untilState(state);
  assert.match(await tab.text("headline"), words);
  assert.equal((await tab.look()).picture, picture);
  await tab.screenshot(state);
}

scopedTest("an early arrival starts by itself, and is told when the instructor drops out", async (scope) => {
  const clip = await makeClapper(scope, 12);
  const input = `srt://127.0.0.1:${await freePort()}`;
  const fleet = await startFleet(scope, { encoderArgs: ["--input", `${input}?mode=listener`] });
  const tab = await Tab.open(await launch(scope), fleet.url);
  await expectState(tab, "notStarted", /not started/, "none");

  const present = () =>
    start(scope, "ffmpeg", ["-re", "-stream_loop", -1, "-i", clip, "-c:v", "copy", "-f", "mpegts", input]);
  const presenter = present();
  await tab.watch();
  await presenter.stop();
  await expectState(tab, "sourceDisconnected", /instructor/, "stale");
  present();
  await tab.watch();
  await assertFaithful(fleet, tab);
});

scopedTest("no picture is left once the lecture has ended", async (scope) => {
  const browser = await launch(scope);
  const fleet = await startFleet(scope, { encoderArgs: ["--input", await makeClapper(scope, 15)] });
  const tab = await Tab.open(browser, fleet.url);
  await tab.watch(1);
  await tab.page.keyboard.press("z");
  await expectState(tab, "ended", /ended/, "none");
  assert.equal(await tab.page.$(".zoomed"), null);
  const late = await Tab.open(browser, fleet.url);
  await late.untilState("ended");
  assert.deepEqual(await late.pictures(), []);

  await fleet.relays[0].stop("SIGKILL");
  await sleep(12_000);
  for (const each of [tab, late]) {
    const states = await each.seen("states");
    assert.equal(states.indexOf("ended"), states.length - 1, states.join());
  }
});

scopedTest("it outlasts a restart of its encoder, and of its only relay", async (scope) => {
  // A port of the kernel's choosing could go to another test while its server is down.
  const fleet = await startFleet(scope, { encoderPort: await freePort(), port: await freePort() });
  const tab = await Tab.open(await launch(scope), fleet.url);
  await tab.watch();
  await fleet.encoder.stop("SIGKILL");
  await expectState(tab, "encoderLost", /lecture's side/, "stale");
  await startEncoder(scope, [], fleet.encoder.fleet_port);
  await tab.watch();
  const terms = (await tab.pictures()).map(({ epoch, id }) => `${epoch}/${Math.floor(id / 2 ** 32)}`);
  assert.equal(new Set(terms).size, 2);

  await fleet.relays[0].stop("SIGKILL");
  await expectState(tab, "turnedAway", /servers cannot be reached/, "stale");
  // It comes back with a new certificate, which only the join endpoint can tell.
  await startRelay(scope, fleet.encoder.fleet_port, 0, { port: fleet.relays[0].viewer_port });
  await tab.watch();
});

scopedTest("a full lecture says so, and lets the viewer in when a seat is free", async (scope) => {
  const fleet = await startFleet(scope, { relayArgs: ["--max-viewers", 1] });
  const browser = await launch(scope);
  const first = await Tab.open(browser, fleet.url);
  await first.watch(1);
  const second = await Tab.open(browser, fleet.url);
  await expectState(second, "full", /full/, "none");
  assert.match(await second.text("aside"), /Trying again in \d+ s/);
  await first.page.close();
  await second.watch();
});

scopedTest("a student who waits for a seat is told of the end", async (scope) => {
  const browser = await launch(scope);
  const encoderArgs = ["--input", await makeClapper(scope, 12)];
  const fleet = await startFleet(scope, { encoderArgs, relayArgs: ["--max-viewers", 1] });
  const first = await Tab.open(browser, fleet.url);
  await first.until("a seat", async () => (await first.status())?.seated);
  const second = await Tab.open(browser, fleet.url);
  await second.until("a refusal", async () => (await second.status())?.refusal === "seats");
  await expectState(second, "ended", /ended/, "none");
  assert.equal((await second.status()).seated, false);
});

scopedTest("a network that dies is called that, in mid-lecture and on the full card", async (scope) => {
  const fleet = await startFleet(scope, { link: cleanLink, relayArgs: ["--max-viewers", 1] });
  const watching = await Tab.open(await launch(scope), fleet.url);
  await watching.watch();
  const refused = await Tab.open(await launch(scope), fleet.url);
  await refused.untilState("full");
  await sleep(8000);
  assert.deepEqual(await refused.seen("states"), ["joining", "full"]);

  const { pid } = fleet.relays[0].linkProcess;
  process.kill(pid, "SIGSTOP");
  await expectState(watching, "unreachable", /Nothing is getting through/, "stale");
  await expectState(refused, "unreachable", /Nothing is getting through/, "none");
  await watching.page.setOfflineMode(true);
  await expectState(watching, "offline", /offline/, "stale");
  await refused.page.close();
  await watching.page.setOfflineMode(false);
  process.kill(pid, "SIGCONT");
  await watching.watch();
  assert.ok(!(await watching.seen("states")).includes("encoderLost"));
});

scopedTest("a background tab is live while frames come, and only then", async (scope) => {
  const fleet = await startFleet(scope);
  const browser = await launch(scope);
  const tab = await Tab.open(browser, fleet.url);
  await tab.watch();
  await browser.newPage();
  await tab.until("the tab to be hidden", () => tab.page.evaluate(() => document.hidden));
  await sleep(4000);
  assert.match(await tab.page.title(), /^Live/);
  await tab.until("scripts to be told so", async () => (await tab.status()).state === "live");
  await fleet.encoder.stop("SIGKILL");
  await tab.untilState("encoderLost");
});

scopedTest("a link that cannot carry the lecture is called too slow", async (scope) => {
  const fleet = await startFleet(scope, { link: cleanLink });
  const tab = await Tab.open(await launch(scope), fleet.url);
  await tab.watch();
  fleet.links("rate 0.15");
  await tab.untilState("tooSlow");
  await tab.screenshot("tooSlow");
  fleet.links("rate 30");
  await tab.watch();
});

scopedTest("pictures that fall ever further behind are shown in colour, under the reason", async (scope) => {
  const encoderArgs = ["--input", "lavfi:testsrc2=s=1280x720:r=30"];
  const [fleet, browser] = await Promise.all([
    startFleet(scope, { link: cleanLink, encoderArgs }),
    launch(scope),
  ]);
  const tab = await Tab.open(browser, fleet.url);
  await tab.watch(60);
  const before = (await tab.seen("states")).length;
  fleet.links("rate 0.35");
  await expectState(tab, "tooSlow", /connection is too slow/, "late");
  assert.ok(!(await tab.seen("states")).slice(before).includes("joining"));
});

scopedTest("a browser that can run no AV1 decoder is told so, and never takes a seat", async (scope) => {
  const fleet = await startFleet(scope, { encoderArgs: ["--input", await makeClapper(scope, 60)] });
  const everywhere = [withoutAv1, () => (WebAssembly.validate = () => false)];
  const tab = await openAsDevice(scope, await startEngine(scope, "chromium"), fleet.url, { everywhere });
  await expectState(tab, "unsupported", /browser/, "none");
  await sleep(500);
  assert.deepEqual(await fleet.events("admitted"), []);
});

/** Runs in the Worker: each message claims another version of the protocol. */
function speakAnotherVersion() {
  const { write } = WritableStreamDefaultWriter.prototype;
  WritableStreamDefaultWriter.prototype.write = function (message) {
    message[1] += 1;
    return write.call(this, message);
  };
}

scopedTest("a stale page reloads itself once, and does not loop if that is no cure", async (scope) => {
  const fleet = await startFleet(scope);
  const tab = await Tab.open(await launch(scope), fleet.url, { inWorker: speakAnotherVersion });
  let reloads = 0;
  tab.page.on("load", () => (reloads += 1));
  await tab.page.waitForSelector("[data-state=outdated]");
  await expectState(tab, "outdated", /does not match/, "none");
  await sleep(5000);
  assert.equal(reloads, 1);
});

scopedTest(
  "a missing, forged, early or expired ticket is explained, and a good one outlasts its link",
  async (scope) => {
    const env = { HOLDFAST_ACCESS_SIGNING_KEYS: await start(scope, holdfast, ["secret"]).firstLine };
    const ticket = (...args) => start(scope, holdfast, ["ticket", "--bare", ...args], { env }).firstLine;
    const fleet = await startFleet(scope, { relayEnv: env });
    const browser = await launch(scope);
    const open = (rest) => Tab.open(browser, fleet.url + rest);

    await expectState(await open(""), "ticketMissing", /no ticket/, "none");
    await expectState(await open("?ticket=%3Cb%3Enonsense"), "ticketInvalid", /not valid/, "none");
    const early = await ticket("--from", "2099-01-01T09:00+00:00");
    const waiting = await open(`?ticket=${early}`);
    await expectState(waiting, "ticketEarly", /not work yet/, "none");
    assert.match(await waiting.text("aside"), /^Your link is for .*(January 1, 2099|December 31, 2098)/);
    const old = await ticket("--from", "2020-01-01T09:00+00:00", "--valid", "1h");
    await expectState(await open(`?ticket=${old}`), "ticketExpired", /expired/, "none");
    await (await open(`?ticket=${await ticket()}`)).watch();

    const tab = await open(`#ticket=${await ticket()}`);
    await tab.watch();
    await tab.page.evaluate((expired) => history.replaceState(history.state, "", `#ticket=${expired}`), old);
    await tab.page.reload();
    await tab.watch();
  },
);

scopedTest("words from a server stay text, and a server that does not answer is named", async (scope) => {
  const fleet = await startFleet(scope);
  const browser = await launch(scope);
  const markup = () =>
    (window.fetch = async () => Response.json({ error: "<img src=x><b>no</b>" }, { status: 403 }));
  const tab = await Tab.open(browser, `${fleet.url}?ticket=a`, { inPage: [markup] });
  await tab.untilState("ticketInvalid");
  assert.equal(await tab.text("aside"), "<img src=x><b>no</b>");
  assert.equal(await tab.page.$("img, b"), null);

  const slow = () => (window.fetch = () => new Promise((_, fail) => (window.fail = fail)));
  const waiting = await Tab.open(browser, fleet.url, { inPage: [slow] });
  await expectState(waiting, "joining", /Joining/, "none");
  await sleep(3000);
  await waiting.page.evaluate(() => window.fail(new TypeError("timed out")));
  await expectState(waiting, "unreachable", /Nothing is getting through/, "none");
});
