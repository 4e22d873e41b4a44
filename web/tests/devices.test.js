// Browsers whose own decoders are missing or of no use. How fast they are is for bench/browser/devices.mjs to say.
import assert from "node:assert/strict";
import { assertFaithful, sideBySide } from "./rig/checks.js";
import { asSafariBefore26, openAsDevice, startEngine, withoutAv1, withoutWebCodecs } from "./rig/device.js";
import { startFleet } from "./rig/fleet.js";
import { watchSound } from "./rig/media.js";
import { hashPictures, keepStream, takeHashes, wrongPictures } from "./rig/pixels.js";
import { until } from "./rig/processes.js";

const scopedTest = sideBySide(2);

// dav1d pads rows of this width.
const picture = "lavfi:testsrc2=s=600x338:r=30,drawbox=0:0:64:64:0xc86432:fill";

async function startLecture(scope) {
  const stream = keepStream(scope);
  const encoderArgs = ["--input", picture, "--audio-input", "lavfi:sine", ...stream.args()];
  return { stream, fleet: await startFleet(scope, { encoderArgs }) };
}

async function watchAs(scope, engine, scripts) {
  const [{ stream, fleet }, browser] = await Promise.all([startLecture(scope), startEngine(scope, engine)]);
  const tab = await openAsDevice(scope, browser, fleet.url, {
    ...scripts,
    inPage: [hashPictures, watchSound],
  });
  async function assertExact() {
    await assertFaithful(fleet, tab);
    assert.deepEqual(await wrongPictures(tab, await takeHashes(tab), stream), []);
  }
  return { fleet, tab, assertExact };
}

for (const [engine, lack, everywhere] of [
  ["chromium", "AV1", [withoutAv1]],
  ["firefox", "AV1", [withoutAv1]],
  ["webkit", "AV1", [withoutAv1]],
  ["webkit", "AV1 and what Safari 26 added", [withoutAv1, asSafariBefore26]],
  ["webkit", "WebCodecs", [withoutWebCodecs]],
]) {
  scopedTest(`${engine} without ${lack} shows exact pictures in their colours, with sound`, async (scope) => {
    const { tab, assertExact } = await watchAs(scope, engine, { everywhere });
    await tab.watch(45);
    assert.equal(await tab.decoder(), "WebAssembly");
    const colour = await tab.pixel(30, 30);
    // The wrong matrix would be 9 off.
    const isNear = [200, 100, 50].every((value, channel) => Math.abs(colour[channel] - value) <= 4);
    assert.ok(isNear, `the orange square is ${colour}`);
    const isTone = () => window.sounds.filter(({ peak }) => peak > 0.07 && peak < 0.14).length > 25;
    await tab.until("half a second of the tone", () => tab.page.evaluate(isTone));
    await assertExact();
  });
}

scopedTest("a browser with decoders fetches none", async (scope) => {
  const { tab } = await watchAs(scope, "chromium");
  await tab.watch();
  assert.equal(await tab.decoder(), "WebCodecs");
  assert.deepEqual(
    tab.fetched.filter((path) => /decoder|dav1d|opus/.test(path)),
    [],
  );
});

function holdPicturesBack() {
  self.VideoDecoder = class extends VideoDecoder {
    constructor({ output, error }) {
      const held = [];
      super({ output: (image) => held.push(image) > 4 && output(held.shift()), error });
      this.flush = () => super.flush().then(() => held.splice(0).forEach(output));
    }
  };
}

scopedTest("a decoder that holds pictures back is found out before it costs a key", async (scope) => {
  const { fleet, tab, assertExact } = await watchAs(scope, "chromium", {
    inWorker: [holdPicturesBack],
  });
  await tab.watch();
  assert.equal(await tab.decoder(), "WebAssembly");
  assert.deepEqual(await fleet.events("heard_withdrawal"), []);
  await assertExact();
});

function failEveryTwentieth() {
  const { decode } = VideoDecoder.prototype;
  VideoDecoder.prototype.decode = function (chunk) {
    if (chunk.timestamp % 20 === 0) throw new DOMException("The hardware failed.", "EncodingError");
    decode.call(this, chunk);
  };
}

scopedTest("a decoder that keeps failing is replaced in mid-lecture", async (scope) => {
  const { tab, assertExact } = await watchAs(scope, "chromium", { inWorker: [failEveryTwentieth] });
  await tab.watch(75);
  assert.equal(await tab.decoder(), "WebAssembly");
  await assertExact();
});

function failOnRequest() {
  const { decode } = VideoDecoder.prototype;
  VideoDecoder.prototype.decode = function (chunk) {
    if (self.isBroken) throw new DOMException("The hardware failed.", "EncodingError");
    decode.call(this, chunk);
  };
}

scopedTest("the player's decoder comes from another relay once the page's own has died", async (scope) => {
  const [fleet, browser] = await Promise.all([
    startFleet(scope, { relays: 2, encoderArgs: ["--input", picture] }),
    startEngine(scope, "chromium"),
  ]);
  const tab = await openAsDevice(scope, browser, fleet.url, { inWorker: [failOnRequest] });
  await tab.watch(5);
  await fleet.relays[0].stop("SIGKILL");
  await tab.inWorker(() => (self.isBroken = true));
  await tab.until("the change of decoder", async () => (await tab.decoder()) === "WebAssembly");
  await tab.watch(10);
});

/** Runs in the decoder's Worker. */
function takeAWhile() {
  addEventListener("message", () => {
    for (const end = performance.now() + 90; performance.now() < end;);
  });
}

scopedTest("a slow device is sent fewer frames, and needs no key to keep up", async (scope) => {
  const scripts = { everywhere: [withoutAv1], inDecoder: [takeAWhile] };
  const { fleet, tab, assertExact } = await watchAs(scope, "chromium", scripts);
  await tab.watch(1);
  await tab.until("a second in which most captures are left out", async () => {
    const sent = [...new Set((await fleet.events("sent")).map(({ frame }) => frame))].sort((a, b) => a - b);
    return sent.length > 40 && sent.at(-1) - sent.at(-10) > 27;
  });
  await tab.watch(10);
  assert.deepEqual(await fleet.events("heard_withdrawal"), []);
  await assertExact();
});

function stallWebTransport() {
  const { read } = ReadableStreamDefaultReader.prototype;
  let left = 400;
  ReadableStreamDefaultReader.prototype.read = function () {
    return left-- > 0 ? read.call(this) : new Promise(() => {});
  };
}

scopedTest("a browser whose WebTransport goes silent carries on over WebSocket", async (scope, note) => {
  const { tab, assertExact } = await watchAs(scope, "chromium", { inWorker: [stallWebTransport] });
  await until("WebTransport", async () => (await tab.status())?.carrier === "WebTransport");
  await tab.until("WebSocket", async () => (await tab.status()).carrier === "WebSocket");
  note(`the longest gap was ${(await tab.watch()).longestGapMs} ms`);
  await assertExact();
});
