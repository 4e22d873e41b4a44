// The speaker on a made-up sound card, in made-up time.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runInNewContext } from "node:vm";

const source = fileURLToPath(new URL("../src/page/speaker.ts", import.meta.url));
const script = `${execFileSync("esbuild", [source, "--bundle", "--global-name=page"])}; page.Speaker`;
const sampleRate = 48000;
const seam = 192;
const toneStep = (2 * Math.PI * 230) / sampleRate;

/** Plays a tone, each packet 200 ms ahead. `card(packet)` says how the sound card behaves by then. */
function play(seconds, card) {
  let nowMs = 1000;
  let state;
  const buffers = [];
  class AudioContext {
    state = "running";
    get currentTime() {
      return (128 / sampleRate) * Math.floor((nowMs * state.speed * sampleRate) / 128_000);
    }
    getOutputTimestamp() {
      const contextTime = ((nowMs - state.latencyMs) * state.speed) / 1000;
      return { contextTime, performanceTime: state.isStarting ? 0 : nowMs };
    }
    createBuffer() {
      return {
        copyToChannel(samples) {
          this.samples = samples;
        },
      };
    }
  }
  class Node {
    constructor(_, { buffer }) {
      this.buffer = buffer;
    }
    connect() {}
    start(when) {
      const lateMs = (1000 * when) / state.speed + state.latencyMs - (nowMs + 200);
      buffers.push({ first: Math.round(when * sampleRate), samples: this.buffer.samples, lateMs });
    }
  }
  const Speaker = runInNewContext(script, {
    AudioContext,
    AudioBufferSourceNode: Node,
    GainNode: Node,
    navigator: { userAgent: "" },
    performance: { now: () => nowMs },
  });
  const speaker = new Speaker(() => {});
  for (let packet = 0; packet < 50 * seconds; packet++, nowMs += 20) {
    state = { speed: 1, latencyMs: 40, pictureLagMs: 8, ...card(packet) };
    const samples = Float32Array.from({ length: 960 }, (_, at) => Math.sin(toneStep * (960 * packet + at)));
    speaker.play({ channels: [samples], sampleRate, playAt: nowMs + 200 }, state.pictureLagMs);
  }
  return { buffers, skewMs: buffers.at(-1).lateMs - speaker.pictureHoldMs() - state.pictureLagMs };
}

function assertSeamless(seconds, card) {
  const { buffers, skewMs } = play(seconds, card);
  assert.equal(buffers.length, 50 * seconds);
  const origin = buffers[0].first;
  const mix = new Float32Array(buffers.at(-1).first + buffers.at(-1).samples.length - origin);
  buffers.forEach(({ first, samples }, index) => {
    const before = buffers[index - 1];
    if (before) assert.equal(first + seam, before.first + before.samples.length, `packet ${index}`);
    samples.forEach((value, at) => (mix[first - origin + at] += value));
  });
  const step = mix.reduce((most, value, at) => Math.max(most, Math.abs(value - (mix[at - 1] ?? 0))), 0);
  assert.ok(step < 1.2 * toneStep, `a step of ${step}`);
  assert.ok(Math.abs(mix.at(-1)) < toneStep, "the end fades out");
  assert.ok(Math.abs(skewMs) < 20, `the sound is ${skewMs} ms after the picture`);
}

for (const speed of [0.998, 1.002]) {
  test(`a sound card that runs at ${speed} times its rate causes no hole`, () =>
    assertSeamless(60, () => ({ speed })));
}

test("half a timestamp from a sound card that is starting causes no hole", () =>
  assertSeamless(5, (packet) => ({ isStarting: packet < 3 })));

test("a few slow pictures cause no hole", () =>
  assertSeamless(10, (packet) => ({ pictureLagMs: packet > 250 && packet < 270 ? 150 : 8 })));

test("after a change to slow earphones the sound is in step again", () => {
  const { skewMs } = play(15, (packet) => ({ latencyMs: packet < 250 ? 40 : 180 }));
  assert.ok(Math.abs(skewMs) < 20, `the sound is ${skewMs} ms after the picture`);
});

test("pictures that were slow at the start leave the sound no later than the quick ones after them", () => {
  const { skewMs } = play(2, (packet) => ({ pictureLagMs: packet < 50 ? 200 : 8 }));
  assert.ok(Math.abs(skewMs) < 20, `the sound is ${skewMs} ms after the picture`);
});
