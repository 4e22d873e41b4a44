// The delay from one X display to another, and the offset of the sound, measured outside the browser.
//   node bench/browser/screen_to_screen.mjs delay|sound chromium|firefox RTT_MS LOSS_PERCENT [SECONDS]
// `sound` needs Debian's pulseaudio and pulseaudio-utils.
import { spawn } from "node:child_process";
import { launch, Tab } from "../../web/tests/rig/browser.js";
import { fillDisplay, startDesktop, startDisplay } from "../../web/tests/rig/desktop.js";
import { startFleet } from "../../web/tests/rig/fleet.js";
import { clapOffsets, makeClapper, percentile } from "../../web/tests/rig/media.js";
import { sleep, withScope } from "../../web/tests/rig/processes.js";
import { startSoundServer } from "../../web/tests/rig/sound.js";
import { clockReader } from "./framebuffer.mjs";

/** @typedef {{defer: (cleanup: () => unknown) => void}} Scope */

const [mode, browserName, rttMs, lossPct, seconds = "30"] = process.argv.slice(2);
const link = ["--rtt-ms", rttMs, "--loss-pct", lossPct];
const settleMs = 5000;

/**
 * Calls `look` about once a millisecond for the length of the sample.
 * @param {(now: number) => void} look
 * @returns {Promise<void>}
 */
async function sample(look) {
  await sleep(settleMs);
  for (const end = performance.now() + 1000 * Number(seconds); performance.now() < end; await sleep(1)) {
    look(performance.now());
  }
}

/**
 * @param {Scope} scope
 * @param {string} url
 * @param {Record<string, string>} env
 * @returns {Promise<{tab: Tab, readClock: () => number}>}
 */
async function startViewer(scope, url, env = {}) {
  const display = await startDisplay(scope, 2560, 1440);
  const browser = await launch(scope, browserName, {
    ...fillDisplay(display, browserName),
    env,
    sound: true,
  });
  const tab = await Tab.open(browser, url);
  await tab.watch();
  await tab.page.click("#stage");
  return { tab, readClock: clockReader(display) };
}

/**
 * @param {Scope} scope
 * @returns {Promise<number[]>}
 */
async function measureDelays(scope) {
  const desktop = await startDesktop(scope);
  const fleet = await startFleet(scope, { link, encoderArgs: desktop.encoderArgs });
  const { readClock } = await startViewer(scope, fleet.url);
  const screens = [clockReader(desktop.display), readClock].map((read) => ({ read, firstSeen: new Map() }));
  await sample((now) => {
    for (const { read, firstSeen } of screens) {
      const clock = read();
      if (!firstSeen.has(clock)) firstSeen.set(clock, now);
    }
  });
  const [source, viewer] = screens.map(({ firstSeen }) => firstSeen);
  return [...viewer]
    .filter(([clock]) => source.has(clock))
    .slice(1)
    .map(([clock, at]) => at - source.get(clock));
}

/**
 * @param {Scope} scope
 * @returns {Promise<number[]>}
 */
async function measureOffsets(scope) {
  const env = await startSoundServer(scope);
  const recording = [
    "-d",
    "null.monitor",
    "--format=s16le",
    "--rate=48000",
    "--channels=1",
    "--latency-msec=5",
  ];
  const recorder = spawn("parec", recording, { env: { ...process.env, ...env } });
  scope.defer(() => recorder.kill());

  const claps = { seen: [], heard: [] };
  let loudAt = -Infinity;
  recorder.stdout.on("data", (bytes) => {
    const samples = Array.from({ length: bytes.length >> 1 }, (_, index) => bytes.readInt16LE(2 * index));
    if (!samples.some((value) => Math.abs(value) > 6000)) return;
    if (performance.now() - loudAt > 500) claps.heard.push(performance.now());
    loudAt = performance.now();
  });
  const clip = await makeClapper(scope, Number(seconds) + 40, "2560x1440");
  const fleet = await startFleet(scope, { link, encoderArgs: ["--input", clip] });
  const { readClock } = await startViewer(scope, fleet.url, env);
  let wasWhite = true;
  await sample((now) => {
    const white = readClock() > 0;
    if (white && !wasWhite) claps.seen.push(now);
    wasWhite = white;
  });
  return clapOffsets(claps);
}

const values = await withScope({ delay: measureDelays, sound: measureOffsets }[mode]);
const [min, p50, p99, max] = [0, 0.5, 0.99, 1].map((share) => Math.round(percentile(values, share)));
console.log(
  JSON.stringify({ mode, browser: browserName, rttMs, lossPct, samples: values.length, min, p50, p99, max }),
);
