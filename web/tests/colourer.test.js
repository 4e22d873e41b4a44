// The page's conversion of planes to colours, against the formula of BT.709.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runInThisContext } from "node:vm";
import { holdfast } from "./rig/processes.js";

const source = fileURLToPath(new URL("../src/page/colourer.ts", import.meta.url));
const script = execFileSync("esbuild", [source, "--bundle", "--global-name=page", "--loader:.wasm=binary"], {
  env: { ...process.env, NODE_PATH: join(dirname(holdfast), "web") },
});
const colourer = new (runInThisContext(`${script}; page.Colourer`))();
globalThis.ImageData = function (data, width, height) {
  return { data, width, height };
};

function rgba(luma, blue, red) {
  const [y, u, v] = [(luma - 16) / 219, (blue - 128) / 224, (red - 128) / 224];
  const shares = [y + 1.5748 * v, y - 0.1873 * u - 0.4681 * v, y + 1.8556 * u, 1];
  return shares.map((share) => 255 * Math.max(0, Math.min(share, 1)));
}

for (const [width, height] of [
  [64, 36],
  [683, 385],
  [18, 17],
]) {
  for (const step of [1, 2]) {
    test(`each pixel of ${width}x${height}${step === 2 ? ", halved," : ""} is the nearest colour`, async () => {
      const [columns, rows] = [Math.ceil(width / 2), Math.ceil(height / 2)];
      const noise = (_, at) => Math.imul(at * at + 1, 2654435761) >>> 24;
      const bytes = Uint8Array.from({ length: width * height + 2 * columns * rows }, noise);
      const luma = (x, y) => bytes[y * width + x];
      const mean = (x, y) => (luma(x, y) + luma(x + 1, y) + luma(x, y + 1) + luma(x + 1, y + 1)) / 4;

      const made = await colourer.colour({ displayWidth: width, displayHeight: height, bytes }, step === 2);
      assert.deepEqual([made.width, made.height], [Math.floor(width / step), Math.floor(height / step)]);
      for (let at = 0; at < made.width * made.height; at++) {
        const [x, y] = [step * (at % made.width), step * Math.floor(at / made.width)];
        const chroma = width * height + (y >> 1) * columns + (x >> 1);
        const level = step === 2 ? Math.round(mean(x, y)) : luma(x, y);
        const wanted = rgba(level, bytes[chroma], bytes[chroma + columns * rows]);
        const isNear = wanted.every((value, channel) => Math.abs(made.data[4 * at + channel] - value) < 0.6);
        if (!isNear)
          assert.fail(`at ${x}, ${y} it is ${made.data.subarray(4 * at, 4 * at + 4)}, not ${wanted}`);
      }
    });
  }
}
