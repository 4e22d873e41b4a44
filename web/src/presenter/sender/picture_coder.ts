// Codes the stage's newest picture whenever the uplink wants one.
import { pictureConfig, type Source, type View } from "../terms";
import { maxPictureBytes } from "./messages";
import { Stage } from "./stage";
import type { Uplink } from "./uplink";

// Of AV1's 255 steps. The finest leaves the lecture's own encoder no blur to reproduce.
const finest = 16;
// A finer one would spend the uplink on a camera's noise.
const finestForCamera = 72;
const coarsest = 176;
const step = 20;
// A picture is heavy if it is over 20 Mbit/s at the full rate, or if the uplink takes this long for it.
const heavyBytes = 80_000;
const heavyMs = 100;
// So many in a row are a film, and fewer are a new page.
const heavyRun = 3;
const easeMs = 500;
const mostFailures = 3;
// An encoder cannot tell a still screen from pictures that are held up, and a recorder must know which it is.
const repeatMs = 700;
// A screen and a camera each give pictures at the full rate, and at their own moments. A picture that is coded
// for the screen alone would take the place of the camera's next, so the screen waits this long for that.
const cameraAwaitedMs = 45;

export class PictureCoder {
  private encoder: VideoEncoder | undefined;
  private size = { width: 1280, height: 720 };
  private readonly stage = new Stage();
  private isDrawing = false;
  private hasNews = false;
  private hasCameraNews = false;
  /** Of the picture that is being coded. */
  private stampMs: number | undefined;
  private quantizer = finest;
  private last: { at: number; bytes: number } | undefined;
  private heavy = 0;
  private easedAt = 0;
  private codedAt = 0;
  private failures = 0;

  constructor(
    private readonly uplink: Uplink,
    private readonly clockMs: () => number,
    private readonly onFault: (cause: Error) => void,
  ) {}

  /** With no frame it forgets the last, which must not be shown in place of the next source's. */
  put(source: Source, frame?: VideoFrame): void {
    this.stage.put(source, frame);
    this.hasNews ||= this.stage.shows(source);
    this.hasCameraNews ||= source === "camera";
    if (frame) this.work();
  }

  setView(view: View): void {
    this.stage.view = view;
    this.hasNews = true;
  }

  setPaused(isPaused: boolean): void {
    this.stage.isPaused = isPaused;
    this.hasNews = true;
  }

  work(): void {
    if (this.isDrawing || this.stampMs !== undefined || !this.uplink.wantsPicture) return;
    this.fitQuantizer();
    const awaitsCamera = this.stage.showsBoth && !this.hasCameraNews;
    const restMs = !this.hasNews ? repeatMs : awaitsCamera ? cameraAwaitedMs : 0;
    if (!this.uplink.wantsKey && performance.now() - this.codedAt < restMs) return;
    this.isDrawing = true;
    this.code()
      .catch(this.recover.bind(this))
      .finally(() => (this.isDrawing = false));
  }

  private async code(): Promise<void> {
    const [now, stampMs] = [performance.now(), this.clockMs()];
    const quantizer = Math.max(this.quantizer, this.stage.view === "alone" ? finestForCamera : finest);
    this.hasNews = this.hasCameraNews = false;
    const source = await this.stage.draw(this.size);
    if (!source) return;
    const frame = new VideoFrame(source, { timestamp: Math.round(1000 * now) });
    const options = { keyFrame: this.uplink.wantsKey, av1: { quantizer } };
    try {
      this.encoderFor(frame).encode(frame, options);
    } finally {
      source.close();
      frame.close();
    }
    this.codedAt = now;
    this.stampMs = stampMs;
  }

  private fitQuantizer(): void {
    const now = performance.now();
    if (this.last) {
      this.heavy = this.last.bytes > heavyBytes || now - this.last.at > heavyMs ? this.heavy + 1 : 0;
      if (this.heavy > 0) this.easedAt = now;
      if (this.heavy >= heavyRun) this.quantizer = Math.min(coarsest, this.quantizer + step);
      this.last = undefined;
    }
    if (this.quantizer === finest || now - this.easedAt < easeMs) return;
    this.quantizer = Math.max(finest, this.quantizer - 2 * step);
    this.easedAt = now;
    this.heavy = 0;
    this.hasNews = true;
  }

  private encoderFor({ displayWidth: width, displayHeight: height }: VideoFrame): VideoEncoder {
    if (this.encoder?.state === "configured") {
      if (width === this.size.width && height === this.size.height) return this.encoder;
      this.encoder.close();
    }
    this.size = { width, height };
    this.encoder = new VideoEncoder({ output: this.send.bind(this), error: this.recover.bind(this) });
    this.encoder.configure(pictureConfig(width, height));
    return this.encoder;
  }

  private send(chunk: EncodedVideoChunk): void {
    if (chunk.byteLength > maxPictureBytes) {
      this.encoder?.close();
      this.recover(new Error("a picture is too large to send"));
      this.quantizer = coarsest;
      this.easedAt = performance.now();
      return;
    }
    this.uplink.sendPicture(chunk, Math.round(this.stampMs ?? 0));
    this.last = { at: performance.now(), bytes: chunk.byteLength };
    this.stampMs = undefined;
    this.failures = 0;
    this.work();
  }

  /** The browser takes an idle encoder away from a hidden tab. The next one begins with a key. */
  private recover(cause: Error): void {
    this.stampMs = undefined;
    this.quantizer = finest;
    this.hasNews = true;
    if (++this.failures >= mostFailures) this.onFault(cause);
  }
}
