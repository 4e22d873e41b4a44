// Holds decoded pictures until their moment, and hands each over at the display's refresh that is nearest to it.
// However long a picture took to decode, it is then shown on time.
import { release } from "../terms";
import type { Picture } from "../terms";

// Half a refresh at 60 Hz.
const earlyMs = 8;
// Moments that lie midway between two refreshes would go to each in turn, so a picture leans as the last one did.
const maxLeanMs = 4;
// A frame that is scrolled out of view gets no refreshes and few timers, and is still live.
const noRefreshMs = 50;
// Enough for the longest wait for the sound. A 1440p picture takes 5.5 MB.
const maxHeld = 16;

interface Held {
  picture: Picture;
  dueAt: number;
}

export class PictureQueue {
  private readonly held: Held[] = [];
  private refresh: number | undefined;
  private askedAt = 0;
  private leanMs = 0;

  /** The image is valid only during the call of `show`. */
  constructor(private readonly show: (picture: Picture, dueAt: number) => void) {}

  /** Takes over the picture's image. `extraMs` is what the sound needs to keep up. */
  add(picture: Picture, extraMs: number): void {
    this.held.push({ picture, dueAt: picture.frame.showAt + extraMs });
    const waitedMs = performance.now() - Math.max(this.askedAt, this.held[0]?.dueAt ?? 0);
    const hasNoRefresh = this.refresh !== undefined && waitedMs > noRefreshMs;
    if (hasNoRefresh || this.held.length > maxHeld) this.showDue();
    else this.wait();
  }

  private wait(): void {
    if (this.held.length === 0 || this.refresh !== undefined) return;
    this.refresh = requestAnimationFrame(this.showDue.bind(this));
    this.askedAt = performance.now();
  }

  /** One picture for each refresh: two that are due together follow each other, and a longer backlog is passed over. */
  private showDue(): void {
    cancelAnimationFrame(this.refresh ?? 0);
    this.refresh = undefined;
    const now = performance.now();
    const isDue = (held: Held | undefined) => held !== undefined && held.dueAt + this.leanMs <= now + earlyMs;
    while (isDue(this.held[2])) this.passOver();
    const next = isDue(this.held[0]) || this.held.length > maxHeld ? this.held.shift() : undefined;
    this.wait();
    if (!next) return;
    this.leanMs = Math.max(-maxLeanMs, Math.min(now - next.dueAt, maxLeanMs));
    try {
      this.show(next.picture, next.dueAt);
    } finally {
      release(next.picture.image);
    }
  }

  private passOver(): void {
    const passed = this.held.shift()?.picture;
    release(passed?.image);
    this.held[0]?.picture.decoded.unshift(...(passed?.decoded ?? []));
  }
}
