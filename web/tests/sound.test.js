import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { sideBySide } from "./rig/checks.js";
import { cleanLink, startFleet } from "./rig/fleet.js";
import { clapOffsets, makeClapper, percentile, watchClaps } from "./rig/media.js";
import { sleep } from "./rig/processes.js";
import { measureSteps, watchSpeaker } from "./rig/sound.js";

const scopedTest = sideBySide(2);

async function listen(scope, { inWorker, inPage = [] } = {}) {
  const encoderArgs = ["--input", await makeClapper(scope, 120)];
  const fleet = await startFleet(scope, { link: cleanLink, encoderArgs });
  const browser = await launch(scope);
  const tab = await Tab.open(browser, fleet.url, { inPage: [watchClaps, ...inPage], inWorker });
  await tab.watch();
  const claps = () => tab.page.evaluate(() => window.claps);
  async function hear(count) {
    const goal = (await claps()).heard.length + count;
    await tab.until(`${count} more claps`, async () => (await claps()).heard.length >= goal);
  }
  return { browser, tab, claps, hear };
}

function wearSlowEarphones() {
  const { getOutputTimestamp } = AudioContext.prototype;
  AudioContext.prototype.getOutputTimestamp = function () {
    const { contextTime, performanceTime } = getOutputTimestamp.call(this);
    return { contextTime, performanceTime: performanceTime + 200 };
  };
}

for (const [output, inPage] of Object.entries({
  "a loudspeaker": [],
  "earphones 200 ms away": [wearSlowEarphones],
})) {
  scopedTest(`sound through ${output} is within 80 ms of the picture`, async (scope, note) => {
    const { claps, hear } = await listen(scope, { inPage });
    await hear(9);
    const offsetMs = percentile(clapOffsets(await claps()), 0.5);
    note(`the sound is ${offsetMs.toFixed(0)} ms after the picture`);
    assert.ok(Math.abs(offsetMs) <= 80, `the median offset is ${offsetMs} ms`);
  });
}

/** Plays a browser that wants a touch first. Driving a page counts as one, so the real rule is not met here. */
function wantGesture() {
  window.AudioContext = class extends AudioContext {
    constructor(options) {
      super(options);
      this.suspend();
    }
  };
}

scopedTest("a page that may not play sound yet offers to, and M mutes it", async (scope) => {
  const { tab, claps, hear } = await listen(scope, { inPage: [wantGesture] });
  await tab.page.waitForSelector("#unmute", { visible: true });
  await tab.screenshot("unmute");
  await tab.page.click("#unmute");
  await hear(1);
  await tab.page.waitForSelector("#unmute", { hidden: true });

  await tab.page.keyboard.press("m");
  assert.equal(await tab.page.$eval("#mute", (button) => button.ariaPressed), "true");
  const { soundMs } = await claps();
  await tab.watch();
  assert.equal((await claps()).soundMs, soundMs);
  await tab.page.keyboard.press("m");
  await hear(1);
});

scopedTest("sound goes on in a background tab, which comes back to the live picture", async (scope) => {
  const { browser, tab, hear } = await listen(scope);
  await hear(1);
  await browser.newPage();
  await tab.until("the tab to be hidden", () => tab.page.evaluate(() => document.hidden));
  await sleep(1000);
  const painted = (await tab.pictures()).length;
  await hear(5);
  assert.equal((await tab.pictures()).length, painted, "a hidden tab paints nothing");
  await tab.page.bringToFront();
  await tab.watch();
});

scopedTest("sound goes on while the picture is frozen, and the picture does not look live", async (scope) => {
  const { tab, claps, hear } = await listen(scope, {
    inWorker: () => {
      const { decode } = VideoDecoder.prototype;
      VideoDecoder.prototype.decode = function (chunk) {
        if (!self.hung) decode.call(this, chunk);
      };
    },
  });
  await hear(1);
  await tab.inWorker(() => (self.hung = true));
  await tab.until("a grey picture", async () => (await tab.look()).picture === "stale");
  assert.notEqual((await tab.look()).state, "live");
  const { seen } = await claps();
  await hear(3);
  assert.deepEqual((await claps()).seen, seen);
  await tab.inWorker(() => (self.hung = false));
  await tab.watch();
});

scopedTest("sound comes back when its decoder has hung", async (scope) => {
  const { hear } = await listen(scope, {
    inWorker: () => {
      const { decode } = AudioDecoder.prototype;
      AudioDecoder.prototype.decode = function (chunk) {
        self.hung ??= this;
        if (this !== self.hung) decode.call(this, chunk);
      };
    },
  });
  await hear(2);
});

/** The real one has no sound without a sound server, and deadlocks only now and then. */
function playFirefoxOnLinux() {
  const value = "Mozilla/5.0 (X11; Linux x86_64; rv:153.0) Gecko/20100101 Firefox/153.0";
  Object.defineProperty(navigator, "userAgent", { value });
  const deadlock = () => {
    throw new Error("asked for the latency");
  };
  AudioContext.prototype.getOutputTimestamp = deadlock;
  Object.defineProperty(AudioContext.prototype, "outputLatency", { get: deadlock });
  window.packets = 0;
  AudioBufferSourceNode.prototype.start = () => (window.packets += 1);
}

scopedTest("Firefox on Linux gets sound without being asked for its latency", async (scope) => {
  const { tab } = await listen(scope, { inPage: [playFirefoxOnLinux] });
  await tab.until("a second of sound", () => tab.page.evaluate(() => window.packets > 50));
  assert.deepEqual(await tab.seen("errors"), []);
});

/** Runs in the page and in its Worker. */
function setWallClockBack() {
  const { now } = Date;
  Date.now = () => now() - 5 * 3600_000;
}

scopedTest("a wall clock that is set back 5 h changes nothing", async (scope) => {
  const { tab, claps, hear } = await listen(scope);
  await hear(2);
  // The Worker's step comes later, so that sound timed before the step surely arrives after it.
  await tab.page.evaluate(setWallClockBack);
  await tab.watch(6);
  await tab.inWorker(setWallClockBack);
  await hear(6);
  const { seen, heard } = await claps();
  assert.ok(heard.length >= seen.length - 2, `${heard.length} of ${seen.length} claps were heard`);
  assert.ok(Math.abs(percentile(clapOffsets({ seen: seen.slice(-6), heard }), 0.5)) <= 80);
});

function refuseOpus() {
  const { configure } = AudioDecoder.prototype;
  AudioDecoder.prototype.configure = function (config) {
    configure.call(this, { ...config, codec: "unknown" });
  };
}

for (const [decoder, inWorker] of Object.entries({
  "the browser's decoder": undefined,
  "the player's own decoder": refuseOpus,
})) {
  scopedTest(`a steady tone has no click where sound is lost, with ${decoder}`, async (scope, note) => {
    const encoderArgs = ["--input", await makeClapper(scope, 120), "--audio-input", "lavfi:sine=230"];
    const fleet = await startFleet(scope, { link: cleanLink, encoderArgs });
    const tab = await Tab.open(await launch(scope), fleet.url, { inPage: [watchSpeaker], inWorker });
    const read = (field) => tab.page.evaluate((name) => window.speaker[name], field);
    async function hearASecond() {
      const goal = (await read("played")).length + 50;
      await tab.until("a second of sound", async () => (await read("played")).length > goal);
    }
    await hearASecond();
    await tab.page.evaluate(() => Object.assign(window.speaker, { keepsSamples: true, concealed: 0 }));
    for (const outageMs of [100, 200, 250, 300, 350, 800]) {
      fleet.links(`outage ${outageMs}`);
      await hearASecond();
    }
    const { peak, step } = await tab.page.evaluate(measureSteps);
    const toneStep = (2 * Math.PI * 230 * peak) / 48000;
    note(`the largest step is ${(step / toneStep).toFixed(1)} times the tone's own`);
    assert.ok((await read("concealed")) >= 6, "lost packets are concealed");
    assert.ok(peak > 0.05 && step < 4 * toneStep, `a step of ${step} in a tone of ${peak}`);
  });
}
