// What a page really plays, and a sound card for it to play on.
import { execFileSync } from "node:child_process";
import { existsSync } from "node:fs";
import { makeFolder, start, until } from "./processes.js";

/** Firefox plays nothing without one. Returns the environment that leads a program to it. */
export async function startSoundServer(scope) {
  const folder = makeFolder(scope);
  const env = { PULSE_SERVER: `unix:${folder}/socket`, PULSE_RUNTIME_PATH: folder, PULSE_STATE_PATH: folder };
  const modules = [
    // Otherwise it mixes 2 s ahead while it is idle, and a new stream stands still for that long.
    "module-null-sink rate=48000 norewinds=1",
    `module-native-protocol-unix socket=${folder}/socket auth-anonymous=1`,
  ];
  start(scope, "pulseaudio", ["-n", "--exit-idle-time=-1", ...modules.flatMap((name) => ["-L", name])], {
    env,
  });
  await until("the sound server", () => existsSync(`${folder}/socket`));
  return env;
}

/** Gives an order to the sound server that `env` leads to. */
export function pactl(env, ...command) {
  execFileSync("pactl", command, { env: { ...process.env, ...env } });
}

/** For a student whose page runs watchSpeaker(), and a microphone that beeps once a second. */
export function untilSound(student, isHeard) {
  const lastTwoSeconds = () => {
    const { buffers } = Object.assign(window.speaker, { keepsSamples: true });
    if (buffers.length < 100) return undefined;
    return buffers
      .splice(0)
      .slice(-100)
      .some(({ samples }) => samples.some((sample) => sample > 0.01));
  };
  return student.until(
    isHeard ? "sound" : "silence",
    async () => (await student.page.evaluate(lastTwoSeconds)) === isHeard,
  );
}

/**
 * Runs in the page: notes each packet that reaches the sound card in time, unless it only conceals a lost one.
 * With `keepsSamples` set, it also keeps all that is played.
 */
export function watchSpeaker() {
  const speaker = (window.speaker = { played: [], buffers: [], concealed: 0, keepsSamples: false });
  let packet;
  window.Worker = class extends Worker {
    constructor(...args) {
      super(...args);
      this.addEventListener("message", ({ data }) => (packet = data.sound));
    }
  };
  const { start } = AudioBufferSourceNode.prototype;
  AudioBufferSourceNode.prototype.start = function (when) {
    const { currentTime, sampleRate } = this.context;
    if (packet.concealed) {
      speaker.concealed += 1;
    } else if (when >= currentTime) {
      const endMs = 1000 * (when + this.buffer.duration);
      speaker.played.push({ at: Date.now() + 1000 * (when - currentTime), endMs, playAt: packet.playAt });
    }
    if (speaker.keepsSamples) {
      const first = Math.round(Math.max(when, currentTime) * sampleRate);
      speaker.buffers.push({ first, samples: this.buffer.getChannelData(0).slice() });
    }
    start.call(this, when);
  };
}

/** Each run of packets that were not played, and each wait of over 25 ms, as `{at, ms}`. */
export function holesIn(played, from = 0, to = Date.now()) {
  const packetMs = 20;
  const holes = played.map(({ at, endMs, playAt }, index) => {
    const next = played[index + 1];
    if (!next) return { at, ms: to - at > 100 ? to - at : 0 };
    const leftOutMs = next.playAt - playAt - packetMs;
    const waitMs = next.endMs - endMs - packetMs;
    return { at, ms: leftOutMs > packetMs / 2 || waitMs > 25 ? Math.max(leftOutMs, waitMs) : 0 };
  });
  return holes.filter(({ at, ms }) => ms > 0 && at + ms > from && at < to);
}

/** Runs in the page. Mixes the kept samples, and gives their peak and the largest step between two. */
export function measureSteps() {
  const { buffers } = window.speaker;
  const origin = buffers[0].first;
  const mix = new Float32Array(buffers.at(-1).first + buffers.at(-1).samples.length - origin);
  for (const { first, samples } of buffers)
    samples.forEach((value, at) => (mix[first - origin + at] += value));
  return {
    peak: mix.reduce((most, value) => Math.max(most, value)),
    step: mix.reduce((most, value, at) => Math.max(most, Math.abs(value - (mix[at - 1] ?? 0))), 0),
  };
}
