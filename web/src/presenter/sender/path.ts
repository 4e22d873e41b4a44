// The way through one ingest host. Sound has a connection of its own, so no lost piece of a picture holds it up.
import { Link } from "./link";
import type { Answer } from "./messages";

const longestSilenceMs = 3000;
export const receiptLastsMs = 700;
// Pictures in flight are kept so few that sound waits no longer than this behind them, in the uplink's queue.
const queueMs = 40;
// Older sound would come too late to be played.
const mostSoundInFlight = 75;
// A host closes a connection that has been silent for 30 s.
const longestIdleMs = 5000;
const leastWindow = 8;
const firstWindow = 32;
const mostWindow = 1024;

export class Path {
  readonly sound: Link;
  readonly pictures: Link;
  private window = firstWindow;
  private leastRoundTripMs = Infinity;
  private cutAt = 0;
  private receiptAt = -Infinity;

  constructor(
    readonly url: string,
    onAnswer: (answer: Answer) => void,
  ) {
    const hear = (answer: Answer): void => {
      if (answer.receipt) this.receiptAt = performance.now();
      onAnswer(answer);
    };
    this.sound = new Link(url, (answer) => {
      if (answer.acked) this.noteSoundsWait();
      hear(answer);
    });
    this.pictures = new Link(url, (answer) => {
      if (answer.acked) this.widen();
      hear(answer);
    });
  }

  get isOpen(): boolean {
    return this.sound.isOpen && this.pictures.isOpen;
  }

  get isLost(): boolean {
    const since = performance.now() - longestSilenceMs;
    return (
      this.sound.isClosed ||
      this.pictures.isClosed ||
      this.sound.heardAt < since ||
      this.pictures.waitsSince < since
    );
  }

  get hasRoom(): boolean {
    const leadsOn = performance.now() - this.receiptAt < receiptLastsMs;
    return this.isOpen && leadsOn && this.pictures.inFlight < this.window;
  }

  sendSound(message: Uint8Array): void {
    const piece = { message, isAcked: false };
    if (this.sound.isOpen && this.sound.inFlight < mostSoundInFlight) this.sound.send(piece);
    if (this.pictures.isOpen && performance.now() - this.pictures.sentAt > longestIdleMs)
      this.pictures.send(piece);
  }

  close(): void {
    this.sound.close();
    this.pictures.close();
  }

  private get waitMs(): number {
    return this.sound.roundTripMs - this.leastRoundTripMs;
  }

  private noteSoundsWait(): void {
    // It creeps up by a millisecond a second, in case the route has changed.
    this.leastRoundTripMs = Math.min(this.leastRoundTripMs + 0.02, this.sound.roundTripMs);
    const now = performance.now();
    // A queue delays both connections, and a lost packet only its own.
    const isQueue = Math.min(this.waitMs, this.pictures.roundTripMs - this.leastRoundTripMs) > queueMs;
    if (!isQueue || this.pictures.inFlight <= leastWindow || now - this.cutAt < this.sound.roundTripMs)
      return;
    this.window = Math.max(leastWindow, this.window * 0.7);
    this.cutAt = now;
  }

  private widen(): void {
    const isClear = this.pictures.roundTripMs - this.leastRoundTripMs < queueMs / 2;
    if (isClear && this.pictures.wasInFlight >= this.window)
      this.window = Math.min(mostWindow, this.window + 2);
  }
}
