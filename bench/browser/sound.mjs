// Holes in the sound that a browser plays, with 1440p slides and speech. One line of JSON.
//   node bench/browser/sound.mjs chromium|firefox LINK [--websocket] [--seconds 60] [--input FILE]
// LINK is RTT_MS:LOSS_PERCENT, or a link class of scenarios/lecture.json. It needs Debian's pulseaudio.
import { execFile, execFileSync } from "node:child_process";
import { loadavg } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs, promisify } from "node:util";
import { launch, Tab } from "../../web/tests/rig/browser.js";
import { longestGapMs } from "../../web/tests/rig/checks.js";
import { makeFolder, sleep, withScope, freePort } from "../../web/tests/rig/processes.js";
import { startEncoder, startFleet, startRelay } from "../../web/tests/rig/fleet.js";
import { holesIn, startSoundServer, watchSpeaker } from "../../web/tests/rig/sound.js";
import { enterFarNetwork, farAddress } from "./far_network.mjs";

/** @typedef {{defer: (cleanup: () => unknown) => void}} Scope */

const lecture = fileURLToPath(new URL("../../scenarios/lecture.json", import.meta.url));

/**
 * Two pages of text, which take turns every 10 s, and a voice that reads a third.
 * @param {Scope} scope
 * @param {number} seconds
 * @returns {Promise<string>}
 */
async function makeSlides(scope, seconds) {
  const file = join(makeFolder(scope), "slides.mkv");
  const texts = "/usr/share/common-licenses";
  const page = (name, turn) =>
    `drawtext=font=DejaVu Serif:fontsize=36:x=40:textfile=${texts}/${name}:enable='eq(mod(n,2),${turn})'`;
  const picture = `color=white:size=2560x1440:rate=0.1,${page("BSD", 0)},${page("GPL-3", 1)},fps=30`;
  const inputs = [picture, `flite=textfile=${texts}/Artistic`].flatMap((each) => ["-f", "lavfi", "-i", each]);
  const codecs = ["-c:v", "libx264", "-preset", "ultrafast", "-pix_fmt", "yuv420p", "-c:a", "pcm_s16le"];
  await promisify(execFile)("ffmpeg", ["-v", "error", ...inputs, "-t", String(seconds), ...codecs, file]);
  return file;
}

/**
 * TCP is impaired by a network of its own, in which UDP is blocked.
 * @param {Scope} scope
 * @param {string[]} encoderArgs
 * @returns {Promise<string>} The page's address.
 */
async function startFarFleet(scope, encoderArgs) {
  const chain = `chain udp_blocked { type filter hook input priority 0; iifname far ip protocol udp drop; }`;
  execFileSync("nft", [`table ip firewall { ${chain}; }`]);
  const encoder = await startEncoder(scope, encoderArgs);
  const ports = [await freePort(), await freePort()];
  for (const [id, port] of ports.entries())
    await startRelay(scope, encoder.fleet_port, id, {
      port,
      relayArgs: ["--advertise", `${farAddress}:${port}`],
    });
  return `http://${farAddress}:${ports[0]}/`;
}

/**
 * @param {Scope} scope
 * @param {string[]} names The browser and the link.
 * @param {{websocket?: boolean, seconds?: string, input?: string}} options
 * @returns {Promise<object>}
 */
async function measure(scope, [browser, linkName], { websocket, seconds = "60", input }) {
  const [rttMs, lossPct] = linkName.split(":");
  if (websocket) await enterFarNetwork(scope, Number(rttMs), Number(lossPct));
  const link = lossPct
    ? ["--rtt-ms", rttMs, "--loss-pct", lossPct]
    : ["--scenario", lecture, "--link", linkName];
  const encoderArgs = ["--input", input ?? (await makeSlides(scope, Number(seconds) + 40))];
  const running = await launch(scope, browser, { env: await startSoundServer(scope), sound: true });
  const seed = Math.floor(Math.random() * 1e9);
  const url = websocket
    ? await startFarFleet(scope, encoderArgs)
    : (await startFleet(scope, { relays: 2, link, seed, encoderArgs })).url;
  const tab = await Tab.open(running, url, { inPage: [watchSpeaker] });
  await tab.watch(1);
  await tab.page.keyboard.press("Shift");
  await tab.until("a second of sound", () => tab.page.evaluate(() => window.speaker.played.length > 50));

  const from = Date.now();
  await sleep(1000 * Number(seconds));
  const to = Date.now();
  const holes = holesIn(await tab.page.evaluate(() => window.speaker.played), from, to);
  const { carrier, delayMs } = await tab.status();
  return {
    browser,
    link: linkName,
    carrier,
    holes_per_min: Number(((60 * holes.length) / Number(seconds)).toFixed(1)),
    holes: holes.map(({ at, ms }) => `${Math.round(ms)} ms at ${((at - from) / 1000).toFixed(1)} s`),
    gap_max_ms: longestGapMs(await tab.pictures(), from),
    delay_ms: Math.round(delayMs),
    load: Math.round(loadavg()[0]),
  };
}

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: { websocket: { type: "boolean" }, seconds: { type: "string" }, input: { type: "string" } },
});
console.log(JSON.stringify(await withScope((scope) => measure(scope, positionals, values))));
