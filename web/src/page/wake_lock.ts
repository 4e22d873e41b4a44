// Keeps the display on. A canvas, unlike a video element, lets it go to sleep.

// Safari refuses a page that has not been touched, and any system may take the lock back.
const retryMs = 5000;

export class WakeLock {
  private lock: WakeLockSentinel | undefined;
  private wanted = false;
  private askedAt = -Infinity;

  constructor() {
    addEventListener("click", this.ask.bind(this));
  }

  /** To be called again and again. */
  want(wanted: boolean): void {
    const isNews = wanted !== this.wanted;
    this.wanted = wanted;
    if (!wanted && this.lock?.released === false) void this.lock.release();
    if (isNews || performance.now() - this.askedAt > retryMs) this.ask();
  }

  private ask(): void {
    if (!this.wanted || this.lock?.released === false || !("wakeLock" in navigator)) return;
    this.askedAt = performance.now();
    navigator.wakeLock.request("screen").then(
      (lock) => {
        if (this.lock?.released === false) void lock.release();
        else this.lock = lock;
      },
      () => undefined,
    );
  }
}
