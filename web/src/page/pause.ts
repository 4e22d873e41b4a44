// The presenter's pause, as of the moment that this student is playing.
import type { ViewerStatus } from "../terms";

// Long enough for a screen reader to say that the lecture goes on.
const resumedMs = 5000;

export class Pause {
  /** The first is in force, and the others wait for a student who plays late. */
  private changes: { isPaused: boolean; at: number }[] = [];

  onStatus({ paused, seated, starved, state, shiftMs }: ViewerStatus): void {
    // Between two relays or two encoders nobody can tell, so the last word stands.
    if (!seated || starved || state === "notStarted" || state === "sourceDisconnected") return;
    const last = this.changes.at(-1);
    if (paused !== last?.isPaused)
      this.changes.push({ isPaused: paused, at: last ? performance.now() + shiftMs : -Infinity });
  }

  phase(): "paused" | "resumed" | undefined {
    const now = performance.now();
    while ((this.changes[1]?.at ?? Infinity) <= now) this.changes.shift();
    const [{ isPaused, at } = { isPaused: false, at: -Infinity }] = this.changes;
    return isPaused ? "paused" : now - at < resumedMs ? "resumed" : undefined;
  }
}
