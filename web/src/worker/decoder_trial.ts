// Tries the browser's AV1 decoder on what a lecture asks of it: frames left out, slots named freely, lossless
// frames, and each picture given with no need of the next. No browser promises these, and checksums cover only
// the bytes that go in, so the pixels that come out are judged.
import frames from "decoder-trial.json";
import { openBrowserDecoder } from "./av1_decoder";

const longestStartMs = 5000;
const longestWarmDecodeMs = 300;

/** Hashes. Firefox gives only RGB, and so no luma. */
interface Look {
  whole: number;
  luma: number | undefined;
}

/** FNV-1a. */
function hash(bytes: Uint8Array): number {
  let sum = 0x811c9dc5;
  for (const byte of bytes) sum = Math.imul(sum ^ byte, 0x01000193);
  return sum >>> 0;
}

async function lookAt(image: VideoFrame): Promise<Look> {
  try {
    const pixels = new Uint8Array(image.allocationSize());
    await image.copyTo(pixels);
    const hasLuma = image.format === "I420" || image.format === "NV12";
    const luma = pixels.subarray(0, image.displayWidth * image.displayHeight);
    return { whole: hash(pixels), luma: hasLuma ? hash(luma) : undefined };
  } finally {
    image.close();
  }
}

async function decodeTrial(): Promise<Look[]> {
  let answer: { resolve(look: Promise<Look>): void; reject(error: unknown): void } | undefined;
  const decoder = openBrowserDecoder({
    output: (_, image) => answer?.resolve(lookAt(image as VideoFrame)),
    error: (error) => answer?.reject(error),
  });
  const looks: Look[] = [];
  const startedAt = performance.now();
  let patienceMs = longestStartMs;
  try {
    for (const { isKey, bytes } of frames) {
      const look = new Promise<Look>((resolve, reject) => {
        answer = { resolve, reject };
        setTimeout(reject, patienceMs, new Error("no picture came"));
      });
      const type = isKey ? "key" : "delta";
      decoder.decode({ type, timestamp: looks.length + 1, data: Uint8Array.from(bytes), display: true });
      looks.push(await look);
      // The pictures so far show how busy the device is.
      patienceMs = longestWarmDecodeMs + 2 * (performance.now() - startedAt);
    }
    return looks;
  } finally {
    decoder.close();
  }
}

/** The trial reaches some pictures by two ways, so it can be judged in any pixel format. */
function isRight(looks: Look[]): boolean {
  return looks.every(
    ({ whole, luma }, index) =>
      (luma === undefined || luma === frames[index]?.luma) &&
      looks.every((other, at) => (other.whole === whole) === (frames[at]?.luma === frames[index]?.luma)),
  );
}

export async function browserDecoderWorks(): Promise<boolean> {
  try {
    if (isRight(await decodeTrial())) return true;
    console.info("The browser's AV1 decoder gives wrong pictures");
  } catch (error) {
    console.info("The browser's AV1 decoder is of no use", error);
  }
  return false;
}
