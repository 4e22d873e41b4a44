// Compares what a browser displayed with a decode of the whole stream, with no frame lost.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { promisify } from "node:util";

/** Runs in the page: hashes each picture as it is painted. */
export function hashPictures() {
  window.hashImage = async (image) => {
    const pixels = new Uint8Array(image.allocationSize());
    const { format } = image;
    await image.copyTo(pixels);
    image.close();
    const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", pixels));
    return `${format} ${Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
  };
  window.hashes = [];
  addEventListener("holdfast:picture", ({ detail: { frame, image } }) => {
    window.hashes.push(window.hashImage(image.clone()).then((hash) => [frame.id, hash]));
  });
}

/** Ends the watching, and gives a Map from frame id to hash. */
export async function takeHashes(tab) {
  const hashes = await tab.page.evaluate(() => {
    dispatchEvent(new Event("pagehide"));
    return Promise.all(window.hashes);
  });
  return new Map(hashes);
}

function readIvf(file) {
  const bytes = readFileSync(file);
  const frames = [];
  for (let at = bytes.readUInt16LE(6); at + 12 <= bytes.length; at += 12 + bytes.readUInt32LE(at)) {
    const payload = bytes.subarray(at + 12, at + 12 + bytes.readUInt32LE(at));
    frames.push({ id: Number(bytes.readBigUInt64LE(at + 4)), base64: payload.toString("base64") });
  }
  return frames;
}

/** Runs in the page, and shares no code with the player. */
async function decodeWholeStream(frames, wanted) {
  const hashes = [];
  let wake, fail;
  let unfinished = 0;
  const decoder = new VideoDecoder({
    async output(image) {
      if (wanted.includes(image.timestamp)) hashes.push([image.timestamp, await window.hashImage(image)]);
      else image.close();
      unfinished -= 1;
      wake();
    },
    error: (error) => fail(error),
  });
  decoder.configure({ codec: "av01.0.12M.08", optimizeForLatency: true });
  const drainTo = async (count) => {
    while (unfinished > count) await new Promise((...ends) => ([wake, fail] = ends));
  };
  wake = () => {};
  for (const [index, { id, base64 }] of frames.entries()) {
    const data = Uint8Array.from(atob(base64), (byte) => byte.charCodeAt(0));
    decoder.decode(new EncodedVideoChunk({ type: index === 0 ? "key" : "delta", timestamp: id, data }));
    unfinished += 1;
    await drainTo(4);
  }
  await drainTo(0);
  return hashes;
}

async function dav1dHashes(file) {
  const args = `-v error -c:v libdav1d -copyts -i ${file} -fps_mode passthrough -autoscale 0 -f framehash -hash sha256 -`;
  const { stdout } = await promisify(execFile)("ffmpeg", args.split(" "), { maxBuffer: 1 << 26 });
  const rows = stdout
    .split("\n")
    .filter((line) => /^\d/.test(line))
    .map((line) => line.split(/, */));
  return rows.map((row) => [Number(row[2]), `I420 ${row[5]}`]);
}

/** `reference` lists an id and a hash for each version of each capture. */
function differing(displayed, reference) {
  const known = new Set(reference.map(String));
  return [...displayed].filter((picture) => !known.has(String(picture))).map(([id]) => id);
}

/**
 * `displayed` must equal the same browser's decode of `file`, and dav1d's too where the browser gives I420.
 * Firefox gives only RGB. Returns whether dav1d was compared.
 */
export async function assertExact(tab, displayed, file) {
  assert.ok(displayed.size > 0);
  const wanted = [...displayed.keys()];
  const frames = readIvf(file).filter(({ id }) => id <= Math.max(...wanted));
  const lossFree = await tab.page.evaluate(decodeWholeStream, frames, wanted);
  assert.deepEqual(differing(displayed, lossFree), [], "frames that differ from a loss-free decode");
  if (![...displayed.values()].every((hash) => hash.startsWith("I420"))) return false;
  assert.deepEqual(differing(displayed, await dav1dHashes(file)), [], "frames that differ from dav1d's");
  return true;
}
