// What reaches the eye when the picture is larger than its frame.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { scopedTest } from "./rig/checks.js";
import { openAsDevice, startEngine, withoutWebCodecs } from "./rig/device.js";
import { startFleet } from "./rig/fleet.js";
import { makeFolder } from "./rig/processes.js";

const [width, height, lines, pitch] = [2560, 1440, 60, 41];

function makeLines(scope) {
  const file = `${makeFolder(scope)}/lines.png`;
  const source = `color=white:size=${width}x${height},format=gray,geq='255*gt(mod(X,${pitch}),0)'`;
  execFileSync("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", source, "-frames:v", "1", file]);
  return file;
}

async function screenPixels(page, format) {
  const convert = ["-v", "error", "-i", "-", "-f", "rawvideo", "-pix_fmt", format, "-"];
  return execFileSync("ffmpeg", convert, { input: await page.screenshot(), maxBuffer: 1 << 24 });
}

/** The share of its ink that the faintest line has on the screen. */
async function faintestLine(page, shownWidth) {
  const gray = await screenPixels(page, "gray");
  const start = 100 * (await page.evaluate(() => innerWidth));
  const row = gray.subarray(start, start + shownWidth);
  const [white, scale] = [Math.max(...row), shownWidth / width];
  const inks = Array.from({ length: lines }, (_, line) => {
    const middle = Math.round((line + 1) * pitch * scale);
    return row.subarray(middle - 2, middle + 3).reduce((ink, shade) => ink + white - shade, 0);
  });
  return Math.min(...inks) / (255 * scale);
}

for (const [engine, how, everywhere, widths] of [
  ["chromium", "", [], [960, 1280, 1344, 1520, 400]],
  ["firefox", "", [], [960, 1344, 400]],
  ["webkit", "", [], [720, 400, 1000]],
  ["chromium", " without WebCodecs", [withoutWebCodecs], [960]],
]) {
  scopedTest(`${engine}${how} shows every line of one pixel in a smaller frame`, async (scope, note) => {
    const [fleet, browser] = await Promise.all([
      startFleet(scope, { encoderArgs: ["--input", makeLines(scope)] }),
      startEngine(scope, engine),
    ]);
    const tab = await openAsDevice(scope, browser, fleet.url, { everywhere });
    for (const shownWidth of widths) {
      await tab.page.setViewport({ width: shownWidth, height: (shownWidth * height) / width });
      await tab.watch(8);
      const ink = await faintestLine(tab.page, shownWidth);
      note(`${ink.toFixed(2)} of its ink at ${shownWidth} pixels`);
      assert.ok(ink > 0.45, `a line has ${ink} of its ink at ${shownWidth} pixels`);
    }
  });
}

scopedTest("a picture of an awkward size keeps its colours when it is halved", async (scope) => {
  const input = "lavfi:color=white:s=1366x770:r=30,drawbox=1166:570:200:200:0xc86432:fill";
  const [fleet, browser] = await Promise.all([
    startFleet(scope, { encoderArgs: ["--input", input] }),
    startEngine(scope, "chromium"),
  ]);
  const tab = await openAsDevice(scope, browser, fleet.url);
  async function cornerAt(width, halvedWidth) {
    await tab.page.setViewport({ width, height: Math.round((width * 770) / 1366) });
    await tab.page.$eval("#bar", (bar) => (bar.hidden = true));
    const isHalved = (wanted) => document.getElementById("video").videoWidth === wanted;
    await tab.until(`a picture ${halvedWidth} wide`, () => tab.page.evaluate(isHalved, halvedWidth));
    await tab.watch(5);
    return [...(await screenPixels(tab.page, "rgb24")).subarray(-3 * (3 * width + 4)).subarray(0, 3)];
  }
  const whole = await cornerAt(1366, 1366);
  assert.ok(whole[0] > 190 && whole[2] < 60, `${whole} is not orange`);
  for (const halved of [await cornerAt(600, 683), await cornerAt(180, 170)])
    assert.ok(
      halved.every((value, channel) => Math.abs(value - whole[channel]) <= 2),
      `${halved} is not ${whole}`,
    );
});
