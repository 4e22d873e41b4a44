// Where pictures go: a video element where the browser can feed one, and otherwise a canvas.
import type { Image } from "../terms";
import { element } from "./dom";
import { PlanesPainter } from "./planes_painter";

declare const MediaStreamTrackGenerator:
  (new (init: { kind: "video" }) => MediaStreamTrack & { writable: WritableStream<VideoFrame> }) | undefined;

export class Surface {
  private readonly frame = element("picture", HTMLElement);
  private readonly canvas = element("canvas", HTMLCanvasElement);
  private readonly video = element("video", HTMLVideoElement);
  private readonly context = this.canvas.getContext("2d", { alpha: false });
  private readonly planes = element("planes", HTMLCanvasElement);
  private readonly painter = "VideoFrame" in self ? undefined : PlanesPainter.on(this.planes);
  private feed: WritableStreamDefaultWriter<VideoFrame> | undefined;
  width = 0;
  height = 0;

  constructor() {
    addEventListener("resize", this.publishSize.bind(this));
  }

  canShow(): boolean {
    return "VideoFrame" in self || this.painter !== undefined;
  }

  /** Without a GPU, Chromium spends twice as long on a picture in a canvas as on one in a video element. */
  show(image: Image): void {
    const { displayWidth: width, displayHeight: height } = image;
    if ("bytes" in image) {
      this.use(this.planes, width, height);
      this.painter?.paint(image);
      return;
    }
    if (typeof MediaStreamTrackGenerator === "undefined") {
      this.draw(width, height, (context) => context.drawImage(image, 0, 0));
      return;
    }
    if (!this.feed) {
      const track = new MediaStreamTrackGenerator({ kind: "video" });
      this.video.srcObject = new MediaStream([track]);
      this.feed = track.writable.getWriter();
    }
    this.use(this.video, width, height);
    // A media key can pause the element, and the picture would then be frozen unnoticed.
    if (this.video.paused) this.video.play().catch(console.warn);
    // Frames with no timestamp are shown as they come. The core has already chosen the moment.
    void this.feed.write(new VideoFrame(image, { timestamp: 0 }));
  }

  draw(width: number, height: number, paint: (context: CanvasRenderingContext2D) => void): void {
    this.use(this.canvas, width, height);
    if (this.context) paint(this.context);
  }

  private use(target: HTMLElement, width: number, height: number): void {
    if (!target.hidden && width === this.width && height === this.height) return;
    for (const each of [this.canvas, this.planes, this.video]) each.hidden = each !== target;
    if (target instanceof HTMLCanvasElement) Object.assign(target, { width, height });
    Object.assign(this, { width, height });
    this.publishSize();
  }

  /** At actual size, one pixel of the lecture is one pixel of the display. */
  private publishSize(): void {
    this.frame.style.setProperty("--actual-width", `${this.width / devicePixelRatio}px`);
    this.frame.style.setProperty("--actual-height", `${this.height / devicePixelRatio}px`);
  }
}
