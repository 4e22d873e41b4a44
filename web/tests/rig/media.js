import { execFile, execFileSync } from "node:child_process";
import { join } from "node:path";
import { promisify } from "node:util";
import { makeFolder } from "./processes.js";

/** A clip that starts each second with a fifth of a second of white and of tone, and is otherwise dark and quiet. */
export async function makeClapper(scope, seconds, size = "320x180") {
  const file = join(makeFolder(scope), "clapper.mkv");
  const picture = `color=black:size=${size}:rate=30,drawbox=thickness=fill:color=white:enable='lt(mod(n,30),6)'`;
  const sound = "aevalsrc='0.5*sin(2*PI*1000*t)*lt(mod(t,1),0.2)':sample_rate=48000";
  const inputs = [picture, sound].flatMap((source) => ["-f", "lavfi", "-i", source]);
  const codecs = ["-c:v", "libx264", "-preset", "ultrafast", "-pix_fmt", "yuv420p", "-c:a", "pcm_s16le"];
  await promisify(execFile)("ffmpeg", ["-v", "error", ...inputs, "-t", String(seconds), ...codecs, file]);
  return file;
}

/** Minutes of a voice that reads a licence aloud. */
export function makeSpeech(scope) {
  const file = join(makeFolder(scope), "speech.wav");
  execFileSync("espeak-ng", ["-s", "130", "-f", "/usr/share/common-licenses/BSD", "-w", file]);
  return file;
}

/** A clip that turns to a second page of text after a second, and then changes only a counter. */
export async function makePageTurn(scope, seconds) {
  const file = join(makeFolder(scope), "pages.mkv");
  const text = "drawtext=font=DejaVu Serif:fontsize=24:line_spacing=6:x=20";
  const page = (name, when) => `${text}:textfile=/usr/share/common-licenses/${name}:enable='${when}(n,30)'`;
  const picture = `color=white:size=1280x720:rate=30:duration=2,${page("BSD", "lt")},${page("GPL-3", "gte")}`;
  const held = `${picture},tpad=stop=-1:stop_mode=clone,${text}:x=1200:text='%{n}'`;
  const codec = ["-c:v", "libx264", "-qp", "0", "-preset", "ultrafast", "-pix_fmt", "yuv420p"];
  const input = ["-f", "lavfi", "-i", held, "-t", String(seconds)];
  await promisify(execFile)("ffmpeg", ["-v", "error", ...input, ...codec, file]);
  return file;
}

/** An encoder's arguments to play `clip` over and over. */
export function looping(scope, clip, seconds) {
  const file = join(makeFolder(scope), "looped.mkv");
  const input = ["-stream_loop", "-1", "-i", clip, "-t", String(seconds)];
  execFileSync("ffmpeg", ["-v", "error", ...input, "-c", "copy", file]);
  return ["--input", file];
}

/** Runs in the page: notes when each clap is painted and when it is due at the loudspeaker. */
export function watchClaps() {
  const claps = (window.claps = { seen: [], heard: [], soundMs: 0 });
  let wasWhite = true;
  addEventListener("holdfast:picture", ({ detail }) => {
    const white = window.pixelOf(detail.image, 8, 8)[0] > 128;
    if (white && !wasWhite) claps.seen.push(performance.now());
    wasWhite = white;
  });
  let loudAt = -Infinity;
  const start = AudioBufferSourceNode.prototype.start;
  AudioBufferSourceNode.prototype.start = function (when) {
    const { contextTime, performanceTime } = this.context.getOutputTimestamp();
    const loud = this.buffer.getChannelData(0).findIndex((sample) => Math.abs(sample) > 0.2);
    const at = performanceTime + 1000 * (when - contextTime + loud / this.buffer.sampleRate);
    if (loud >= 0 && at - loudAt > 500) claps.heard.push(at);
    if (loud >= 0) loudAt = at;
    claps.soundMs += 1000 * this.buffer.duration;
    start.call(this, when);
  };
}

/** For each clap that was seen, how long after it the nearest was heard. */
export function clapOffsets({ seen, heard }) {
  const nearest = (at) => heard.map((other) => other - at).sort((a, b) => Math.abs(a) - Math.abs(b))[0];
  return seen.map(nearest).filter((offset) => Math.abs(offset) < 500);
}

export function percentile(values, share) {
  return [...values].sort((a, b) => a - b)[Math.min(values.length - 1, Math.floor(share * values.length))];
}

/** Runs in the page: notes when each packet of sound is due and when it came, with or without a loudspeaker. */
export function watchSound() {
  window.sounds = [];
  window.Worker = class extends Worker {
    constructor(...args) {
      super(...args);
      this.addEventListener("message", ({ data: { sound, sentAt } }) => {
        if (!sound) return;
        const ms = (1000 * sound.channels[0].length) / sound.sampleRate;
        const peak = sound.channels[0].reduce((most, sample) => Math.max(most, sample));
        window.sounds.push({ at: Date.now() + Math.max(sound.playAt - sentAt, 0), ms, peak });
      });
    }
  };
}
