// How far from its sound a caption appears. One line of JSON.
//   node bench/browser/captions.mjs chromium|firefox RTT_MS LOSS_PERCENT [--websocket]
// Each second a beep is written to the encoder's microphone, and a line is posted at the same moment.
import { execFileSync } from "node:child_process";
import { createWriteStream } from "node:fs";
import { loadavg } from "node:os";
import { join } from "node:path";
import { launch, Tab } from "../../web/tests/rig/browser.js";
import { postCaption, watchCaptions } from "../../web/tests/rig/captions.js";
import { startFleet } from "../../web/tests/rig/fleet.js";
import { percentile, watchClaps } from "../../web/tests/rig/media.js";
import { makeFolder, sleep, withScope } from "../../web/tests/rig/processes.js";
import { startSoundServer } from "../../web/tests/rig/sound.js";

const [name, rttMs, loss, websocket] = process.argv.slice(2);
const beeps = 40;
const sampleRate = 48_000;

/**
 * Writes sound to `fifo` in real time, in the Sun format, which needs no length.
 * @param {{defer: (cleanup: () => unknown) => void}} scope
 * @param {string} fifo
 * @returns {() => void} Makes the next tenth of a second a beep.
 */
function startMicrophone(scope, fifo) {
  const out = createWriteStream(fifo).on("error", () => {});
  const header = Buffer.alloc(24, ".snd");
  [24, -1, 3, sampleRate, 1].forEach((field, at) => header.writeInt32BE(field, 4 + 4 * at));
  out.write(header);
  let [startedAt, written, beepAt] = [Infinity, 0, -Infinity];
  out.on("open", () => (startedAt = performance.now()));
  const sampleNow = () => Math.floor(((performance.now() - startedAt) * sampleRate) / 1000);
  const timer = setInterval(() => {
    const chunk = Buffer.alloc(2 * Math.max(sampleNow() - written, 0));
    for (let at = 0; at < chunk.length; at += 2, written++) {
      if (written >= beepAt && written < beepAt + sampleRate / 10)
        chunk.writeInt16BE(Math.round(16_000 * Math.sin(written / 8)), at);
    }
    out.write(chunk);
  }, 2);
  scope.defer(() => clearInterval(timer));
  return () => (beepAt = sampleNow());
}

await withScope(async (scope) => {
  const fifo = join(makeFolder(scope), "microphone.au");
  execFileSync("mkfifo", [fifo]);
  const beep = startMicrophone(scope, fifo);
  const fleet = await startFleet(scope, {
    encoderArgs: ["--input", "lavfi:testsrc2=s=640x360:r=30", "--audio-input", fifo],
    link: ["--rtt-ms", rttMs, "--loss-pct", loss],
  });
  const browser = await launch(scope, name, { env: await startSoundServer(scope), sound: true });
  const inWorker = websocket && (() => delete self.WebTransport);
  const tab = await Tab.open(browser, fleet.url, { inPage: [watchCaptions, watchClaps], inWorker });
  await tab.watch();
  await tab.page.mouse.click(100, 100);
  await sleep(5000);
  for (let count = 0; count < beeps; count++) {
    beep();
    await postCaption(`http://127.0.0.1:${fleet.relays[0].viewer_port}/`, `line ${count}`);
    await sleep(1000);
  }
  const { shown, heard } = await tab.page.evaluate(() => ({
    shown: window.lines.map(({ at }) => at - Date.now() + performance.now()),
    heard: window.claps.heard,
  }));
  const nearest = (at) => heard.map((other) => at - other).sort((a, b) => Math.abs(a) - Math.abs(b))[0];
  const [least, p50, p95, most] = [0, 0.5, 0.95, 1].map((share) =>
    Math.round(percentile(shown.map(nearest), share)),
  );
  const { carrier } = await tab.status();
  const counts = { shown: shown.length, heard: heard.length };
  console.log(
    JSON.stringify({ name, carrier, rttMs, loss, ...counts, least, p50, p95, most, load: loadavg()[0] }),
  );
});
