// Sends through two ingest hosts at once, and turns to another when one is lost.
import type { Refusal } from "../terms";
import type { Piece } from "./link";
import { type Answer, cut } from "./messages";
import { Path, receiptLastsMs } from "./path";

const pathCount = 2;
const redialMs = 500;
// An encoder that lacks a picture this long after a host had all of it will never get it.
const lostAfterMs = 1000;
const mostKept = 90;
// After so long a stop the computer may be in another room, with other work on its screen.
// It is under the 15 s for which hosts keep the place of a page that has fallen silent.
const shortestSleepMs = 12_000;

interface PicturePiece extends Piece {
  sentBy: Path[];
}

interface Picture {
  number: number;
  isKey: boolean;
  pieces: PicturePiece[];
  madeAt: number;
  deliveredAt?: number;
}

/** On a thin uplink the paths share a picture out between them, and only then send it a second time. */
function nextPiece({ pieces }: Picture, path: Path): PicturePiece | undefined {
  const isNew = ({ sentBy }: PicturePiece): boolean => !sentBy.includes(path);
  return (
    pieces.find(({ sentBy }) => sentBy.length === 0) ??
    pieces.find((piece) => !piece.isAcked && isNew(piece)) ??
    pieces.find(isNew)
  );
}

export class Uplink {
  refusal: Refusal | undefined;
  private urls: string[] = [];
  private paths: Path[] = [];
  private readonly lostAt = new Map<string, number>();
  private readonly encoders = new Map<number, { picture: number; heardAt: number }>();
  /** Until every encoder has them. */
  private kept: Picture[] = [];
  private pictures = 0;
  private packets = 0;
  /** By the wall's clock, since performance.now() may stand still in sleep. */
  private awakeAt = Date.now();

  constructor(private readonly onRoom: () => void) {}

  get hosts(): string[] {
    return this.paths.filter((path) => path.isOpen).map((path) => new URL(path.url).host);
  }

  /** It then sends nothing more. */
  get hasSlept(): boolean {
    return Date.now() - this.awakeAt > shortestSleepMs;
  }

  get isLive(): boolean {
    return this.held.some((picture) => picture > 0);
  }

  /** For how long the oldest picture has been on its way. */
  get lagMs(): number {
    const oldest = this.kept.find(({ deliveredAt }) => deliveredAt === undefined);
    return oldest ? performance.now() - oldest.madeAt : 0;
  }

  /** No picture waits here for the link, so a slow one gets fewer pictures and never older ones. */
  get wantsPicture(): boolean {
    return (
      this.held.length > 0 && this.kept.length < mostKept && this.kept.every((each) => this.isSent(each))
    );
  }

  get wantsKey(): boolean {
    const leadsOn = (held: number, { number, isKey }: Picture): boolean =>
      isKey ? number > held : held > 0 && number === held + 1;
    return this.held.some(
      (held) => held < Math.max(this.pictures, 1) && !this.kept.some((each) => leadsOn(held, each)),
    );
  }

  setHosts(urls: string[]): void {
    this.urls = urls;
  }

  sendSound(chunk: EncodedAudioChunk, isPaused: boolean): void {
    const [message] = cut(chunk, ++this.packets, Math.max(0, Math.round(chunk.timestamp / 1000)), isPaused);
    if (message && !this.hasSlept) for (const path of this.paths) path.sendSound(message);
  }

  sendPicture(chunk: EncodedVideoChunk, stampMs: number): void {
    const number = ++this.pictures;
    const pieces = cut(chunk, number, stampMs).map((message) => ({ message, isAcked: false, sentBy: [] }));
    this.kept.push({ number, isKey: chunk.type === "key", pieces, madeAt: performance.now() });
    this.pump();
  }

  /** To be called many times a second. */
  tend(): void {
    if (this.hasSlept) return;
    this.awakeAt = Date.now();
    const now = performance.now();
    for (const picture of this.kept) {
      if (this.isSent(picture) && picture.pieces.every(({ isAcked }) => isAcked)) picture.deliveredAt ??= now;
    }
    this.kept = this.kept.filter(({ deliveredAt = now }) => now - deliveredAt < lostAfterMs);
    for (const path of this.paths.filter(({ isLost }) => isLost || this.refusal)) {
      path.close();
      this.lostAt.set(path.url, now);
      this.paths = this.paths.filter((other) => other !== path);
    }
    const lostAt = (url: string): number => this.lostAt.get(url) ?? -redialMs;
    const [url] = this.urls
      .filter((each) => now - lostAt(each) > redialMs && !this.paths.some((path) => path.url === each))
      .sort((one, other) => lostAt(one) - lostAt(other));
    if (url && this.paths.length < pathCount && !this.refusal)
      this.paths.push(new Path(url, this.hear.bind(this)));
  }

  /** The newest picture of each encoder that is heard. */
  private get held(): number[] {
    const since = performance.now() - receiptLastsMs;
    return [...this.encoders.values()].filter(({ heardAt }) => heardAt > since).map(({ picture }) => picture);
  }

  private isSent({ pieces }: Picture): boolean {
    return this.paths.some((path) => pieces.every(({ sentBy }) => sentBy.includes(path)));
  }

  private hear({ receipt, refusal }: Answer): void {
    // A host that is busy hangs up, and another is tried.
    if (refusal && refusal !== "busy") this.refusal = refusal;
    if (receipt) {
      const picture = Math.max(receipt.picture, this.encoders.get(receipt.encoder)?.picture ?? 0);
      this.encoders.set(receipt.encoder, { picture, heardAt: performance.now() });
      const common = Math.min(...this.held);
      this.kept = this.kept.filter(({ number }) => number > common);
    }
    this.pump();
    this.onRoom();
  }

  private pump(): void {
    if (this.hasSlept) return;
    for (const path of this.paths) {
      for (const picture of this.kept) {
        for (let piece; path.hasRoom && (piece = nextPiece(picture, path));) {
          piece.sentBy.push(path);
          path.pictures.send(piece);
        }
      }
    }
  }
}
