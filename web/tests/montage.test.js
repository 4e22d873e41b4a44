// The camera's corner in each pixel format that a screen may have, by the browser's own reading of the result.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { fileURLToPath } from "node:url";
import { launch } from "./rig/browser.js";
import { scopedTest } from "./rig/checks.js";

const source = fileURLToPath(new URL("../src/presenter/sender/montage.ts", import.meta.url));
const cameraColours = [
  [200, 60, 40],
  [40, 90, 210],
];

/** Runs in the page. Gives the size, and the colours of the camera's two halves and of the screen beside it. */
async function mix({ format, matrix, fullRange, side, width, height }, colours) {
  const pen = new OffscreenCanvas(64, 36).getContext("2d");
  colours.forEach((colour, half) => {
    pen.fillStyle = `rgb(${colour})`;
    pen.fillRect(0, 18 * half, 64, 18);
  });
  const camera = new VideoFrame(pen.canvas, { timestamp: 0 });
  const colorSpace = matrix && { matrix, fullRange, primaries: "bt709", transfer: "iec61966-2-1" };
  const shape = { format, colorSpace, codedWidth: width, codedHeight: height, timestamp: 0 };
  const grey = new Uint8Array(4 * width * height).map((_, at) => (!matrix && at % 4 === 3 ? 255 : 128));
  const screen = new VideoFrame(grey, shape);
  const making = new window.exported.Montage().make(screen, camera, side);
  for (const frame of [screen, camera]) frame.close();
  const made = await making;
  const reader = new OffscreenCanvas(width, height).getContext("2d", { alpha: false });
  reader.drawImage(made, 0, 0);
  const at = (fromSide, fromBottom) =>
    [
      ...reader.getImageData(side === "left" ? fromSide : width - fromSide, height - fromBottom, 1, 1).data,
    ].slice(0, 3);
  return {
    size: [made.displayWidth, made.displayHeight],
    colours: [at(60, 32), at(4, 4), at(70, 4), at(4, 42)],
  };
}

scopedTest("the camera has its own colours and its corner on any screen", async (scope) => {
  const page = await (await launch(scope)).newPage();
  await page.addScriptTag({
    content: String(execFileSync("esbuild", [source, "--bundle", "--global-name=exported"])),
  });
  for (const screen of [
    { format: "I420", matrix: "smpte170m", fullRange: false, side: "right", width: 320, height: 180 },
    { format: "I420", matrix: "bt709", fullRange: true, side: "left", width: 321, height: 181 },
    { format: "NV12", matrix: "bt709", fullRange: false, side: "right", width: 322, height: 200 },
    { format: "BGRX", side: "right", width: 321, height: 181 },
  ]) {
    const { size, colours } = await page.evaluate(mix, screen, cameraColours);
    assert.deepEqual(size, [screen.width, screen.height]);
    // Chromium reads a strong blue of BT.709 up to 6 too low.
    const wanted = [...cameraColours.flat(), ...Array(6).fill(129)];
    assert.ok(
      colours.flat().every((value, at) => Math.abs(value - wanted[at]) <= 8),
      JSON.stringify([screen, colours]),
    );
  }
});
