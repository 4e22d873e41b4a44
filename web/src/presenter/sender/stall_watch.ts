// Tells whether the mixer has stopped. It counts the Worker's rounds in place of time, so that a Worker that was
// kept from running blames no mixer.

// Samples come in bunches of up to half of this.
const stallMs = 600;

export class StallWatch {
  isStalled = false;
  private owedMs = 0;

  onRound(roundMs: number): void {
    this.owedMs = Math.min(stallMs, this.owedMs + roundMs);
    if (this.owedMs === stallMs) this.isStalled = true;
  }

  /** They count double, so a steady flow pays off a stall. The one bunch that a hung device takes does not. */
  onSamples(ms: number): void {
    this.owedMs = Math.max(0, this.owedMs - 2 * ms);
    if (this.owedMs === 0) this.isStalled = false;
  }
}
