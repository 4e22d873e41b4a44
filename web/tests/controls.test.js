import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { postCaption } from "./rig/captions.js";
import { scopedTest } from "./rig/checks.js";
import { startFleet } from "./rig/fleet.js";
import { sleep } from "./rig/processes.js";
import { openInCourse } from "./rig/site.js";

const phone = { width: 320, height: 568, deviceScaleFactor: 2, isMobile: true, hasTouch: true };
const lecture = ["--input", "lavfi:testsrc2=s=640x360:r=30", "--audio-input", "lavfi:sine"];

function boxOf(tab, selector) {
  return tab.frame.$eval(selector, (element) => element.getBoundingClientRect().toJSON());
}

async function widthOf(tab, selector) {
  return (await boxOf(tab, selector)).width;
}

async function watchLecture(scope, options) {
  const [fleet, browser] = await Promise.all([startFleet(scope, { encoderArgs: lecture }), launch(scope)]);
  const tab = await Tab.open(browser, fleet.url, options);
  await tab.watch(5);
  return tab;
}

scopedTest("the keyboard zooms, pans, shows statistics and fills the screen", async (scope) => {
  const tab = await watchLecture(scope, { viewport: { width: 200, height: 400 } });
  const { page } = tab;
  assert.equal(await widthOf(tab, "#picture"), 200);

  await page.keyboard.press("z");
  assert.equal(await widthOf(tab, "#picture"), 640);
  const scroll = () => page.$eval("#stage", ({ scrollLeft }) => scrollLeft);
  const middle = await scroll();
  assert.equal(middle, 220);
  await page.keyboard.press("ArrowLeft");
  assert.ok((await scroll()) < middle);
  await page.keyboard.press("+");
  assert.ok((await widthOf(tab, "#picture")) > 640);
  await page.keyboard.press("z");
  assert.equal(await widthOf(tab, "#picture"), 200);

  // At its actual size the picture would shrink here.
  await page.setViewport({ width: 640, height: 400, deviceScaleFactor: 2 });
  await page.keyboard.press("z");
  assert.equal(await widthOf(tab, "#picture"), 1280);

  assert.equal(await widthOf(tab, "#statistics"), 0);
  await page.keyboard.press("s");
  const { supportCode } = await tab.status();
  assert.ok((await page.$eval("#statistics", ({ innerText }) => innerText)).includes(supportCode));
  await page.keyboard.press("Escape");
  assert.equal(await widthOf(tab, "#statistics"), 0);

  const type = (key, code) =>
    page.evaluate((init) => dispatchEvent(new KeyboardEvent("keydown", init)), { key, code });
  for (const [layout, key, code, opens] of [
    ["Russian", "ы", "KeyS", true],
    ["Greek", "σ", "KeyS", true],
    ["an input method", "Process", "KeyS", true],
    ["Dvorak's S", "s", "Semicolon", true],
    ["Dvorak's O", "o", "KeyS", false],
  ]) {
    await type(key, code);
    assert.equal((await widthOf(tab, "#statistics")) > 0, opens, layout);
    await page.keyboard.press("Escape");
  }

  await page.keyboard.press("f");
  await page.waitForSelector("#player:fullscreen #fullscreen[aria-pressed=true]");
  assert.deepEqual(await tab.seen("errors"), []);
});

/** Runs in the page: `loudness()` is the peak of what goes to the loudspeaker. */
function listen() {
  const { connect } = AudioNode.prototype;
  let ear;
  AudioNode.prototype.connect = function (to, ...rest) {
    if (to instanceof AudioDestinationNode) connect.call(this, (ear ??= new AnalyserNode(this.context)));
    return connect.call(this, to, ...rest);
  };
  window.loudness = () => {
    const samples = new Float32Array(2048);
    ear?.getFloatTimeDomainData(samples);
    return Math.max(...samples);
  };
}

scopedTest("the slider and the arrows set the volume", async (scope) => {
  const tab = await watchLecture(scope, { inPage: [listen] });
  const { page } = tab;
  const untilLoudness = (least, most) =>
    tab.until(`a loudness of ${least} to ${most}`, async () => {
      const loudness = await page.evaluate(() => window.loudness());
      return loudness >= least && loudness <= most;
    });
  await page.waitForSelector("#volume", { visible: true });
  await page.click("#stage");
  await untilLoudness(0.07, 0.14);
  await page.click("#volume");
  await untilLoudness(0.017, 0.035);
  await page.focus("#stage");
  for (let press = 0; press < 5; press++) await page.keyboard.press("ArrowDown");
  await page.waitForSelector("#mute[aria-pressed=true]");
  await untilLoudness(0, 0);
  await page.keyboard.press("m");
  await untilLoudness(0.017, 0.035);

  const isMuted = () => page.$eval("#mute", (button) => button.ariaPressed === "true");
  for (const key of ["m", "ArrowDown"]) await page.keyboard.press(key);
  assert.ok(await isMuted());
  await page.keyboard.press("ArrowUp");
  assert.ok(!(await isMuted()));
});

scopedTest("after a click on the bar the arrows move a zoomed picture, and the bar hides", async (scope) => {
  const tab = await watchLecture(scope);
  const { page } = tab;
  const scroll = () => page.$eval("#stage", ({ scrollLeft }) => scrollLeft);
  await page.waitForSelector("#volume", { visible: true });
  await page.keyboard.press("z");
  await page.click("#volume");
  const middle = await scroll();
  await page.keyboard.press("ArrowRight");
  assert.ok((await scroll()) > middle);

  await page.click("#zoom");
  await page.keyboard.press("ArrowRight");
  await page.mouse.move(50, 50);
  await tab.until("the bar to hide", () =>
    page.$eval("#bar", (bar) => getComputedStyle(bar).opacity === "0"),
  );
});

scopedTest("on a phone captions take away no slider in use, and no notice covers them", async (scope) => {
  const [fleet, browser] = await Promise.all([startFleet(scope, { encoderArgs: lecture }), launch(scope)]);
  const tab = await Tab.open(browser, fleet.url, { viewport: { ...phone, width: 390 } });
  const { page } = tab;
  await tab.watch(5);
  await page.waitForSelector("#volume", { visible: true });
  await page.keyboard.press("ArrowDown");
  await postCaption(fleet.url, "So the total energy of the system is conserved.\n".repeat(10));
  await page.waitForSelector("#captions p");
  for (const width of [390, phone.width]) {
    await page.setViewport({ ...phone, width });
    assert.ok((await widthOf(tab, "#volume")) >= 24);
    assert.ok((await boxOf(tab, "#fullscreen")).right <= width);
  }

  await fleet.encoder.stop("SIGKILL");
  await tab.untilState("encoderLost");
  await tab.screenshot("phone-captions");
  for (const size of [{}, { width: 960, height: 540 }, { width: 1920, height: 1080 }]) {
    await page.setViewport({ ...phone, ...size });
    const [card, captions] = await page.$$eval("#captions, #card", (both) =>
      both.reverse().map((each) => each.getBoundingClientRect().toJSON()),
    );
    assert.ok(captions.height > 0);
    for (const part of ["#advice", "#support"]) assert.ok((await widthOf(tab, part)) > 0, `${part} is shown`);
    assert.ok(card.bottom <= captions.top, `${card.bottom} > ${captions.top} at ${size.width}`);
  }
});

scopedTest("a zoomed phone keeps its place when it is turned", async (scope) => {
  const tab = await watchLecture(scope, { viewport: phone });
  const middle = async () => {
    const { x, y, width, height } = await boxOf(tab, "#picture");
    const window = tab.page.viewport();
    return [(window.width / 2 - x) / width, (window.height / 2 - y) / height];
  };
  for (let step = 0; step < 6; ++step) await tab.page.keyboard.press("+");
  await tab.page.$eval("#stage", (stage) => stage.scrollBy(500, -200));
  await tab.watch(5);
  const before = await middle();
  for (const viewport of [{ ...phone, width: phone.height, height: phone.width }, phone]) {
    await tab.page.setViewport(viewport);
    await tab.watch(5);
    const after = await middle();
    assert.ok(Math.hypot(after[0] - before[0], after[1] - before[1]) < 0.01, `${before} became ${after}`);
  }
});

scopedTest("a reload keeps the volume", async (scope) => {
  const tab = await watchLecture(scope);
  await tab.page.waitForSelector("#volume", { visible: true });
  for (let step = 0; step < 3; ++step) await tab.page.keyboard.press("ArrowDown");
  await tab.page.reload();
  await tab.watch(5);
  assert.equal(await tab.page.$eval("#volume", ({ value }) => value), "70");
  assert.deepEqual(await tab.seen("errors"), []);
});

scopedTest("on a phone every control has a name, fits, and is large enough to touch", async (scope) => {
  const fleet = await startFleet(scope, { encoderArgs: ["--input", "demo"] });
  const tab = await Tab.open(await launch(scope), fleet.url, { viewport: phone });
  await tab.watch();
  await tab.page.tap("#stage");
  await tab.screenshot("phone");
  for (const name of ["Mute", "Zoom", "Statistics", "Full screen"]) {
    const box = await (
      await tab.page.waitForSelector(`::-p-aria([name="${name}"][role="button"])`)
    ).boundingBox();
    assert.ok(box.width >= 44 && box.height >= 44 && box.x >= 0 && box.x + box.width <= phone.width, name);
  }
});

scopedTest("fingers pinch, pan and double tap, and the bar gets out of their way", async (scope) => {
  const tab = await watchLecture(scope, { viewport: { ...phone, width: 640, height: 360 } });
  const { page } = tab;
  const devtools = await page.createCDPSession();
  async function stroke(from, to) {
    const at = (share) =>
      from.map(([x, y], id) => ({ id, x: x + share * (to[id][0] - x), y: y + share * (to[id][1] - y) }));
    await devtools.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: at(0) });
    for (const share of [0.25, 0.5, 0.75, 1, 1]) {
      await devtools.send("Input.dispatchTouchEvent", { type: "touchMove", touchPoints: at(share) });
      await sleep(60);
    }
    await devtools.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
  }
  const untilBar = (opacity) =>
    tab.until(`the bar at ${opacity}`, () =>
      page.$eval("#bar", (bar, wanted) => getComputedStyle(bar).opacity === wanted, opacity),
    );

  await page.tap("#stage");
  await untilBar("1");
  await page.tap("#zoom");
  assert.equal(await widthOf(tab, "#picture"), 1280);
  await untilBar("0");
  await page.tap("#zoom");
  await untilBar("1");
  assert.equal(await widthOf(tab, "#picture"), 1280, "an unseen button was pressed");
  await page.tap("#zoom");
  assert.equal(await widthOf(tab, "#picture"), 640);

  await stroke(
    [
      [160, 100],
      [240, 100],
    ],
    [
      [80, 100],
      [320, 100],
    ],
  );
  const pinched = await boxOf(tab, "#picture");
  assert.ok(Math.abs(pinched.width - 3 * 640) < 5, `${pinched.width}`);
  assert.ok(Math.hypot(pinched.x + 400, pinched.y + 200) < 8, "what was between the fingers stays there");
  assert.equal(await page.evaluate(() => visualViewport.scale), 1);
  await stroke([[400, 200]], [[200, 200]]);
  await tab.until("the pan", async () => (await boxOf(tab, "#picture")).x < pinched.x - 150);
  await sleep(1000);

  const timestamp = Date.now() / 1000;
  for (const [step, type] of ["touchStart", "touchEnd", "touchStart", "touchEnd"].entries()) {
    const touchPoints = type === "touchStart" ? [{ x: 300, y: 100 }] : [];
    await devtools.send("Input.dispatchTouchEvent", {
      type,
      touchPoints,
      timestamp: timestamp + 0.06 * step,
    });
  }
  await tab.until("the picture to fit", async () => (await widthOf(tab, "#picture")) === 640);
  assert.equal(await page.evaluate(() => document.fullscreenElement), null);
});

/** Runs in the page: only a video element can fill the screen, and the wake lock needs a touch. */
function asIPhone() {
  delete Document.prototype.fullscreenEnabled;
  delete Element.prototype.requestFullscreen;
  HTMLVideoElement.prototype.webkitEnterFullscreen = function () {
    if (this.readyState === 0) throw new DOMException("No metadata", "InvalidStateError");
    window.filling = this;
  };
  HTMLVideoElement.prototype.webkitExitFullscreen = () => (window.filling = undefined);
  let isTouched = false;
  addEventListener("pointerup", () => (isTouched = true));
  WakeLock.prototype.request = async () => {
    if (!isTouched) throw new DOMException("No touch", "NotAllowedError");
    return (window.lock = { released: false, release: async () => (window.lock.released = true) });
  };
}

scopedTest(
  "a phone that acts as an iPhone fills its screen through a video, and stays awake",
  async (scope) => {
    const fleet = await startFleet(scope, { encoderArgs: lecture });
    const tab = await Tab.open(await launch(scope), fleet.url, {
      viewport: { ...phone, deviceScaleFactor: 1 },
      inPage: [asIPhone],
    });
    const { page } = tab;
    const until = (what, probe) => tab.until(what, () => page.evaluate(probe));
    await tab.watch(5);
    await page.tap("#stage");
    await until("the wake lock", () => window.lock?.released === false);
    await page.evaluate(() => window.lock.release());
    await until("the wake lock again", () => window.lock.released === false);

    await page.tap("#stage");
    await sleep(400);
    await page.tap("#fullscreen");
    await until("the whole picture in the video", () => window.filling?.videoWidth === 640);
    await page.evaluate(() => window.filling.pause());
    await until(
      "it to play on",
      () => !window.filling.paused && window.filling.getVideoPlaybackQuality().totalVideoFrames > 20,
    );
    await fleet.encoder.stop("SIGKILL");
    await until("the notice to be uncovered", () => window.filling === undefined);
    assert.deepEqual(await tab.seen("errors"), []);
  },
);

scopedTest("it plays in another site's frame, also when scrolled out of view", async (scope) => {
  const fleet = await startFleet(scope);
  const tab = await openInCourse(scope, await launch(scope), fleet.url, 'width="640" height="360"');
  assert.equal((await tab.watch()).carrier, "WebTransport");
  await tab.screenshot("iframe");
  await tab.page.$eval("h1", (heading) => (heading.style.height = "5000px"));
  await tab.watch(60);
  assert.equal((await tab.seen("states")).at(-1), "live");
  assert.deepEqual(await tab.seen("errors"), []);
});
