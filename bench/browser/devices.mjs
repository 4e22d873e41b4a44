// The player's own AV1 decoder on a real clip, in a browser whose AV1 has been taken away. It prints a line of JSON.
//   node bench/browser/devices.mjs pace  chromium|firefox|webkit CLIP [--slowness 4] [--core N[,N]] [--webcodecs] [--width N]
//   node bench/browser/devices.mjs join  chromium|firefox|webkit CLIP
// `--core` confines the whole browser, drawing included. `--slowness` slows those cores, or else only each decode.
// `--webcodecs` leaves the browser its AV1. `--width` is that of the window, which is otherwise 1280, or 1024 in WebKit.
// `join` times first pictures with each decoder, 100 ms away and with nothing cached.
// WebKitGTK has AV1 of its own only with Debian's gstreamer1.0-plugins-bad.
import { spawnSync } from "node:child_process";
import { loadavg } from "node:os";
import { basename } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { openAsDevice, slowDecoder, startEngine, withoutAv1 } from "../../web/tests/rig/device.js";
import { startFleet } from "../../web/tests/rig/fleet.js";
import { looping, percentile } from "../../web/tests/rig/media.js";
import { hashPictures, keepStream, takeHashes, wrongPictures } from "../../web/tests/rig/pixels.js";
import { freePort, sleep, start, withScope } from "../../web/tests/rig/processes.js";
import { enterFarNetwork, farAddress } from "./far_network.mjs";

/** @typedef {{defer: (cleanup: () => unknown) => void}} Scope */

const settleMs = 5000;
const sampleMs = 20_000;
const joins = 7;
const slowCore = fileURLToPath(new URL("slow_core.py", import.meta.url));

// With no GPU, WebKit would otherwise keep two cores busy imitating one.
process.env.WEBKIT_DISABLE_COMPOSITING_MODE = "1";

/**
 * @param {number | string} pid
 * @returns {string[]} It and its descendants.
 */
function treeOf(pid) {
  const children = spawnSync("pgrep", ["--parent", String(pid)], { encoding: "utf8" }).stdout;
  return [String(pid), ...children.split("\n").filter(Boolean).flatMap(treeOf)];
}

/**
 * @param {string[]} pids
 * @returns {number} Their user and system time so far, in milliseconds.
 */
function cpuMs(pids) {
  const stats = spawnSync(
    "cat",
    pids.map((pid) => `/proc/${pid}/stat`),
    { encoding: "utf8" },
  ).stdout;
  const ticks = stats
    .trim()
    .split("\n")
    .flatMap((line) => line.split(") ").at(-1).split(" ").slice(11, 13));
  return 10 * ticks.reduce((sum, count) => sum + Number(count), 0);
}

/**
 * @param {Scope} scope
 * @param {string} engine
 * @param {string} clip
 * @param {{slowness?: string, core?: string, webcodecs?: boolean, width?: string}} options
 * @returns {Promise<object>}
 */
async function pace(scope, engine, clip, { slowness = "1", core, webcodecs, width }) {
  const browser = await startEngine(scope, engine);
  const stream = keepStream(scope);
  const fleet = await startFleet(scope, { encoderArgs: [...looping(scope, clip, 45), ...stream.args()] });
  const inDecoder = core ? [] : [`self.slowness = ${Number(slowness)};`, slowDecoder];
  const tab = await openAsDevice(scope, browser, fleet.url, {
    everywhere: webcodecs ? [] : [withoutAv1],
    inDecoder,
  });
  if (width) await tab.page.setViewport({ width: Number(width), height: (width * 9) / 16 });
  await tab.watch(1);
  const pids = treeOf(browser.pid);
  if (core) pids.forEach((pid) => spawnSync("taskset", ["--all-tasks", "--pid", "--cpu-list", core, pid]));
  const slowed = core && slowness > 1 ? core.split(",") : [];
  const hogs = slowed.map((each) => start(scope, slowCore, [each, slowness]));
  await Promise.all(hogs.map(({ firstLine }) => firstLine));
  await sleep(settleMs);
  const [from, before, cpuBefore] = [Date.now(), await tab.status(), cpuMs(pids)];
  await sleep(sampleMs);
  const [after, cpuAfter] = [await tab.status(), cpuMs(pids)];
  await Promise.all(hogs.map((hog) => hog.stop()));
  const shown = (await tab.pictures()).filter(({ at }) => at > from && at < from + sampleMs);

  // Hashing takes the browser's time, so it comes after the sample.
  await tab.page.evaluate(hashPictures);
  await sleep(sampleMs / 2);
  const displayed = await takeHashes(tab);
  await fleet.encoder.stop("SIGINT");
  const captures = await fleet.events("captured");
  const capturedAt = new Map(captures.map(({ frame, at_us, count }) => [frame, (at_us - count) / 1000]));
  const delays = shown.map(({ id, at }) => at - capturedAt.get(id % 2 ** 32));
  const made = (await fleet.events("made")).filter(
    ({ at_us }) => at_us > 1000 * from && at_us < 1000 * (from + sampleMs),
  );
  const gaps = shown.slice(1).map(({ at }, index) => at - shown[index].at);
  const perSecond = (count) => Number(((1000 * count) / sampleMs).toFixed(1));
  return {
    decoder: await tab.decoder(),
    slowness: Number(slowness),
    cores: core?.split(",").length,
    made_fps: perSecond(new Set(made.map(({ frame }) => frame)).size),
    sent_fps: perSecond(after.framesVerified - before.framesVerified),
    fps: perSecond(shown.length),
    delay_ms: { p50: Math.round(percentile(delays, 0.5)), max: Math.round(Math.max(...delays)) },
    gap_ms: { p50: percentile(gaps, 0.5), p99: percentile(gaps, 0.99), max: Math.max(...gaps) },
    cpu_ms_a_picture: Math.round((cpuAfter - cpuBefore) / shown.length),
    keys: after.keys - before.keys,
    compared: displayed.length,
    wrong: (await wrongPictures(tab, displayed, stream)).length,
  };
}

/**
 * @param {Scope} scope
 * @param {string} engine
 * @param {string} clip
 * @returns {Promise<object>}
 */
async function join(scope, engine, clip) {
  await enterFarNetwork(scope, 100, 0);
  const browser = await startEngine(scope, engine);
  const port = await freePort();
  const relayArgs = ["--advertise", `${farAddress}:${port}`];
  const fleet = await startFleet(scope, { encoderArgs: looping(scope, clip, 120), port, relayArgs });
  await sleep(settleMs);
  const times = {};
  for (let turn = 0; turn < 2 * joins; turn++) {
    const everywhere = turn % 2 ? [withoutAv1] : [];
    const tab = await openAsDevice(scope, browser, fleet.url, { everywhere, host: farAddress });
    await tab.watch(10);
    const ms = await tab.page.evaluate(() => window.seen.pictures[0].at - performance.timeOrigin);
    (times[await tab.decoder()] ??= []).push(Math.round(ms));
    await tab.page.evaluate(() => void setTimeout(() => location.assign("about:blank")));
    // Each join meets the clip and the relay's cached key in another phase.
    await sleep(500 + 1000 * Math.random());
  }
  const summary = (each) => ({ p50: percentile(each, 0.5), min: Math.min(...each), max: Math.max(...each) });
  return Object.fromEntries(Object.entries(times).map(([decoder, each]) => [decoder, summary(each)]));
}

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    slowness: { type: "string" },
    core: { type: "string" },
    webcodecs: { type: "boolean" },
    width: { type: "string" },
  },
});
const [mode, engine, clip] = positionals;
const figures = await withScope((scope) => ({ pace, join })[mode](scope, engine, clip, values));
console.log(JSON.stringify({ engine, clip: basename(clip), ...figures, load: Math.round(loadavg()[0]) }));
