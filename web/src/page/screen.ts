// The picture, and whether it may pass for live.
import type { Picture, ViewerStatus } from "../terms";
import { element } from "./dom";
import { Surface } from "./surface";
import { TestCard } from "./test_card";

// The longest that a picture may stand and still look live.
const freshMs = 1000;
// A picture that waited this long for a blocked page is history.
const maxWaitMs = 500;

export class Screen {
  private readonly player = element("player", HTMLElement);
  private readonly surface = new Surface();
  private readonly testCard = new TestCard();
  private paintedAt: number | undefined;
  /** From the core's order to the paint, less any hold, smoothed. */
  lagMs = 0;
  painted = 0;
  description = "";

  canShow(): boolean {
    return this.surface.canShow();
  }

  /** False if the picture came too late to be shown. */
  paint(picture: Picture, heldMs: number, status: ViewerStatus | undefined): boolean {
    const { frame, image } = picture;
    if (performance.now() - picture.readyAt - heldMs > maxWaitMs) return false;
    if (image) this.surface.show(image);
    else
      this.surface.draw(TestCard.width, TestCard.height, (canvas) =>
        this.testCard.draw(canvas, picture, status),
      );
    this.painted += 1;
    this.paintedAt = frame.orderedAt;
    this.lagMs += (Math.min(performance.now() - frame.orderedAt - heldMs, maxWaitMs) - this.lagMs) / 32;
    this.description = image ? `AV1, ${this.surface.width} × ${this.surface.height}` : "Synthetic";
    return true;
  }

  clear(): void {
    this.paintedAt = undefined;
  }

  hasPicture(): boolean {
    return this.paintedAt !== undefined;
  }

  isFresh(): boolean {
    return this.paintedAt !== undefined && performance.now() - this.paintedAt < freshMs;
  }

  /** Greys the picture unless it is both flowing and fresh. */
  mark(flowing: boolean): void {
    const look = flowing && this.isFresh() ? "fresh" : "stale";
    this.player.dataset.picture = this.hasPicture() ? look : "none";
  }
}
