// The canvas, and whether what it holds may pass for live.
import type { Picture, ViewerStatus } from "../terms";
import { element } from "./dom";
import { TestCard } from "./test_card";

// The longest that a picture may stand and still look live.
const freshMs = 1000;
// A picture that waited this long for a blocked page is history.
const maxWaitMs = 500;

export class Screen {
  private readonly player = element("player", HTMLElement);
  private readonly canvas = element("picture", HTMLCanvasElement);
  private readonly context = this.canvas.getContext("2d", { alpha: false });
  private readonly testCard = new TestCard();
  private paintedAt: number | undefined;
  /** From the core's order to the paint, smoothed. */
  lagMs = 0;
  description = "";

  constructor() {
    addEventListener("resize", this.publishSize.bind(this));
  }

  /** False if the picture came too late to be shown. */
  paint(picture: Picture, status: ViewerStatus | undefined): boolean {
    const { frame, image } = picture;
    if (!this.context || Date.now() - picture.readyAt > maxWaitMs) return false;
    if (image) {
      this.resize(image.displayWidth, image.displayHeight);
      this.context.drawImage(image, 0, 0);
    } else {
      this.resize(TestCard.width, TestCard.height);
      this.testCard.draw(this.context, picture, status);
    }
    this.paintedAt = frame.orderedAt;
    this.lagMs += (Math.min(Date.now() - frame.orderedAt, maxWaitMs) - this.lagMs) / 32;
    this.description = image ? `AV1, ${this.canvas.width} × ${this.canvas.height}` : "Synthetic";
    return true;
  }

  clear(): void {
    this.paintedAt = undefined;
  }

  hasPicture(): boolean {
    return this.paintedAt !== undefined;
  }

  isFresh(): boolean {
    return this.paintedAt !== undefined && Date.now() - this.paintedAt < freshMs;
  }

  /** Greys the picture unless it is both flowing and fresh. */
  mark(flowing: boolean): void {
    const look = flowing && this.isFresh() ? "fresh" : "stale";
    this.player.dataset.picture = this.hasPicture() ? look : "none";
  }

  private resize(width: number, height: number): void {
    if (this.canvas.width === width && this.canvas.height === height) return;
    Object.assign(this.canvas, { width, height });
    this.publishSize();
  }

  /** At actual size, one pixel of the lecture is one pixel of the display. */
  private publishSize(): void {
    this.canvas.style.setProperty("--actual-width", `${this.canvas.width / devicePixelRatio}px`);
    this.canvas.style.setProperty("--actual-height", `${this.canvas.height / devicePixelRatio}px`);
  }
}
