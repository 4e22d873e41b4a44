// The two AV1 decoders: the browser's, and the player's own.
import type { Image } from "../terms";

/** One temporal unit. */
export interface Chunk {
  timestamp: number;
  type: "key" | "delta";
  data: Uint8Array;
  display: boolean;
}

/** What the player's own decoder says. It gives no image where none will be displayed. */
export type Answer = { timestamp: number; image: Image | undefined } | "absent";

export interface Av1Decoder {
  decode(chunk: Chunk): void;
  close(): void;
}

export interface Av1Listener {
  output(timestamp: number, image: Image | undefined): void;
  error(error: unknown): void;
}

const config: VideoDecoderConfig = {
  codec: "av01.0.12M.08",
  optimizeForLatency: true,
  // Software decoders are the ones known to be exact when frames are skipped.
  hardwareAcceleration: "prefer-software",
};

// A module whose one function type returns a vector.
const simdModule = new Uint8Array([0, 97, 115, 109, 1, 0, 0, 0, 1, 5, 1, 96, 0, 1, 123]);

export function openBrowserDecoder(listener: Av1Listener): Av1Decoder {
  const decoder = new VideoDecoder({
    output: (image) => listener.output(image.timestamp, image),
    error: (error) => listener.error(error),
  });
  decoder.configure(config);
  return {
    decode: ({ timestamp, type, data }) => decoder.decode(new EncodedVideoChunk({ timestamp, type, data })),
    close() {
      if (decoder.state !== "closed") decoder.close();
    },
  };
}

/** It takes chunks at once, and keeps them until it has been fetched. */
export function openOwnDecoder(listener: Av1Listener, onAbsent: () => void): Av1Decoder {
  const worker = new Worker("decoder.js");
  worker.onmessage = ({ data }: MessageEvent<Answer>) => {
    if (data === "absent") onAbsent();
    else listener.output(data.timestamp, data.image);
  };
  worker.onerror = (event) => {
    event.preventDefault();
    listener.error(new Error(event.message));
  };
  return {
    decode(chunk) {
      const data = chunk.data.slice();
      worker.postMessage({ ...chunk, data }, [data.buffer]);
    },
    close: () => worker.terminate(),
  };
}

export function canRunOwnDecoder(): boolean {
  return "Worker" in self && WebAssembly.validate(simdModule);
}
