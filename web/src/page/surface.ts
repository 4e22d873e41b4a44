// Where pictures go: a video element where the browser can feed one, and otherwise a canvas.
import { release } from "../terms";
import type { Image } from "../terms";
import { Colourer } from "./colourer";
import { element } from "./dom";
import { Halver } from "./halver";

declare const MediaStreamTrackGenerator:
  (new (init: { kind: "video" }) => MediaStreamTrack & { writable: WritableStream<VideoFrame> }) | undefined;

// Browsers shrink moving pictures by reading two pixels for each that they draw, and pass over the rest.
// Up to this ratio a line of one pixel keeps at least half its ink, and at exactly 2 it keeps all.
const maxShrink = 1.7;
// A narrower box has not been laid out yet, or shows nothing.
const leastWidth = 32;

function contextOf(
  canvas: HTMLCanvasElement,
  width: number,
  height: number,
): CanvasRenderingContext2D | null {
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  return canvas.getContext("2d", { alpha: false });
}

export class Surface {
  private readonly frame = element("picture", HTMLElement);
  private readonly canvas = element("canvas", HTMLCanvasElement);
  private readonly video = element("video", HTMLVideoElement);
  private readonly coloured = document.createElement("canvas");
  private readonly halves: HTMLCanvasElement[] = [];
  private readonly halver = new Halver();
  private colourer: Colourer | undefined;
  private fed = Promise.resolve();
  private feed: WritableStreamDefaultWriter<VideoFrame> | undefined;
  private box = { width: Infinity, height: Infinity };
  /** While the system shows the picture at a size that the page cannot see. */
  keepsFullSize = false;
  width = 0;
  height = 0;

  constructor() {
    new ResizeObserver(() => (this.box = this.frame.getBoundingClientRect())).observe(this.frame);
  }

  show(image: Image): void {
    [this.width, this.height] = [image.displayWidth, image.displayHeight];
    if ("bytes" in image) this.paint(image);
    // A dense lecture's film has half the pixels each way, and Firefox leaves it to be scaled as it is drawn.
    else if (image.format !== "I420" || image.codedWidth < image.displayWidth)
      this.shrink(image, this.steps());
    else if (this.keepsFullSize || typeof MediaStreamTrackGenerator === "undefined")
      this.paint(image.clone());
    else this.play(image, this.halvings(), MediaStreamTrackGenerator);
  }

  draw(width: number, height: number, paint: (context: CanvasRenderingContext2D) => void): void {
    [this.width, this.height] = [width, height];
    this.use(this.canvas);
    const context = contextOf(this.canvas, width, height);
    if (context) paint(context);
  }

  /** What is painted at full size from now on. */
  capture(): MediaStream {
    return this.canvas.captureStream();
  }

  /** In the display's pixels, and no more than the picture has. */
  private shownWidth(): number {
    const { box, width, height } = this;
    const shown = Math.min(box.width, (box.height * width) / height) * devicePixelRatio;
    return this.keepsFullSize || shown < leastWidth ? width : Math.min(shown, width);
  }

  /** How often the picture must be halved before the browser may be left to scale it. */
  private halvings(): number {
    if (Math.abs(this.width - 2 * this.shownWidth()) < 0.25) return 0;
    return Math.max(Math.ceil(Math.log2(this.width / this.shownWidth() / maxShrink)), 0);
  }

  /** Each halving averages four pixels. The last step is drawn too, since WebKit would take only the nearest pixel. */
  private steps(): number[] {
    const widths = Array.from({ length: this.halvings() }, (_, step) => this.width / 2 ** (step + 1));
    if (this.shownWidth() < (widths.at(-1) ?? Infinity)) widths.push(this.shownWidth());
    return widths;
  }

  /** Takes over the image. */
  private paint(image: Image): void {
    this.inTurn(image, async () => {
      this.colourer ??= new Colourer();
      const pixels = await this.colourer.colour(image, this.width > maxShrink * this.shownWidth());
      const widths = this.steps().filter((width) => Math.floor(width) < pixels.width);
      const target = widths.length > 0 ? this.coloured : this.canvas;
      contextOf(target, pixels.width, pixels.height)?.putImageData(pixels, 0, 0);
      this.shrink(target, widths);
    });
  }

  private shrink(source: CanvasImageSource, widths: number[]): void {
    for (const [step, exactWidth] of widths.entries()) {
      const target =
        step === widths.length - 1 ? this.canvas : (this.halves[step] ??= document.createElement("canvas"));
      const [width, height] = [
        Math.round(exactWidth),
        Math.max(Math.round((exactWidth * this.height) / this.width), 1),
      ];
      contextOf(target, width, height)?.drawImage(source, 0, 0, width, height);
      source = target;
    }
    this.use(this.canvas);
  }

  /** Without a GPU, Chromium spends twice as long on a picture in a canvas as on one in a video element. */
  private play(
    image: VideoFrame,
    halvings: number,
    Generator: NonNullable<typeof MediaStreamTrackGenerator>,
  ): void {
    if (!this.feed) {
      const track = new Generator({ kind: "video" });
      this.video.srcObject = new MediaStream([track]);
      this.feed = track.writable.getWriter();
    }
    this.use(this.video);
    // A media key can pause the element, and the picture would then be frozen unnoticed.
    if (this.video.paused) this.video.play().catch(console.warn);
    // Frames with no timestamp are shown as they come. The moment has already been chosen.
    const [feed, whole] = [this.feed, new VideoFrame(image, { timestamp: 0 })];
    this.inTurn(whole, async () =>
      feed.write(halvings === 0 ? whole : await this.halver.halve(whole, halvings)),
    );
  }

  private inTurn(image: Image, work: () => Promise<void>): void {
    this.fed = this.fed
      .then(work)
      .catch(console.error)
      .finally(() => release(image));
  }

  private use(target: HTMLElement): void {
    if (target.hidden) for (const each of [this.canvas, this.video]) each.hidden = each !== target;
  }
}
