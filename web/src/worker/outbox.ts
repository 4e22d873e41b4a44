// Everything that the Worker tells the page. A page that is blocked takes nothing, so each kind has a cap.
import type { ForumNews } from "../forum_terms";
import { release, transferable } from "../terms";
import type {
  Caption,
  DecoderName,
  FrameNote,
  FromWorker,
  Image,
  Picture,
  Said,
  Sound,
  Stamped,
  ViewerStatus,
} from "../terms";

const maxUntaken = { picture: 4, sound: 25, status: 1 };
const maxDecodedNotes = 64;

function post(message: FromWorker, transfer: Transferable[] = []): void {
  self.postMessage({ ...message, sentAt: performance.now() } satisfies Stamped, { transfer });
}

export class Outbox {
  private readonly untaken = { picture: 0, sound: 0, status: 0 };
  private waiting: Omit<Picture, "decoded"> | undefined;
  private decoded: FrameNote[] = [];

  /** Takes over `image`. A picture that still waits for the page gives way to the newer one. */
  frame(frame: FrameNote, image?: Image): void {
    this.decoded = [...this.decoded.slice(1 - maxDecodedNotes), frame];
    if (!frame.display) {
      release(image);
      return;
    }
    release(this.waiting?.image);
    this.waiting = { frame, image, readyAt: performance.now() };
    this.postPicture();
  }

  sound(sound: Sound): void {
    const buffers = sound.channels.map((channel) => channel.buffer);
    if (this.reserve("sound")) post({ type: "sound", sound }, buffers);
  }

  status(status: ViewerStatus, decoder: DecoderName): void {
    if (this.reserve("status")) post({ type: "status", status, decoder });
  }

  /** None may be dropped, and the relays limit their rate. */
  captions(captions: Caption[]): void {
    post({ type: "captions", captions });
  }

  transcript(lines: Said[]): void {
    post({ type: "transcript", lines });
  }

  forum(news: ForumNews): void {
    post(news);
  }

  unsupported(what: "video" | "sound"): void {
    post({ type: "unsupported", what });
  }

  taken(what: keyof typeof maxUntaken): void {
    this.untaken[what] -= 1;
    this.postPicture();
  }

  private postPicture(): void {
    if (!this.waiting || !this.reserve("picture")) return;
    const picture = { ...this.waiting, decoded: this.decoded };
    this.waiting = undefined;
    this.decoded = [];
    post({ type: "picture", picture }, transferable(picture.image));
  }

  private reserve(what: keyof typeof maxUntaken): boolean {
    if (this.untaken[what] >= maxUntaken[what]) return false;
    this.untaken[what] += 1;
    return true;
  }
}
