// dav1d, in a Worker of its own, so that a slow picture never holds up a confirmation or the sound.
// An error here reaches the page, which starts afresh.
import type { Image, Planes } from "../terms";
import { transferable } from "../terms";
import type { Answer, Chunk } from "../worker/av1_decoder";
import { Dav1d } from "./dav1d";

// As the encoder writes it into the stream.
const colorSpace: VideoColorSpaceInit = {
  primaries: "bt709",
  transfer: "iec61966-2-1",
  matrix: "bt709",
  fullRange: false,
};

function toImage(planes: Planes): Image {
  if (!("VideoFrame" in self)) return { ...planes, bytes: planes.bytes.slice() };
  const { bytes, displayWidth: codedWidth, displayHeight: codedHeight } = planes;
  return new VideoFrame(bytes, { format: "I420", timestamp: 0, codedWidth, codedHeight, colorSpace });
}

function decode(dav1d: Dav1d, { data, display, timestamp }: Chunk): void {
  dav1d.decode(data);
  const image = display ? toImage(dav1d.picture()) : undefined;
  self.postMessage({ timestamp, image } satisfies Answer, { transfer: transferable(image) });
}

// The first message is dav1d's code, and each later one is a chunk.
self.onmessage = ({ data: code }: MessageEvent<ArrayBuffer>) => {
  const early: Chunk[] = [];
  self.onmessage = ({ data }: MessageEvent<Chunk>) => early.push(data);
  Dav1d.start(code)
    .then((dav1d) => {
      self.onmessage = ({ data }: MessageEvent<Chunk>) => decode(dav1d, data);
      for (const chunk of early) decode(dav1d, chunk);
    })
    .catch((error: unknown) => reportError(error));
};
