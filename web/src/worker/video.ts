// Turns the core's decode orders into pictures.
import { isKey, release } from "../terms";
import type { DecoderName, FrameNote, Image } from "../terms";
import { canRunOwnDecoder, openBrowserDecoder, openOwnDecoder } from "./av1_decoder";
import type { Av1Decoder, Av1Listener } from "./av1_decoder";
import { browserDecoderWorks } from "./decoder_trial";

/** Only decoded() may be called from inside decode(). */
export interface VideoListener {
  decoded(frame: FrameNote, image?: Image): void;
  ready(): void;
  lost(): void;
  unsupported(): void;
}

// Enough to keep it busy, and the browser's is pipelined. Beyond it the core skips frames, so delay cannot build up here.
const maxUnfinished: Record<DecoderName, number> = { WebCodecs: 4, WebAssembly: 3 };
const maxSilentTicks = 20;
// The first time, it may still be on its way over a slow line.
const maxLoadingTicks = 120;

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
  decoderName: DecoderName = "WebCodecs";
  private decoder: Av1Decoder | undefined;
  private readonly unfinished = new Map<number, FrameNote | undefined>(); // a picture without a note is not shown
  private serial = 0;
  private silentTicks = 0;
  private failing = false;
  private hasGivenPicture = false;
  private hasFailed = false;

  constructor(private readonly listener: VideoListener) {}

  /** False if neither decoder can run here. */
  async choose(): Promise<boolean> {
    return (await browserDecoderWorks()) || this.useOwnDecoder();
  }

  isReady(): boolean {
    return (
      !this.failing && [...this.unfinished.values()].filter(Boolean).length < maxUnfinished[this.decoderName]
    );
  }

  decode(frame: FrameNote, payload: Uint8Array): void {
    if (frame.codec === "synthetic") this.listener.decoded(frame);
    else this.submit(frame, payload);
  }

  /** Finds a decoder that has hung. Counting ticks, not time, spares one whose whole page was frozen. */
  tick(): void {
    this.silentTicks = this.unfinished.size > 0 ? this.silentTicks + 1 : 0;
    const mayBeLoading = this.decoderName === "WebAssembly" && !this.hasGivenPicture;
    if (this.silentTicks > (mayBeLoading ? maxLoadingTicks : maxSilentTicks)) {
      this.fail(new Error("the decoder gives no output"));
    }
  }

  private submit(frame: FrameNote, payload: Uint8Array): void {
    // A join key may build its picture in steps, which are not for the eye.
    const steps = isKey(frame.kind) ? temporalUnits(payload) : [payload];
    try {
      this.decoder ??= this.open(openBrowserDecoder);
      for (const [index, data] of steps.entries()) {
        // Frame ids start again with each encoder run, and decoders expect rising timestamps.
        const timestamp = ++this.serial;
        const note = index === steps.length - 1 ? frame : undefined;
        this.unfinished.set(timestamp, note);
        const type = index === 0 && isKey(frame.kind) ? "key" : "delta";
        this.decoder.decode({ type, timestamp, data, display: note?.display ?? false });
      }
    } catch (error) {
      this.fail(error);
    }
  }

  private open(openDecoder: (listener: Av1Listener) => Av1Decoder): Av1Decoder {
    const decoder = openDecoder({
      output: this.finish.bind(this),
      error: (error) => {
        if (this.decoder === decoder) this.fail(error);
      },
    });
    return decoder;
  }

  private useOwnDecoder(): boolean {
    const unsupported = () => this.listener.unsupported();
    if (!canRunOwnDecoder()) {
      unsupported();
      return false;
    }
    this.decoder = this.open((listener) => openOwnDecoder(listener, unsupported));
    this.decoderName = "WebAssembly";
    this.hasGivenPicture = false;
    return true;
  }

  private finish(timestamp: number, image: Image | undefined): void {
    const [oldest] = this.unfinished;
    if (oldest?.[0] !== timestamp) {
      // A frame that was swallowed may have left the wrong picture in its slot.
      release(image);
      if (oldest) this.fail(new Error("the decoder skipped a frame"));
      return;
    }
    this.unfinished.delete(timestamp);
    this.silentTicks = 0;
    if (oldest[1]) {
      this.hasGivenPicture = true;
      this.listener.decoded(oldest[1], image);
    } else {
      release(image);
    }
    this.listener.ready();
  }

  private fail(error: unknown): void {
    if (this.failing) return;
    console.warn("The video decoder was lost", error);
    this.decoder?.close();
    this.decoder = undefined;
    this.unfinished.clear();
    this.failing = true;
    if (this.decoderName === "WebAssembly") {
      // Nothing is left to fall back on, so the page starts a new Worker.
      reportError(error);
      return;
    }
    // The frames are verified, so a failure is the decoder's own. One that has worked is forgiven once.
    if (!(error instanceof DOMException && error.name === "QuotaExceededError")) {
      if ((this.hasFailed || !this.hasGivenPicture) && !this.useOwnDecoder()) return;
      this.hasFailed = true;
    }
    queueMicrotask(() => {
      this.failing = false;
      this.listener.lost();
    });
  }
}
