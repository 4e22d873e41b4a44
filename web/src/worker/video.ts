// Turns the core's decode orders into pictures.
import { isKey } from "../terms";
import type { FrameNote } from "../terms";

/** Only decoded() and unsupported() may be called from inside decode(). */
export interface VideoListener {
  decoded(frame: FrameNote, image?: VideoFrame): void;
  ready(): void;
  lost(): void;
  unsupported(): void;
}

const av1: VideoDecoderConfig = {
  codec: "av01.0.12M.08",
  optimizeForLatency: true,
  // Software decoders are the ones known to be exact when frames are skipped.
  hardwareAcceleration: "prefer-software",
};

// Enough to keep a pipelined decoder busy. Beyond it the core skips frames, so delay cannot build up here.
const maxUnfinished = 4;
const maxSilentTicks = 20;

/** Splits AV1 before each temporal delimiter. Each of the encoder's OBUs states its size. */
function temporalUnits(payload: Uint8Array): Uint8Array[] {
  const delimiter = 2;
  const starts = [0];
  for (let at = 0; at < payload.length;) {
    const header = payload[at] ?? 0;
    if (at > 0 && ((header >> 3) & 15) === delimiter) starts.push(at);
    at += header & 4 ? 2 : 1;
    let size = 0;
    for (let weight = 1, more = true; more; weight *= 128) {
      const byte = payload[at++] ?? 0;
      size += (byte & 127) * weight;
      more = byte >= 128;
    }
    at += size;
  }
  return starts.map((start, index) => payload.subarray(start, starts[index + 1]));
}

export class Video {
  private decoder: VideoDecoder | undefined;
  private readonly unfinished = new Map<number, FrameNote | undefined>(); // a picture without a note is not shown
  private serial = 0;
  private silentTicks = 0;
  private failing = false;

  constructor(private readonly listener: VideoListener) {}

  isReady(): boolean {
    return !this.failing && [...this.unfinished.values()].filter(Boolean).length < maxUnfinished;
  }

  decode(frame: FrameNote, payload: Uint8Array): void {
    if (frame.codec === "synthetic") {
      this.listener.decoded(frame);
    } else if (!("VideoDecoder" in self)) {
      this.listener.unsupported();
    } else {
      this.submit(frame, payload);
    }
  }

  /** Finds a decoder that has hung. Counting ticks, not time, spares one whose whole page was frozen. */
  tick(): void {
    this.silentTicks = this.unfinished.size > 0 ? this.silentTicks + 1 : 0;
    if (this.silentTicks > maxSilentTicks) this.fail(new Error("the decoder gives no output"));
  }

  private submit(frame: FrameNote, payload: Uint8Array): void {
    // A join key may build its picture in steps, which are not for the eye.
    const steps = isKey(frame.kind) ? temporalUnits(payload) : [payload];
    try {
      this.decoder ??= this.open();
      for (const [index, data] of steps.entries()) {
        // Frame ids start again with each encoder run, and decoders expect rising timestamps.
        const timestamp = ++this.serial;
        this.unfinished.set(timestamp, index === steps.length - 1 ? frame : undefined);
        const type = index === 0 && isKey(frame.kind) ? "key" : "delta";
        this.decoder.decode(new EncodedVideoChunk({ type, timestamp, data }));
      }
    } catch (error) {
      this.fail(error);
    }
  }

  private open(): VideoDecoder {
    const decoder = new VideoDecoder({
      output: (image) => {
        this.finish(image);
      },
      error: (error) => {
        if (this.decoder === decoder) this.fail(error);
      },
    });
    decoder.configure(av1);
    return decoder;
  }

  private finish(image: VideoFrame): void {
    const [oldest] = this.unfinished;
    if (oldest?.[0] !== image.timestamp) {
      // A frame that was swallowed may have left the wrong picture in its slot.
      image.close();
      if (oldest) this.fail(new Error("the decoder skipped a frame"));
      return;
    }
    this.unfinished.delete(image.timestamp);
    this.silentTicks = 0;
    if (oldest[1]) this.listener.decoded(oldest[1], image);
    else image.close();
    this.listener.ready();
  }

  private fail(error: unknown): void {
    if (this.failing) return;
    console.warn("The video decoder was lost", error);
    if (this.decoder?.state === "configured") this.decoder.close();
    this.decoder = undefined;
    this.unfinished.clear();
    this.failing = true;
    queueMicrotask(() => {
      this.failing = false;
      if (error instanceof DOMException && error.name === "NotSupportedError") this.listener.unsupported();
      else this.listener.lost();
    });
  }
}
