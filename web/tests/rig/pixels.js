// Compares what a browser displayed with a decode of the whole stream, with no frame lost.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { makeFolder } from "./processes.js";

const framesPerCall = 500;
export const termOf = (id) => Math.floor(id / 2 ** 32);

/** Where encoders save what they make. Each is started with `args()`. */
export function keepStream(scope) {
  const folder = makeFolder(scope);
  let runs = 0;
  return { folder, args: () => ["--save-stream", join(folder, `${++runs}.ivf`)] };
}

/** Runs in the page: hashes each picture as it is painted, or those whose id is a multiple of `hashEvery`. */
export function hashPictures() {
  window.hashImage = async (image) => {
    const { format = "I420" } = image;
    const pixels = image.bytes ?? new Uint8Array(image.allocationSize());
    await image.copyTo?.(pixels);
    image.close?.();
    const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", pixels));
    return `${format} ${Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
  };
  window.hashes = [];
  addEventListener("holdfast:picture", ({ detail: { frame, decoded, image } }) => {
    if (frame.id % (window.hashEvery ?? 1) !== 0) return;
    const passed = decoded.map(({ id }) => id);
    window.hashes.push(
      window.hashImage(image.clone?.() ?? image).then((hash) => ({ ...frame, passed, hash })),
    );
  });
}

/** Ends the watching, and gives each picture's frame with its `hash`, and the ids `passed` on the way to it. */
export function takeHashes(tab) {
  return tab.page.evaluate(() => {
    dispatchEvent(new Event("pagehide"));
    return Promise.all(window.hashes);
  });
}

export function readIvf(file) {
  const bytes = readFileSync(file);
  const frames = [];
  for (let at = 32; at + 12 <= bytes.length; at += 12 + bytes.readUInt32LE(at)) {
    const payload = bytes.subarray(at + 12, at + 12 + bytes.readUInt32LE(at));
    frames.push({ id: Number(bytes.readBigUInt64LE(at + 4)), payload });
  }
  return frames;
}

/**
 * Every frame, from the first key and through each takeover. A term comes from the run that made
 * it, and ends where the viewer left it, since a deposed leader goes on for a while.
 */
function wholeStream(folder, displayed) {
  const runs = readdirSync(folder).map((name) => readIvf(join(folder, name)));
  const used = displayed.flatMap(({ passed }) => passed);
  const terms = [...new Set(runs.flat().map(({ id }) => termOf(id)))].sort((a, b) => a - b);
  const shown = new Set(displayed.map(({ id }) => id));
  return terms.flatMap((term) => {
    const parts = runs.map((frames) => frames.filter(({ id }) => termOf(id) === term));
    const [made] = parts.sort((a, b) => b.length - a.length);
    const last = Math.max(...used.filter((id) => termOf(id) === term));
    const frames = last > 0 ? made.filter(({ id }) => id <= last) : made;
    return frames.map((frame) => ({ ...frame, wanted: shown.has(frame.id) }));
  });
}

/** Runs in the page, and shares no code with the player. Each call goes on from the last. */
async function decodeInPage(frames) {
  const whole = (window.whole ??= { count: 0 });
  const hashes = [];
  let unfinished = 0;
  let wake = () => {};
  const first = whole.count;
  whole.output = async (image) => {
    const { id, wanted } = frames[image.timestamp - first];
    if (wanted) hashes.push(`${id} ${await window.hashImage(image)}`);
    else image.close();
    unfinished -= 1;
    wake();
  };
  if (!whole.decoder) {
    whole.decoder = new VideoDecoder({ output: (image) => whole.output(image), error: (e) => whole.fail(e) });
    whole.decoder.configure({ codec: "av01.0.12M.08", optimizeForLatency: true });
  }
  const drainTo = async (count) => {
    while (unfinished > count) await new Promise((...ends) => ([wake, whole.fail] = ends));
  };
  for (const { base64 } of frames) {
    const data = Uint8Array.from(atob(base64), (byte) => byte.charCodeAt(0));
    const type = whole.count === 0 ? "key" : "delta";
    whole.decoder.decode(new EncodedVideoChunk({ type, timestamp: whole.count++, data }));
    unfinished += 1;
    await drainTo(4);
  }
  await drainTo(0);
  return hashes;
}

async function browserHashes(tab, frames) {
  const hashes = [];
  for (let at = 0; at < frames.length; at += framesPerCall) {
    const some = frames.slice(at, at + framesPerCall);
    const sent = some.map(({ payload, ...frame }) => ({ ...frame, base64: payload.toString("base64") }));
    hashes.push(...(await tab.page.evaluate(decodeInPage, sent)));
  }
  return hashes;
}

/** A frame's timestamp is twice its place, and odd if its hash is wanted. */
async function dav1dHashes(folder, frames) {
  const file = join(folder, "whole.ivf");
  const header = readFileSync(join(folder, "1.ivf")).subarray(0, 32);
  const records = frames.flatMap(({ payload, wanted }, index) => {
    const start = Buffer.alloc(12);
    start.writeUInt32LE(payload.length);
    start.writeUInt32LE(2 * index + Number(wanted), 4);
    return [start, payload];
  });
  writeFileSync(file, Buffer.concat([header, ...records]));
  const decode = ["-v", "error", "-threads", "4", "-c:v", "libdav1d", "-copyts", "-i", file];
  const list = "-vf select='mod(pts,2)' -fps_mode passthrough -enc_time_base -1 -autoscale 0 -f framehash -";
  const { stdout } = await promisify(execFile)("ffmpeg", [...decode, ...list.split(" ")], {
    maxBuffer: 1 << 26,
  });
  rmSync(file);
  const rows = stdout.split("\n").filter((line) => /^\d/.test(line));
  return rows.map((line) => line.split(/, */)).map((row) => `${frames[row[2] >> 1].id} I420 ${row[5]}`);
}

/**
 * The ids of the pictures that differ from a loss-free decode. That decode is FFmpeg's
 * dav1d where the pictures are I420. Firefox's decoder gives only RGB, so it is compared with itself.
 */
export async function wrongPictures(tab, displayed, { folder }) {
  assert.ok(displayed.length > 0);
  const frames = wholeStream(folder, displayed);
  const isI420 = displayed.every(({ hash }) => hash.startsWith("I420"));
  const right = new Set(await (isI420 ? dav1dHashes(folder, frames) : browserHashes(tab, frames)));
  return displayed.filter(({ id, hash }) => !right.has(`${id} ${hash}`)).map(({ id }) => id);
}
