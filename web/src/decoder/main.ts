// dav1d, in a Worker of its own, so that a slow picture never holds up a confirmation or the sound.
// An error here reaches the page, which starts afresh.
import type { Image, Planes } from "../terms";
import { planeLayout, transferable } from "../terms";
import type { Answer, Chunk } from "../worker/av1_decoder";
import { OgvDecoder } from "../worker/ogv";
import type { Layout } from "../worker/ogv";

type Decoded = [number, number, number, number, number, number, ...number[]];

const names: Layout = {
  imports: { write: "a", abort: "b", seek: "c", grow: "d", close: "e", copy: "f" },
  exports: { memory: "h", construct: "i", init: "j", header: "m", decode: "n", free: "o", malloc: "q" },
};
// As the encoder writes it into the stream.
const colorSpace: VideoColorSpaceInit = {
  primaries: "bt709",
  transfer: "iec61966-2-1",
  matrix: "bt709",
  fullRange: false,
};

let dav1d: OgvDecoder;
let current: Chunk | undefined;
let packed = new Uint8Array();

/** Firefox and WebKit misread planes with room between them, which is how dav1d keeps its own. */
function pack([y, yStride, u, uStride, v, vStride, ...sizes]: Decoded): Planes {
  const [, , , , displayWidth = 0, displayHeight = 0] = sizes;
  const layout = planeLayout(displayWidth, displayHeight);
  if (packed.length !== layout.bytes) packed = new Uint8Array(layout.bytes);
  const heap = new Uint8Array(dav1d.heap);
  const sources = [
    [y, yStride],
    [u, uStride],
    [v, vStride],
  ];
  layout.planes.forEach(({ offset, width, height }, plane) => {
    const [start = 0, stride = 0] = sources[plane] ?? [];
    for (let row = 0, from = start; row < height; row++, from += stride)
      packed.set(heap.subarray(from, from + width), offset + row * width);
  });
  return { displayWidth, displayHeight, bytes: packed };
}

function toImage(planes: Planes): Image {
  if (!("VideoFrame" in self)) return planes;
  const { bytes, displayWidth: codedWidth, displayHeight: codedHeight } = planes;
  return new VideoFrame(bytes, { format: "I420", timestamp: 0, codedWidth, codedHeight, colorSpace });
}

function onPicture(...decoded: Decoded): void {
  if (!current) return;
  const image = current.display ? toImage(pack(decoded)) : undefined;
  self.postMessage({ timestamp: current.timestamp, image } satisfies Answer, {
    transfer: transferable(image),
  });
}

function decode(chunk: Chunk): void {
  current = chunk;
  dav1d.give("decode", chunk.data);
}

// The first message is dav1d's code, and each later one is a chunk.
self.onmessage = ({ data: code }: MessageEvent<ArrayBuffer>) => {
  const early: Chunk[] = [];
  self.onmessage = ({ data }: MessageEvent<Chunk>) => early.push(data);
  OgvDecoder.start(code, names, { g: onPicture })
    .then((started) => {
      dav1d = started;
      self.onmessage = ({ data }: MessageEvent<Chunk>) => decode(data);
      early.forEach(decode);
    })
    .catch((error: unknown) => reportError(error));
};
