// A 1440p desktop that is shared from the presenter's page, or read from X11, as a student's display shows it.
//   node bench/browser/presenting.mjs page|camera|x11 [RTT_MS LOSS_PERCENT MBPS] [SECONDS]
// The link is the presenter's. `camera` is the page with the browser's test camera in a corner.
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { launch, Tab } from "../../web/tests/rig/browser.js";
import { startCampus } from "../../web/tests/rig/campus.js";
import { fillDisplay, startDesktop, startDisplay } from "../../web/tests/rig/desktop.js";
import { percentile } from "../../web/tests/rig/media.js";
import { Presenter } from "../../web/tests/rig/presenter.js";
import { sleep, withScope } from "../../web/tests/rig/processes.js";
import { holesIn, watchSpeaker } from "../../web/tests/rig/sound.js";
import { enterFarNetwork, farAddress } from "./far_network.mjs";
import { clockReader, likenessDb } from "./framebuffer.mjs";

/** @typedef {{defer: (cleanup: () => unknown) => void}} Scope */
/** @typedef {import("./framebuffer.mjs").Display} Display */

const [way, rttMs = "0", lossPct = "0", mbps = "100", seconds = "30"] = process.argv.slice(2);

/**
 * @param {Scope} scope
 * @param {Display} display
 * @param {string} link
 * @returns {Promise<Presenter>}
 */
async function share(scope, display, link) {
  const args = [
    "--auto-select-screen-capture-source",
    "--use-fake-device-for-media-stream=fps=30",
    "--auto-accept-camera-and-microphone-capture",
    `--window-position=${display.width - 1},${display.height - 1}`,
  ];
  const browser = await launch(scope, "chromium", {
    display: display.name,
    args,
  });
  const presenter = await Presenter.open(browser, link);
  await presenter.untilState("ready");
  await presenter.page.click("#share");
  await presenter.untilState("live");
  if (way === "camera") await presenter.page.select("#views", "right");
  await browser.newPage();
  return presenter;
}

/**
 * Runs in the presenter's Worker.
 * @returns {number}
 */
function countCoded() {
  if (self.coded !== undefined) return self.coded;
  const { encode } = VideoEncoder.prototype;
  VideoEncoder.prototype.encode = function (...picture) {
    self.coded += 1;
    encode.apply(this, picture);
  };
  return (self.coded = 0);
}

/**
 * How many pictures a second the browser's screen and camera give the page, and how many that codes, from now
 * until it is asked.
 * @param {Presenter | undefined} presenter
 * @returns {Promise<() => Promise<string>>}
 */
async function watchSources(presenter) {
  const count = (videos) =>
    videos.flatMap(({ srcObject }) => srcObject?.getVideoTracks()[0].stats.totalFrames ?? []);
  const read = async () =>
    presenter ? [...(await presenter.page.$$eval("video", count)), await presenter.inWorker(countCoded)] : [];
  const [before, from] = [await read(), performance.now()];
  const rateOf = (frames, at) => ((1000 * (frames - before[at])) / (performance.now() - from)).toFixed(1);
  return async () => (await read()).map(rateOf).join(" ");
}

/**
 * Runs in the student's page. The screen is still by then, so only the camera changes its corner.
 * @returns {Promise<number>}
 */
function countCameraPictures() {
  const pen = new OffscreenCanvas(128, 72).getContext("2d", { willReadFrequently: true });
  let [count, last] = [0, ""];
  addEventListener("holdfast:picture", ({ detail }) => {
    pen.drawImage(detail.image, -512, -288, 640, 360);
    const { data } = pen.getImageData(0, 0, 128, 72);
    const corner = data.map((value) => value >> 6).join();
    count += Number(corner !== last);
    last = corner;
  });
  return new Promise((resolve) => setTimeout(() => resolve(count / 10), 10_000));
}

/**
 * @param {[Display, Display]} displays
 * @returns {Promise<Record<string, number>>}
 */
async function measureDelay(displays) {
  const screens = displays.map((display) => ({ read: clockReader(display), firstSeen: new Map() }));
  for (const end = performance.now() + 1000 * Number(seconds); performance.now() < end; await sleep(1)) {
    for (const { read, firstSeen } of screens) {
      const clock = read();
      if (!firstSeen.has(clock)) firstSeen.set(clock, Math.round(performance.now()));
    }
  }
  const [source, viewer] = screens.map(({ firstSeen }) => firstSeen);
  const shown = [...viewer].filter(([clock]) => source.has(clock)).slice(1);
  const delays = shown.map(([clock, at]) => at - source.get(clock));
  return {
    delay_p50_ms: percentile(delays, 0.5),
    delay_p99_ms: percentile(delays, 0.99),
    pictures_a_second: Math.round(shown.length / Number(seconds)),
    gap_max_ms: Math.max(...shown.slice(1).map(([, at], index) => at - shown[index][1])),
  };
}

/**
 * Turns to a page of 14-pixel code, and gives the student's PSNR after 1, 2, 4 and 8 s.
 * @param {import("puppeteer-core").Page} page
 * @param {[Display, Display]} displays
 * @returns {Promise<string>}
 */
async function measureCode(page, displays) {
  const code = readFileSync(new URL(import.meta.url), "utf8").repeat(3);
  await page.evaluate((text) => {
    window.still = true;
    document.body.style = "display: block; columns: 3; font: 14px/19px monospace; white-space: pre-wrap";
    document.body.textContent = text;
  }, code);
  const [start, readings] = [performance.now(), []];
  for (const after of [1, 2, 4, 8]) {
    await sleep(start + 1000 * after - performance.now());
    readings.push(likenessDb(displays).toFixed(1));
  }
  return readings.join(" ");
}

await withScope(async (scope) => {
  await enterFarNetwork(scope, Number(rttMs), Number(lossPct));
  execFileSync("ip", "route add local 127.0.0.0/8 dev lo table main".split(" "));
  execFileSync("tc", `qdisc add dev far root tbf rate ${mbps}mbit burst 16k latency 300ms`.split(" "));
  const [desktop, display, campus] = await Promise.all([
    startDesktop(scope),
    startDisplay(scope, 2560, 1440),
    startCampus(scope, { ingests: 2, ingestArgs: ["--advertise", farAddress] }),
  ]);
  const { link, presenterLink } = await campus.book("bench", {
    input: way === "x11" ? desktop.encoderArgs[1] : "",
  });
  const presenter = way === "x11" ? undefined : await share(scope, desktop.display, presenterLink);
  const browser = await launch(scope, "chromium", fillDisplay(display));
  const student = await Tab.open(browser, link, { inPage: [watchSpeaker] });
  await student.watch();
  await student.page.click("#stage");
  // The window is a pixel larger than its display, which would blur the picture.
  await student.page.$eval("#player", ({ style }) =>
    Object.assign(style, { width: "2560px", height: "1440px" }),
  );
  await sleep(5000);

  const whileMoving = await watchSources(presenter);
  const from = Date.now();
  const figures = await measureDelay([desktop.display, display]);
  const to = Date.now();
  figures.given_and_coded = await whileMoving();
  const holes = holesIn(await student.page.evaluate(() => window.speaker.played), from, to);
  const sound_holes_ms = holes.map(({ ms }) => Math.round(ms)).join(" ");
  const code_db = await measureCode(desktop.page, [desktop.display, display]);
  if (way === "camera") {
    const whileStill = await watchSources(presenter);
    figures.camera_a_second = await student.page.evaluate(countCameraPictures);
    figures.still_given_and_coded = await whileStill();
  }
  console.log(
    JSON.stringify({ way, link: [rttMs, lossPct, mbps].join(":"), ...figures, sound_holes_ms, code_db }),
  );
});
