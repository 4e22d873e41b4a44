// The gaps in a browser's picture on a clean link of 20 Mbit/s and 10 ms. It prints a line of JSON.
//   node bench/browser/gaps.mjs flips chromium|firefox CLIP [--own-decoder]
//   node bench/browser/gaps.mjs udp   chromium|firefox [--relays 3]
// `flips` takes the worst gap at each page turn of a clip such as photos.ts of bench/av1/make_clips.py.
// `udp` blocks UDP in mid-lecture, for a new visitor each time.
import { loadavg } from "node:os";
import { parseArgs } from "node:util";
import { longestGapMs } from "../../web/tests/rig/checks.js";
import { openAsDevice, startEngine, withoutAv1 } from "../../web/tests/rig/device.js";
import { cleanLink, startFleet } from "../../web/tests/rig/fleet.js";
import { looping, percentile } from "../../web/tests/rig/media.js";
import { sleep, withScope } from "../../web/tests/rig/processes.js";

/** @typedef {{defer: (cleanup: () => unknown) => void}} Scope */

const link = [...cleanLink, "--mbps", 20];
const sampleMs = 30_000;
const leastFlipBytes = 25_000;
const blocks = 5;

/**
 * @param {number[]} values
 * @returns {{p50: number, max: number}}
 */
function summary(values) {
  return { p50: Math.round(percentile(values, 0.5)), max: Math.round(Math.max(...values)) };
}

/**
 * @param {Scope} scope
 * @param {string[]} names The engine and the clip.
 * @param {{"own-decoder"?: boolean}} options
 * @returns {Promise<object>} `planned` is the gap that the viewer core chose, to which the page can only add.
 */
async function flips(scope, [engine, clip], options) {
  const browser = await startEngine(scope, engine);
  const fleet = await startFleet(scope, { link, encoderArgs: looping(scope, clip, 60) });
  const everywhere = options["own-decoder"] ? [withoutAv1] : [];
  const tab = await openAsDevice(scope, browser, fleet.url, { everywhere });
  await tab.watch(120);
  const before = (await tab.pictures()).length;
  await sleep(sampleMs);
  const shown = (await tab.pictures()).slice(before);

  const made = await fleet.events("made");
  const large = new Set(made.filter(({ bytes }) => bytes > leastFlipBytes).map(({ frame }) => frame));
  const turns = shown.flatMap(({ id }, index) => (large.has(id % 2 ** 32) ? [index] : []));
  const around = turns.map((index) => shown.slice(Math.max(index - 6, 0), index + 7));
  const planned = (pictures) => longestGapMs(pictures.map(({ showAt }) => ({ at: showAt })));
  return {
    decoder: await tab.decoder(),
    flips: turns.length,
    planned_ms: summary(around.map(planned)),
    painted_ms: summary(around.map((pictures) => longestGapMs(pictures))),
    anywhere_ms: longestGapMs(shown),
  };
}

/**
 * @param {Scope} scope
 * @param {string[]} names The engine.
 * @param {{relays?: string}} options
 * @returns {Promise<object>}
 */
async function udp(scope, [engine], { relays = "3" }) {
  const fleet = await startFleet(scope, { link, relays: Number(relays) });
  const gaps = [];
  for (let block = 0; block < blocks; block++) {
    await withScope(async (visit) => {
      fleet.links("udp on");
      const tab = await openAsDevice(visit, await startEngine(visit, engine), fleet.url);
      await tab.watch(120);
      await tab.until("WebTransport", async () => (await tab.status()).carrier === "WebTransport");
      const since = Date.now();
      fleet.links("udp off");
      await tab.until("WebSocket", async () => (await tab.status()).carrier === "WebSocket");
      await tab.watch(60);
      gaps.push(longestGapMs(await tab.pictures(), since));
    });
  }
  return { relays: Number(relays), gaps_ms: gaps };
}

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: { "own-decoder": { type: "boolean" }, relays: { type: "string" } },
});
const [mode, ...names] = positionals;
const figures = await withScope((scope) => ({ flips, udp })[mode](scope, names, values));
console.log(JSON.stringify({ engine: names[0], ...figures, load: Math.round(loadavg()[0]) }));
