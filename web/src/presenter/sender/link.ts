// One WebSocket to an ingest host.
import { type Answer, readAnswer } from "./messages";

export interface Piece {
  message: Uint8Array;
  isAcked: boolean;
}

export class Link {
  heardAt = performance.now();
  sentAt = performance.now();
  roundTripMs = 0;
  /** Before the last answer. */
  wasInFlight = 0;
  private readonly socket: WebSocket;
  private readonly flight: { piece: Piece; sentAt: number }[] = [];
  private acked = 0;

  constructor(url: string, onAnswer: (answer: Answer) => void) {
    this.socket = new WebSocket(url);
    this.socket.binaryType = "arraybuffer";
    this.socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
      const answer = readAnswer(data);
      this.heardAt = performance.now();
      this.wasInFlight = this.inFlight;
      for (const { piece, sentAt } of this.flight.splice(0, (answer.acked ?? 0) - this.acked)) {
        piece.isAcked = true;
        this.acked += 1;
        this.roundTripMs = this.heardAt - sentAt;
      }
      onAnswer(answer);
    };
  }

  get isOpen(): boolean {
    return this.socket.readyState === WebSocket.OPEN;
  }

  get isClosed(): boolean {
    return this.socket.readyState > WebSocket.OPEN;
  }

  get inFlight(): number {
    return this.flight.length;
  }

  /** Since when it has had pieces in flight, and no answer. */
  get waitsSince(): number {
    return Math.max(this.heardAt, this.flight[0]?.sentAt ?? Infinity);
  }

  send(piece: Piece): void {
    this.socket.send(piece.message);
    this.sentAt = performance.now();
    this.flight.push({ piece, sentAt: this.sentAt });
  }

  close(): void {
    this.socket.close();
  }
}
