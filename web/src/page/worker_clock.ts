// Moves a Worker's times onto the page's clock. The two run together from different origins, and
// performance.timeOrigin cannot relate them, since it comes from the wall clock, which may be set at any time.
import type { FromWorker, Stamped } from "../terms";

export class WorkerClock {
  /** The least difference seen, which is that of the message that travelled fastest. */
  private offsetMs = Infinity;

  translate(message: Stamped): FromWorker {
    this.offsetMs = Math.min(this.offsetMs, performance.now() - message.sentAt);
    if (message.type === "sound") message.sound.playAt += this.offsetMs;
    if (message.type === "captions") for (const caption of message.captions) caption.showAt += this.offsetMs;
    if (message.type === "picture") {
      const { picture } = message;
      picture.readyAt += this.offsetMs;
      for (const frame of new Set([picture.frame, ...picture.decoded])) {
        frame.orderedAt += this.offsetMs;
        frame.showAt += this.offsetMs;
      }
    }
    return message;
  }
}
