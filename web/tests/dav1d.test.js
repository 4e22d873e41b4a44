// The player's build of dav1d, whose vector code is the project's own, against FFmpeg's on streams that work each filter hard.
import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { runInThisContext } from "node:vm";
import { sideBySide } from "./rig/checks.js";
import { readIvf } from "./rig/pixels.js";
import { holdfast, makeFolder } from "./rig/processes.js";
import { launchWebKit } from "./rig/webkit.js";

const scopedTest = sideBySide(3);

const source = fileURLToPath(new URL("../src/decoder/dav1d.ts", import.meta.url));
const script = execFileSync("esbuild", [source, "--bundle", "--global-name=decoder"]);
const Dav1d = runInThisContext(`${script}; decoder.Dav1d`);
const padder = fileURLToPath(new URL("../src/padded_frames.ts", import.meta.url));
const padFrames = runInThisContext(
  `${execFileSync("esbuild", [padder, "--bundle", "--global-name=padder"])}; padder.padFrames`,
);
const code = readFileSync(join(dirname(holdfast), "web/dav1d.wasm"));
const paddedCode = padFrames(code);
const ffmpeg = async (...args) => (await promisify(execFile)("ffmpeg", ["-v", "error", ...args])).stdout;

const text = "drawtext=font=DejaVu Serif:fontsize=14:textfile=/usr/share/common-licenses/BSD:y=-1.7*n";
const pictures = {
  "a fractal that grows": "mandelbrot=s=330x202:start_scale=0.4:end_pts=60",
  "a noisy card that turns": "testsrc2=s=322x178,noise=alls=12:allf=t,rotate=n/60",
  "smooth colours": "gradients=s=384x256:speed=0.05:seed=1:nb_colors=6",
  "text that scrolls": `color=white:s=520x136,${text}`,
  "black and white cells": "life=s=50x34:seed=1,scale=150:102:flags=neighbor,scroll=h=0.004:v=0.007",
};
const encodings = [
  ["-usage", "realtime", "-cpu-used", "7", "-crf", "32", "-tile-columns", "1"],
  ["-cpu-used", "5", "-crf", "12", "-aom-params", "sharpness=5"],
  ["-cpu-used", "4", "-crf", "45", "-aom-params", "sb-size=128"],
  ["-cpu-used", "5", "-crf", "63", "-aq-mode", "1", "-aom-params", "deltaq-mode=1:delta-lf-mode=1"],
];

for (const [name, picture] of Object.entries(pictures)) {
  scopedTest(`every pixel of ${name} is right`, async (scope) => {
    const file = join(makeFolder(scope), "stream.ivf");
    for (const encoding of encodings) {
      const input = ["-f", "lavfi", "-i", picture, "-frames:v", "12", "-pix_fmt", "yuv420p"];
      await ffmpeg(...input, "-c:v", "libaom-av1", "-threads", "1", ...encoding, "-y", file);
      const listing = await ffmpeg("-c:v", "libdav1d", "-i", file, "-f", "framehash", "-");

      for (const build of [code, paddedCode]) {
        const dav1d = await Dav1d.start(build);
        const hashes = readIvf(file).map(({ payload }) => {
          dav1d.decode(payload);
          return createHash("sha256").update(dav1d.picture().bytes).digest("hex");
        });
        assert.equal(hashes.length, 12);
        assert.deepEqual(hashes, listing.match(/[0-9a-f]{64}$/gm), encoding.join(" "));
      }
    }
  });
}

scopedTest("bytes that are not AV1 are an error", async () => {
  const dav1d = await Dav1d.start(code);
  assert.throws(() => dav1d.decode(new Uint8Array(100).fill(0x32)), /the decoder failed/);
});

/** Runs in WebKit. Gives the different outcomes of decoding one key frame again and again. */
async function decodeOften(script, code, frame) {
  const bytes = (base64) => Uint8Array.from(atob(base64), (byte) => byte.charCodeAt(0));
  const dav1d = await new Function(`${script}; return decoder.Dav1d`)().start(bytes(code));
  const [unit, sums] = [bytes(frame), new Set()];
  for (const end = performance.now() + 8000; performance.now() < end;) {
    dav1d.decode(unit);
    sums.add(
      new Int32Array(dav1d.picture().bytes.slice().buffer).reduce((sum, word) => (31 * sum + word) | 0),
    );
  }
  return [...sums];
}

scopedTest("WebKit's signals to its own threads do not spoil a picture", async (scope) => {
  const file = join(makeFolder(scope), "key.ivf");
  const input = ["-f", "lavfi", "-i", "testsrc2=s=320x180,noise=alls=40", "-frames:v", "1"];
  await ffmpeg(...input, "-c:v", "libaom-av1", "-cpu-used", "7", "-crf", "10", file);
  // Its profiler sends the signal that its compilers send, and far more often. The code stays in the first tier.
  const options = { JSC_useSamplingProfiler: "1", JSC_sampleInterval: "50", JSC_useOMGJIT: "0" };
  const tab = await (await launchWebKit(scope, options)).open("about:blank");
  const [{ payload }] = readIvf(file);
  const sums = await tab.page.evaluate(
    decodeOften,
    `${script}`,
    code.toString("base64"),
    payload.toString("base64"),
  );
  assert.equal(sums.length, 1);
});
