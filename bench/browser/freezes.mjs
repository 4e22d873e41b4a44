// Freezes and delay in Chromium, counted as WebRTC counts them. One line of JSON a case; cases run side by side.
//   node bench/browser/freezes.mjs [--seconds 60] [--playout-ms 240] [--input FILE] RTT_MS:LOSS_PERCENT[:OUTAGE_MS]...
// Each case has its own encoder, two relays (one is the viewer's spare), links and browser.
// An outage comes once every 10 s.
import { readFileSync, writeFileSync } from "node:fs";
import { loadavg } from "node:os";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { launch, Tab } from "../../web/tests/rig/browser.js";
import { startFleet } from "../../web/tests/rig/fleet.js";
import { percentile } from "../../web/tests/rig/media.js";
import { makeFolder, sleep, withScope } from "../../web/tests/rig/processes.js";

const refreshMs = 1000 / 60;
const settleMs = 5000;
const outagePeriodMs = 10_000;
// A desktop with a video window: 3.27 Mbit/s as a plain chain, and more for each older reference.
const stream = {
  width: 2560,
  height: 1440,
  fps: 30,
  key_bytes: 581_000,
  floor_bytes: 150,
  spread: 0.2,
  kinds: { video: { change_bytes: 13_477, carry: 0.2 } },
  phases: [{ kind: "video", frames: 300 }],
};

/**
 * Runs in the page. A picture counts only if it is on the canvas at a refresh, and is seen one refresh later,
 * as requestVideoFrameCallback's expectedDisplayTime has it.
 * @returns {void}
 */
function watchRefreshes() {
  window.shown = [];
  let painted;
  addEventListener("holdfast:picture", ({ detail }) => (painted = detail.frame.id % 2 ** 32));
  requestAnimationFrame(function refresh(at) {
    if (painted) window.shown.push({ id: painted, at: at + Date.now() - performance.now() });
    painted = undefined;
    requestAnimationFrame(refresh);
  });
}

/**
 * The gaps that reach three times the mean of the last 30, and that mean plus 150 ms.
 * @param {number[]} gaps
 * @returns {number[]}
 */
function freezesAmong(gaps) {
  const recent = [];
  return gaps.filter((gap) => {
    if (recent.push(gap) > 30) recent.shift();
    const mean = recent.reduce((sum, each) => sum + each) / recent.length;
    return recent.length >= 5 && gap >= Math.max(3 * mean, mean + 150);
  });
}

/**
 * @param {{id: number, at: number}[]} shown
 * @param {Map<number, number>} capturedAt
 * @param {{from: number, to: number, outageEnds: number[]}} sample
 * @returns {Record<string, number | number[]>}
 */
function summarise(shown, capturedAt, { from, to, outageEnds }) {
  const times = [from, ...shown.map(({ at }) => at), to];
  const gaps = times.slice(1).map((at, index) => at - times[index]);
  const delays = shown.map(({ id, at }) => at + refreshMs - capturedAt.get(id));
  const freezes = freezesAmong(gaps);
  return {
    fps: Number(((1000 * shown.length) / (to - from)).toFixed(1)),
    freezes: freezes.length,
    frozen_ms: Math.round(freezes.reduce((sum, gap) => sum + gap, 0)),
    gap_max_ms: Math.round(Math.max(...gaps)),
    delay_p50_ms: Math.round(percentile(delays, 0.5)),
    delay_p99_ms: Math.round(percentile(delays, 0.99)),
    return_ms: outageEnds.map((end) => Math.round(times.find((at) => at > end) + refreshMs - end)),
  };
}

/**
 * @param {{defer: (cleanup: () => unknown) => void}} scope
 * @returns {string}
 */
function writeScenario(scope) {
  const file = join(makeFolder(scope), "scenario.json");
  const base = JSON.parse(readFileSync(new URL("../../scenarios/one-relay.json", import.meta.url), "utf8"));
  writeFileSync(file, JSON.stringify({ ...base, stream }));
  return file;
}

/**
 * @param {string} name
 * @param {{seconds?: string, "playout-ms"?: string, input?: string}} options
 * @returns {Promise<object>}
 */
function measure(name, { seconds = "60", "playout-ms": playoutMs = "240", input }) {
  const [rttMs, lossPct, outageMs = 0] = name.split(":").map(Number);
  return withScope(async (scope) => {
    const seed = Math.floor(Math.random() * 1e9);
    const link = ["--rtt-ms", rttMs, "--loss-pct", lossPct, "--mbps", 1000];
    const source = input ? ["--input", input] : ["--scenario", writeScenario(scope)];
    const encoderArgs = [...source, "--playout-ms", playoutMs, "--max-mbps", 8];
    const browser = await launch(scope);
    const fleet = await startFleet(scope, { relays: 2, link, seed, encoderArgs });
    const tab = await Tab.open(browser, fleet.url, { inPage: [watchRefreshes] });
    await tab.watch(1);
    await sleep(settleMs);

    const before = await tab.status();
    const sample = { from: Date.now(), to: Date.now() + 1000 * Number(seconds), outageEnds: [] };
    for (let at = sample.from + settleMs; outageMs > 0 && at < sample.to; at += outagePeriodMs) {
      await sleep(at - Date.now());
      fleet.links(`outage ${outageMs}`);
      sample.outageEnds.push(Date.now() + outageMs);
    }
    await sleep(sample.to - Date.now());
    const after = await tab.status();
    const shown = (await tab.page.evaluate(() => window.shown)).filter(
      ({ at }) => at > sample.from && at < sample.to,
    );
    const captures = await fleet.events("captured");
    const capturedAt = new Map(captures.map(({ frame, at_us, count }) => [frame, (at_us - count) / 1000]));
    const mbps = (8e-6 * (after.receivedBytes - before.receivedBytes)) / Number(seconds);
    return {
      system: `Holdfast, ${playoutMs} ms`,
      case: name,
      ...summarise(shown, capturedAt, sample),
      keys: after.keys - before.keys,
      received_mbps: Number(mbps.toFixed(2)),
      carrier: after.carrier,
      seed,
      load: Math.round(loadavg()[0]),
    };
  });
}

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: { seconds: { type: "string" }, "playout-ms": { type: "string" }, input: { type: "string" } },
});
await Promise.all(positionals.map(async (name) => console.log(JSON.stringify(await measure(name, values)))));
