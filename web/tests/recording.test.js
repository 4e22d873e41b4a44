// Students go back in a recorded lecture while it runs, and watch it again when it is over.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { audit } from "./rig/audit.js";
import { launch } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { postCaption } from "./rig/captions.js";
import { sideBySide } from "./rig/checks.js";
import { makeSpeech } from "./rig/media.js";
import { makeFolder, until } from "./rig/processes.js";
import { Rewinder } from "./rig/replay.js";

const scopedTest = sideBySide(2);
const lines = ["Good morning.", "Poincaré wrote <b>this</b> & that."];
const phone = { width: 360, height: 640 };

/** Its page turns every 6 s, its top row counts the seconds in binary, and it grows after 10 s. */
async function makeLecture(scope) {
  const [file, speech] = [join(makeFolder(scope), "lecture.ts"), makeSpeech(scope)];
  const luma = "if(lt(X,8)*lt(Y,1),16+219*mod(floor(T/pow(2,X)),2),60+120*mod(floor(T/6)+floor(X/4),2))";
  for (const [from, until, size] of [
    [0, 10, "320:200"],
    [10, 250, "480:300"],
  ]) {
    const picture = `color=gray:size=16x10:rate=15,geq=lum='${luma}':cb=128:cr=128,scale=${size}:flags=neighbor`;
    const inputs = ["-f", "lavfi", "-i", picture, "-stream_loop", -1, "-i", speech];
    const part = ["-ss", from, "-to", until, "-output_ts_offset", from];
    const codecs = [
      "-c:v",
      "libx264",
      "-qp",
      0,
      "-preset",
      "ultrafast",
      "-pix_fmt",
      "yuv420p",
      "-b:a",
      "64k",
    ];
    const made = await promisify(execFile)("ffmpeg", [...inputs, ...part, ...codecs, "-f", "mpegts", "-"], {
      encoding: "buffer",
      maxBuffer: Infinity,
    });
    appendFileSync(file, made.stdout);
  }
  return file;
}

/** The lecture's time that the picture on top shows. */
function shownS(tab) {
  return tab.page.$$eval("#picture > :not([hidden])", (all) => {
    const canvas = document.createElement("canvas").getContext("2d");
    canvas.drawImage(all.at(-1), 0, 0, 320, 200);
    const isLit = (bit) => canvas.getImageData(10 + 20 * bit, 10, 1, 1).data[1] > 128;
    return [0, 1, 2, 3, 4, 5, 6, 7].filter(isLit).reduce((sum, bit) => sum + 2 ** bit, 0.5);
  });
}

function assertNear(actual, expected, slack) {
  assert.ok(Math.abs(actual - expected) <= slack, `${actual} is not within ${slack} of ${expected}`);
}

/** The recording begins with the lecture, so each of its moments must show that time. */
async function assertShowsItsPlace(tab) {
  const offsetS = async () => (await shownS(tab)) - (await tab.video("currentTime"));
  await until("the picture of that place", async () => Math.abs(await offsetS()) < 3, offsetS);
}

async function pauseAndGoBack(tab) {
  const { keyboard } = tab.page;
  await keyboard.press(" ");
  await tab.untilState("replayPaused");
  const heldS = await shownS(tab);
  await tab.untilLength(heldS + 12);
  assertNear(await shownS(tab), heldS, 1);
  const positionS = () => tab.page.$eval("#position", (slider) => slider.valueAsNumber);
  const pausedS = await positionS();
  assertNear(pausedS, heldS, 6);
  await keyboard.press("k");
  await tab.untilAt(Math.min(pausedS, heldS), pausedS + 8);
  await assertShowsItsPlace(tab);

  await keyboard.press("Home");
  await tab.untilAt(0);
  for (let step = 0; step < 3; step++) await keyboard.press("x");
  assert.equal(await tab.video("playbackRate"), 2);
  await keyboard.press("m");
  assert.equal(await tab.video("muted"), true);
  await keyboard.press("k");
  await tab.seek(12);
  await keyboard.press("ArrowLeft");
  await tab.untilAt(1.9, 2.1);
  await assertShowsItsPlace(tab);
}

async function useSlidesAndTranscript(tab) {
  const { page } = tab;
  await page.keyboard.press("p");
  await page.waitForFunction(() => document.querySelector("#slides :nth-child(3) img")?.naturalWidth === 320);
  await page.click("#slides button:nth-child(3)");
  await tab.untilAt(11, 14);
  await page.keyboard.press("r");
  await page.waitForSelector("#transcript li:nth-child(2) button");
  await page.type("#transcript-search", "morning.  Poincaré");
  assert.equal(await tab.text("transcript-found"), "2 found");
  await page.$eval("#transcript-search", (input) => (input.value = ""));
  await page.type("#transcript-search", "POINCARE");
  assert.deepEqual(await page.$$eval("#transcript li span", (all) => all.map((row) => row.textContent)), [
    lines[1],
  ]);
  await page.click("#transcript li button");
  await tab.until("the caption", async () => (await tab.text("captions")) === lines[1]);
  assert.equal(await page.$("b"), null);
}

async function auditOnDeskAndPhone(tab) {
  await tab.screenshot("replay");
  await audit(tab, "on a desk");
  await tab.page.setViewport(phone);
  await tab.screenshot("replay-phone");
  await audit(tab, "on a phone");
  const edge = await tab.page.$eval("#go-live", (button) => button.getBoundingClientRect().right);
  assert.ok(edge <= phone.width);
}

async function killLeader(campus, id) {
  const { password, host } = new URL(`http://${campus.page}`);
  const leader = await until("a leader and a ready standby", async () => {
    const answer = await fetch(`http://${host}/lectures/${id}`, {
      headers: { Authorization: `Bearer ${password}` },
    });
    const { encoders } = await answer.json();
    return encoders.some(({ state }) => state === "ready") && encoders.find(({ state }) => state === "leads");
  });
  const log = campus.agents[leader.agent - 1].run.log.split("\n");
  process.kill(JSON.parse(log.findLast((line) => line.includes('"encoder launched"'))).pid, "SIGKILL");
}

async function loadTheLaterSizeFirst(tab) {
  await tab.untilAt(0, 1000);
  await tab.seek(20);
  await tab.untilAt(21);
  await tab.page.reload();
  await tab.untilAt(18, 40);
  await tab.seek(1);
  await tab.page.$eval("#replay", (video) => video.pause());
  await tab.until("no hole at the change of size", () =>
    // Nothing is buffered just after the player has turned to another copy.
    tab.page.$eval("#replay", ({ buffered: got }) => got.length > 0 && got.start(0) < 9 && got.end(0) > 15),
  );
}

async function watchAfterwards(browser, link, isPhone, note) {
  const late = await Rewinder.open(
    browser,
    link,
    isPhone ? { viewport: { ...phone, isMobile: true, hasTouch: true } } : {},
  );
  const press = (selector) => (isPhone ? late.page.tap(selector) : late.page.click(selector));
  await late.untilState("ended");
  await late.page.waitForSelector("#recordings button", { visible: true });
  await press("#recordings button");
  assert.match(await late.text("recordings"), /<i>Forces<\/i>$/);
  await late.untilAt(1);
  await late.seek(8);
  await late.untilAt(11);
  await assertShowsItsPlace(late);
  assert.ok((await late.video("webkitAudioDecodedByteCount")) > 0 || (await late.video("mozHasAudio")));
  note(`a seek in ${await late.seek(20)} ms`);
  await assertShowsItsPlace(late);
  assert.equal(await late.video("videoWidth"), 480);
  await late.page.keyboard.press("k");
  await late.untilState("replayPaused");
  await late.seek(2);
  await press("#position");
  await late.untilAt((await late.lengthS()) / 2 - 4);
  await press("#go-live");
  await late.untilState("ended");
  await late.page.waitForSelector("#transcript-toggle[hidden]");
  await late.screenshot("replay-offered");
  await press("#recordings button");
  await loadTheLaterSizeFirst(late);
  assert.deepEqual(await late.seen("errors"), []);
}

for (const name of ["chromium", "firefox"]) {
  scopedTest(
    `${name} rewinds a live lecture, outlasts a relay, the leader and a recorder, and replays the whole`,
    async (scope, note) => {
      const [campus, input, browser] = await Promise.all([
        startCampus(scope, { recorders: 2 }),
        makeLecture(scope),
        launch(scope, name),
      ]);
      const { id, link } = await campus.book("physics", { input, title: "<i>Forces</i>", record: true });
      const tab = await Rewinder.open(browser, link);
      await tab.watch(10);
      await tab.page.waitForSelector("#recorded:not([hidden])");
      const headers = {
        Authorization: `Bearer ${/^caption.* (\S+)$/m.exec(await campus.run("lecture", "keys", id))[1]}`,
      };
      for (const [index, line] of lines.entries()) {
        await tab.untilLength(8 * index);
        await until("a caption", async () => (await postCaption(new URL("/", link).href, line, headers)).ok);
      }
      await tab.untilLength(14);
      const before = await tab.status();

      await pauseAndGoBack(tab);
      await useSlidesAndTranscript(tab);
      if (name === "chromium") await auditOnDeskAndPhone(tab);
      note(`back to live in ${await tab.goLive()} ms`);
      const after = await tab.watch(10);
      assert.equal(after.supportCode, before.supportCode);
      assertNear(await shownS(tab), await tab.lengthS(), 6);

      const faultS = await tab.lengthS();
      await campus.relays[1].run.stop("SIGKILL");
      await killLeader(campus, id);
      await tab.until("the lecture to go on", async () => (await shownS(tab)) > faultS + 5);

      note(`from live to a place in ${await tab.seek(3)} ms`);
      const used = await tab.page.evaluate(
        () => performance.getEntriesByType("resource").findLast(({ name }) => name.endsWith(".m4s")).name,
      );
      await campus.recorders.find(({ url }) => used.startsWith(url)).run.stop("SIGKILL");
      const lostS = await tab.lengthS();
      await campus.run("lecture", "end", id);
      await tab.seek(faultS - 5);
      await tab.until("the end of the recording", () => tab.video("ended"));
      assert.ok((await tab.video("currentTime")) > lostS - 3);
      await assertShowsItsPlace(tab);
      assert.deepEqual(await tab.seen("errors"), []);

      await watchAfterwards(browser, link, name === "chromium", note);
    },
  );
}

scopedTest("a watcher's sign follows the recording, and the slides outlast each recorder", async (scope) => {
  const [campus, browser] = await Promise.all([
    startCampus(scope, { recorders: 2, relays: 1 }),
    launch(scope, "chromium"),
  ]);
  const [from, end] = [0, 3600e3].map((ms) => new Date(Date.now() + ms).toISOString().replace(/\.\d+/, ""));
  const booking = ["--stream", "law", "--from", from, "--until", end, "--input", "lavfi:smptebars=s=320x180"];
  const record = (isOn) => campus.run("lecture", "add", ...booking, `--record=${isOn}`);
  const [id] = (await record(false)).split(" ");
  const tab = await Rewinder.open(browser, await campus.run("ticket", "--lecture", id));
  await tab.watch(1);
  await record(true);
  await tab.page.waitForSelector("#recorded:not([hidden])");
  await tab.untilLength(3);

  const cues = tab.page.waitForRequest((request) => request.url().endsWith("slides.vtt"));
  await tab.page.keyboard.press("p");
  const used = (await cues).url();
  const lost = campus.recorders.find(({ url }) => used.startsWith(url));
  await lost.run.stop("SIGKILL");
  await tab.page.waitForResponse(
    (answer) => answer.url().endsWith("slides.vtt") && !answer.url().startsWith(lost.url),
  );
  await tab.page.waitForFunction(() => document.querySelector("#slides img")?.naturalWidth > 0);
  await record(false);
  await tab.page.waitForSelector("#recorded[hidden]");
});

for (const name of ["chromium", "firefox"]) {
  scopedTest(`${name} plays on across a cut that is made while it watches`, async (scope) => {
    const [campus, input, browser] = await Promise.all([
      startCampus(scope, { recorders: 2, relays: 1 }),
      makeLecture(scope),
      launch(scope, name),
    ]);
    const { id, link } = await campus.book("physics", { input, record: true });
    const tab = await Rewinder.open(browser, link);
    await tab.watch(10);
    await tab.untilLength(45);
    await campus.run("recording", "cut", id, "0:14", "0:28");
    await tab.page.$eval("#replay", (video) => {
      window.places = [];
      video.addEventListener("timeupdate", () => window.places.push(video.currentTime));
    });
    await tab.page.keyboard.press("Home");
    await tab.untilAt(0, 12);
    await tab.untilAt(31, Infinity);
    await assertShowsItsPlace(tab);
    const places = await tab.page.evaluate(() => window.places);
    assert.deepEqual(
      places.filter((atS) => atS > 20 && atS < 27),
      [],
    );
    assert.deepEqual(await tab.seen("errors"), []);
  });
}
