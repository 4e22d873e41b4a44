// The two AV1 decoders: the browser's, and the player's own.
import type { Image } from "../terms";
import { download, NotFound } from "./download";

/** One temporal unit. */
export interface Chunk {
  timestamp: number;
  type: "key" | "delta";
  data: Uint8Array;
  display: boolean;
}

/** What the player's own decoder says. It gives no image where none will be displayed. */
export interface Answer {
  timestamp: number;
  image: Image | undefined;
}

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

/** A Worker's script must be the page's own or a blob, and this one may come from any relay. */
async function startOwnDecoder(): Promise<Worker> {
  const [script, dav1d] = await Promise.all([download("decoder.js"), download("dav1d.wasm")]);
  const worker = new Worker(URL.createObjectURL(new Blob([script], { type: "text/javascript" })));
  worker.postMessage(dav1d, [dav1d]);
  return worker;
}

/** It takes chunks at once, and keeps them until it has been fetched. */
export function openOwnDecoder(listener: Av1Listener, onAbsent: () => void): Av1Decoder {
  const started = startOwnDecoder().then(
    (worker) => {
      worker.onmessage = ({ data }: MessageEvent<Answer>) => listener.output(data.timestamp, data.image);
      worker.onerror = (event) => {
        event.preventDefault();
        listener.error(new Error(event.message));
      };
      return worker;
    },
    (error: unknown) => {
      if (error instanceof NotFound) onAbsent();
      else listener.error(error);
      return undefined;
    },
  );
  return {
    decode(chunk) {
      const data = chunk.data.slice();
      void started.then((worker) => worker?.postMessage({ ...chunk, data }, [data.buffer]));
    },
    close: () => void started.then((worker) => worker?.terminate()),
  };
}

export function canRunOwnDecoder(): boolean {
  return "Worker" in self && WebAssembly.validate(simdModule);
}
