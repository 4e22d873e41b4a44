// Drives the viewer core from the browser's connections, decoders and timers. It decides nothing itself.
import type { ForumNews } from "../forum_terms";
import type { Caption, Carrier, FrameNote, Said, ToWorker, ViewerState } from "../terms";
import { Audio } from "./audio";
import { Connections } from "./connections";
import { Core } from "./core";
import type { Host } from "./core";
import { Outbox } from "./outbox";
import { Video } from "./video";

const tickMs = 250;

export class Driver implements Host {
  private core: Core | undefined;
  private readonly outbox = new Outbox();
  private readonly connections: Connections;
  private readonly video: Video;
  private readonly audio: Audio;
  private pollIsQueued = false;
  private timer: number | undefined;
  private toldState: ViewerState | undefined;

  constructor() {
    this.connections = new Connections({
      opened: (connection) => this.input((core) => core.onOpened(connection)),
      message: (connection, message) => this.input((core) => core.onMessage(connection, message)),
      closed: (connection) => this.input((core) => core.onClosed(connection)),
    });
    this.video = new Video({
      decoded: this.outbox.frame.bind(this.outbox),
      ready: this.queuePoll.bind(this),
      lost: () => this.input((core) => core.onDecoderLost()),
      unsupported: this.outbox.unsupported.bind(this.outbox, "video"),
    });
    this.audio = new Audio({
      decoded: this.outbox.sound.bind(this.outbox),
      unsupported: this.outbox.unsupported.bind(this.outbox, "sound"),
    });
  }

  /** A browser that cannot decode gets no core, and so takes no seat. */
  async load(): Promise<void> {
    const [core, canDecode] = await Promise.all([Core.load(this), this.video.choose()]);
    if (canDecode) this.core = core;
  }

  obey(order: ToWorker): void {
    if (order.type === "taken") {
      this.outbox.taken(order.what);
      return;
    }
    this.input((core) => {
      switch (order.type) {
        case "start":
          this.connections.useInvitation(order.invitation);
          core.start(order.invitation, order.formerSeat);
          core.setVisible(order.visible);
          setInterval(this.tick.bind(this), tickMs);
          break;
        case "renew":
          this.connections.useInvitation(order.invitation);
          core.addContacts(order.invitation.contacts);
          break;
        case "visible":
          core.setVisible(order.visible);
          break;
        case "soundOnly":
          core.setSoundOnly(order.soundOnly);
          break;
        case "wantTranscript":
          core.wantTranscript(order.isWanted);
          break;
        case "post":
          core.post(order.post);
          break;
        case "leave":
          core.leave();
          this.core = undefined;
          break;
      }
    });
  }

  connect(connection: number, contact: string, carrier: Carrier): void {
    this.connections.connect(connection, contact, carrier);
  }

  send(connection: number, message: Uint8Array): void {
    this.connections.send(connection, message);
  }

  close(connection: number): void {
    this.connections.close(connection);
  }

  decoderReady(): boolean {
    return this.video.isReady();
  }

  decode(frame: FrameNote, payload: Uint8Array): void {
    this.video.decode(frame, payload);
    // The first picture after any other state should not wait for a tick to look live.
    if (frame.display && this.toldState !== "live") queueMicrotask(this.tellStatus.bind(this));
  }

  play(opus: Uint8Array, playAt: number): void {
    this.audio.decode(opus, playAt);
  }

  caption(captions: Caption[]): void {
    this.outbox.captions(captions);
  }

  transcribe(lines: Said[]): void {
    this.outbox.transcript(lines);
  }

  forum(news: ForumNews): void {
    this.outbox.forum(news);
  }

  private input(give: (core: Core) => void): void {
    this.use(give);
    this.queuePoll();
  }

  /** A core that has trapped is never entered again. The page hears the error, and starts a new Worker. */
  private use(call: (core: Core) => void): void {
    if (!this.core) return;
    try {
      call(this.core);
    } catch (error) {
      this.core = undefined;
      reportError(error);
    }
  }

  /** After the inputs that already wait. WebKit would send a MessageChannel's message through another process. */
  private queuePoll(): void {
    if (!this.pollIsQueued) this.pollIn(0);
    this.pollIsQueued = true;
  }

  private pollIn(ms: number): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(this.poll.bind(this), ms);
  }

  private poll(): void {
    this.pollIsQueued = false;
    this.use((core) => {
      const waitMs = Math.min(core.poll() - performance.now(), tickMs);
      if (!this.pollIsQueued) this.pollIn(Math.ceil(waitMs));
    });
  }

  private tick(): void {
    this.video.tick();
    this.tellStatus();
  }

  private tellStatus(): void {
    this.use((core) => {
      const status = core.status();
      this.toldState = status.state;
      this.outbox.status(status, this.video.decoderName);
    });
  }
}
