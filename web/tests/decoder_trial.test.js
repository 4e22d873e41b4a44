// A hardware decoder can give a wrong picture and report nothing. These play such decoders.
import assert from "node:assert/strict";
import { scopedTest } from "./rig/checks.js";
import { openAsDevice, startEngine } from "./rig/device.js";
import { startFleet } from "./rig/fleet.js";

/** Runs in the Worker. The decoder hands out `format`, and spoils one pixel of each picture that `fault` names. */
function playHardware(format, fault) {
  const faults = {
    none: () => false,
    "a frame that follows a gap": (place) => place === 2,
    "an anchor from an old slot": (place) => place === 4,
    "a lossless key": (place, { type }) => place > 0 && type === "key",
    "a lossless delta": (place, { type, byteLength }) => type === "delta" && byteLength > 1500,
    "every picture alike": () => true,
  };
  self.VideoDecoder = class extends VideoDecoder {
    chunks = [];
    constructor({ output, error }) {
      let [place, queue] = [0, Promise.resolve()];
      const convert = async (image) => {
        const { displayWidth: codedWidth, displayHeight: codedHeight, timestamp } = image;
        const options = format === "RGBX" ? { format } : {};
        const pixels = new Uint8Array(image.allocationSize(options));
        await image.copyTo(pixels, options);
        image.close();
        if (format === "NV12") {
          const chroma = pixels.slice(codedWidth * codedHeight);
          const half = chroma.length / 2;
          chroma.forEach((value, at) => (pixels[4 * half + 2 * (at % half) + Math.floor(at / half)] = value));
        }
        if (faults[fault](place, this.chunks[place++])) pixels[5] ^= 1;
        output(new VideoFrame(pixels, { format, codedWidth, codedHeight, timestamp }));
      };
      super({ output: (image) => (queue = queue.then(() => convert(image))), error });
    }
    decode(chunk) {
      this.chunks.push(chunk);
      super.decode(chunk);
    }
  };
}

async function startLecture(scope, engine) {
  const encoderArgs = ["--input", "lavfi:testsrc2=s=320x180:r=30"];
  const [fleet, browser] = await Promise.all([
    startFleet(scope, { encoderArgs }),
    startEngine(scope, engine),
  ]);
  return async function chosenDecoder(inWorker) {
    const tab = await openAsDevice(scope, browser, fleet.url, { inWorker });
    await tab.until("the core to start", () => tab.status());
    const decoder = await tab.decoder();
    await tab.page.close();
    return decoder;
  };
}

scopedTest("a decoder is trusted only if every pixel of the trial is right", async (scope) => {
  const chosenDecoder = await startLecture(scope, "chromium");
  const anyFormat = [
    "a frame that follows a gap",
    "an anchor from an old slot",
    "a lossless key",
    "a lossless delta",
  ];
  for (const [format, faults] of [
    ["NV12", ["none", ...anyFormat, "every picture alike"]],
    ["RGBX", ["none", ...anyFormat.slice(1)]],
  ]) {
    for (const fault of faults) {
      const chosen = await chosenDecoder([`(${playHardware})("${format}", "${fault}");`]);
      assert.equal(chosen, fault === "none" ? "WebCodecs" : "WebAssembly", `${format}, wrong in ${fault}`);
    }
  }
});

scopedTest("Firefox's decoder, which gives only RGB, passes the trial", async (scope) => {
  assert.equal(await (await startLecture(scope, "firefox"))([]), "WebCodecs");
});
