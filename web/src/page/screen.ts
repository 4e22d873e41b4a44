// The picture, and whether it may pass for live.
import type { Picture, ViewerStatus } from "../terms";
import { element } from "./dom";
import { isPlaying } from "./notice";
import type { PlayerState } from "./notice";
import type { Surface } from "./surface";
import { TestCard } from "./test_card";

// The longest that a picture may stand and still look live.
const freshMs = 1000;
// A picture that waited this long for a blocked page is history.
const maxWaitMs = 500;
// A decoder that takes this long cannot manage even the fewest frames that a relay sends.
const slowDecodeMs = 400;
const lagsKept = 21;

export class Screen {
  private readonly player = element("player", HTMLElement);
  private readonly testCard = new TestCard();
  private paintedAt: number | undefined;
  private decodeMs = 0;
  private lags: number[] = [];
  /** How long after its moment a picture is usually painted. One slow picture says little of the next. */
  lagMs = 0;
  painted = 0;
  description = "";

  constructor(private readonly surface: Surface) {}

  /** False if the picture came too late to be shown. */
  paint(picture: Picture, dueAt: number, status: ViewerStatus | undefined): boolean {
    const { frame, image } = picture;
    this.decodeMs = picture.readyAt - frame.orderedAt;
    if (performance.now() - Math.max(picture.readyAt, dueAt) > maxWaitMs) return false;
    if (image) this.surface.show(image);
    else
      this.surface.draw(TestCard.width, TestCard.height, (canvas) =>
        this.testCard.draw(canvas, picture, status),
      );
    this.painted += 1;
    this.paintedAt = frame.showAt;
    this.lags = [...this.lags, performance.now() - dueAt].slice(-lagsKept);
    const median = [...this.lags].sort((a, b) => a - b)[(this.lags.length - 1) >> 1] ?? 0;
    this.lagMs += (Math.min(median, maxWaitMs) - this.lagMs) / 8;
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

  isDecoderSlow(): boolean {
    return this.decodeMs > slowDecodeMs;
  }

  /** A stale picture is grey. A late one keeps its colours, under a notice that says so. */
  mark(state: PlayerState): void {
    const liveLook = this.isFresh() ? "fresh" : "stale";
    const look = state === "live" ? liveLook : isPlaying(state) ? "late" : "stale";
    this.player.dataset.picture = state.startsWith("replay") ? "recorded" : this.hasPicture() ? look : "none";
  }
}
