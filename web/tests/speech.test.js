// Every decoder of sound, with speech, loss and an outage. Opus codes a tone in another mode, which hides faults.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { dirname, join } from "node:path";
import { fileURLToPath } from "node:url";
import { launch, Tab } from "./rig/browser.js";
import { sideBySide } from "./rig/checks.js";
import { cleanLink, startFleet } from "./rig/fleet.js";
import { makeClapper, makeSpeech, watchSound } from "./rig/media.js";
import { closeWith, holdfast, makeFolder } from "./rig/processes.js";
import { launchWebKit } from "./rig/webkit.js";

const scopedTest = sideBySide(2);

/** As the encoder codes it: mono at 32 kbit/s, in packets of 20 ms. */
function codeSpeech(scope) {
  const file = join(makeFolder(scope), "speech.ogg");
  const coding = ["-t", "8", "-ar", "48000", "-c:a", "libopus", "-b:a", "32k", "-page_duration", "20000"];
  execFileSync("ffmpeg", ["-v", "error", "-i", makeSpeech(scope), ...coding, file]);
  const [pages, packets] = [readFileSync(file), []];
  for (let at = 0; at < pages.length;) {
    const body = at + 27 + pages[at + 26];
    at = pages.subarray(at + 27, body).reduce((end, size) => end + size, body);
    packets.push([...pages.subarray(body, at)]);
  }
  return packets.slice(2, -1);
}

async function serveDecoder(scope) {
  const code = readFileSync(join(dirname(holdfast), "web/opus.wasm"));
  const server = createServer(({ url }, response) => response.end(url.endsWith(".wasm") ? code : "<html>"));
  await new Promise((resolve) => server.listen(0, "127.0.0.1", resolve));
  closeWith(scope, server);
  return `http://127.0.0.1:${server.address().port}/`;
}

/** Runs in the page. Gives each packet's loudness, or null where no sound came. */
async function decodeAll(Audio, packets, isOwn) {
  if (isOwn) delete window.AudioDecoder;
  const loudness = packets.map(() => null);
  const audio = new Audio({
    decoded({ channels: [samples], playAt }) {
      loudness[playAt] = Math.sqrt(samples.reduce((sum, each) => sum + each * each, 0) / samples.length);
    },
  });
  const soundOf = async (index) => {
    for (let waits = 0; loudness[index] === null && waits < 200; ++waits) await new Promise(setTimeout);
  };
  for (let tries = 0; loudness[0] === null && tries < 30; ++tries) {
    audio.decode(Uint8Array.from(packets[0]), 0);
    await soundOf(0);
  }
  for (const [index, packet] of packets.entries()) {
    if (index > 0) audio.decode(Uint8Array.from(packet), index);
    if (index % 8 === 0 || index === packets.length - 1) await soundOf(index);
  }
  return loudness;
}

const source = fileURLToPath(new URL("../src/worker/audio.ts", import.meta.url));
const script = execFileSync("esbuild", [source, "--bundle", "--global-name=sound"]);
const decodeInPage = new Function(`${script}; return (${decodeAll})(sound.Audio, ...arguments)`);

const open = {
  Chromium: async (scope, url) => Tab.open(await launch(scope), url),
  Firefox: async (scope, url) => Tab.open(await launch(scope, "firefox"), url),
  WebKit: async (scope, url) => (await launchWebKit(scope)).open(url),
};
const isLost = (index) => (index > 10 && index < 200 && index % 9 < 2) || (index >= 220 && index < 270);
const mean = (values) => values.reduce((sum, value) => sum + value) / values.length;

for (const [browser, decoder] of [
  ["Chromium", "its own"],
  ["Firefox", "its own"],
  ["Chromium", "the player's"],
  ["Firefox", "the player's"],
  ["WebKit", "the player's"],
]) {
  scopedTest(`${browser} goes on through lost speech with ${decoder} decoder`, async (scope) => {
    const packets = codeSpeech(scope);
    const isHybrid = ([first]) => first >> 3 >= 12 && first >> 3 < 16;
    const lost = [...packets.keys()].filter(isLost);
    assert.ok(lost.filter((index) => isHybrid(packets[index - 1])).length > 10, "the speech is hybrid");

    const { page } = await open[browser](scope, await serveDecoder(scope));
    const isOwn = decoder === "the player's";
    const whole = await page.evaluate(decodeInPage, packets, isOwn);
    const holed = packets.map((packet, index) => (isLost(index) ? [] : packet));
    const heard = await page.evaluate(decodeInPage, holed, isOwn);

    assert.equal(heard.indexOf(null), -1, "every packet gives sound");
    const inSpeech = lost.filter((index) => index < 200 && whole[index - 1] > 0.05);
    assert.ok(mean(inSpeech.map((index) => heard[index])) > 0.02, "a lost packet is concealed");
    assert.ok(heard[269] < 0.01, "an outage fades out");
    const [after, meant] = [mean(heard.slice(280)), mean(whole.slice(280))];
    assert.ok(meant > 0.02 && Math.abs(after / meant - 1) < 0.02, `${after} is heard in place of ${meant}`);
  });
}

scopedTest("a student with no AudioDecoder hears the lecture go on after each outage", async (scope) => {
  const encoderArgs = ["--input", await makeClapper(scope, 120), "--audio-input", makeSpeech(scope)];
  const fleet = await startFleet(scope, { link: cleanLink, encoderArgs });
  const inWorker = () => {
    const { configure } = AudioDecoder.prototype;
    AudioDecoder.prototype.configure = function (config) {
      configure.call(this, { ...config, codec: "unknown" });
    };
  };
  const tab = await Tab.open(await launch(scope), fleet.url, { inPage: [watchSound], inWorker });
  const loud = () => tab.page.evaluate(() => window.sounds.filter(({ peak }) => peak > 0.1).length);
  for (const outageMs of [0, 400, 400, 800, 0]) {
    if (outageMs > 0) fleet.links(`outage ${outageMs}`);
    const goal = (await loud()) + 60;
    await tab.until("more speech", async () => (await loud()) > goal);
  }
  assert.deepEqual(await tab.seen("errors"), []);
});
