// Joins, runs the Worker, and keeps the page telling the truth.
import { release } from "../terms";
import type { DecoderName, FromWorker, Invitation, Picture, Stamped, ToWorker, ViewerStatus } from "../terms";
import { Controls } from "./controls";
import { sleep } from "./dom";
import { formerSeat, Joiner, recall, remember } from "./join";
import type { JoinAnswer } from "./join";
import { LocalNetwork } from "./local_network";
import { Notice } from "./notice";
import type { PlayerState } from "./notice";
import { Screen } from "./screen";
import { Speaker } from "./speaker";
import { Statistics } from "./statistics";
import { Witness } from "./witness";
import { WorkerClock } from "./worker_clock";

const renderMs = 250;
// While the core finds no seat, its contacts or its ticket may be out of date. Otherwise they age slowly.
const rejoinSeatlessMs = 3000;
const rejoinDeniedMs = 15_000;
const rejoinSeatedMs = 600_000;
const restartMs = 2000;
// Enough to fetch the core over a slow line, and to try the decoder on a busy device.
const firstStartLimitMs = 20_000;

/** Thousands of pages meet the same event at once, and must not answer it at once. */
function spread(ms: number): number {
  return ms * (0.5 + Math.random());
}

/** For a page's own scripts and for tests; docs/player.md lists them. */
function announce(name: "status" | "picture", detail: unknown): void {
  dispatchEvent(new CustomEvent(`holdfast:${name}`, { detail }));
}

export class Player {
  private readonly notice = new Notice();
  private readonly screen = new Screen();
  private readonly statistics = new Statistics();
  private readonly speaker = new Speaker(this.render.bind(this));
  private readonly controls = new Controls(this.speaker);
  private readonly joiner = new Joiner();
  private readonly localNetwork = new LocalNetwork();
  private readonly witness = new Witness(this.screen);
  private worker: Worker | undefined;
  private startLimitMs = firstStartLimitMs;
  private startTimer: number | undefined;
  private invitation: Invitation | undefined;
  /** A state that nothing but a reload ends. */
  private final: PlayerState | undefined;
  private soundUnsupported = false;
  private held = Promise.resolve();

  async run(): Promise<void> {
    if (!("WebAssembly" in self && "Worker" in self && "timeout" in AbortSignal && this.screen.canShow()))
      this.final = "unsupported";
    document.addEventListener("visibilitychange", () => {
      this.tell({ type: "visible", visible: !document.hidden });
      this.render();
    });
    addEventListener("pagehide", this.tell.bind(this, { type: "leave" }));
    setInterval(this.render.bind(this), renderMs);
    this.render();

    let joinedAt = -Infinity;
    while (!this.final) {
      const whenLostMs = this.witness.answer?.outcome === "denied" ? rejoinDeniedMs : rejoinSeatlessMs;
      if (performance.now() - joinedAt > (this.witness.isLost() ? whenLostMs : rejoinSeatedMs)) {
        this.accept(await this.joiner.join());
        joinedAt = performance.now();
      }
      await sleep(spread(renderMs));
    }
  }

  private accept(answer: JoinAnswer): void {
    this.witness.answer = answer;
    if (answer.outcome === "invited") {
      this.invitation = answer.invitation;
      void this.localNetwork.askFor(answer.invitation.contacts);
      if (this.worker) this.tell({ type: "renew", invitation: answer.invitation });
      else this.startWorker();
    }
    this.render();
  }

  private startWorker(): void {
    if (this.worker || this.final || !this.invitation) return;
    this.worker = new Worker("worker.js");
    const clock = new WorkerClock();
    this.worker.onmessage = ({ data }: MessageEvent<Stamped>) => {
      clearTimeout(this.startTimer);
      this.hear(clock.translate(data));
    };
    this.worker.onerror = this.restartWorker.bind(this);
    // A download that stalls raises no error. The limit grows, in case the line is only very slow.
    this.startTimer = setTimeout(() => {
      this.startLimitMs *= 2;
      this.restartWorker();
    }, this.startLimitMs);
    this.tell({
      type: "start",
      invitation: this.invitation,
      visible: !document.hidden,
      formerSeat: formerSeat(),
    });
  }

  private restartWorker(): void {
    clearTimeout(this.startTimer);
    this.worker?.terminate();
    this.worker = this.witness.status = undefined;
    setTimeout(this.startWorker.bind(this), spread(restartMs));
  }

  private tell(order: ToWorker): void {
    this.worker?.postMessage(order);
  }

  private hear(message: FromWorker): void {
    if (message.type === "unsupported") {
      if (message.what === "sound") this.soundUnsupported = true;
      else this.finish("unsupported");
      return;
    }
    this.tell({ type: "taken", what: message.type });
    if (message.type === "picture") this.hold(message.picture);
    else if (message.type === "sound") this.speaker.play(message.sound, this.screen.lagMs);
    else this.onStatus(message.status, message.decoder);
  }

  /** The hold is capped, and so is the core's frame rate, which bounds the pictures that wait here. */
  private hold(picture: Picture): void {
    const heldMs = this.speaker.pictureHoldMs();
    const due = heldMs < 1 ? undefined : sleep(heldMs);
    this.held = this.held
      .then(() => due)
      .then(() => this.onPicture(picture, heldMs))
      .catch(console.error);
  }

  private onPicture(picture: Picture, heldMs: number): void {
    const wasFresh = this.screen.isFresh();
    if (this.screen.paint(picture, heldMs, this.witness.status)) announce("picture", picture);
    release(picture.image);
    if (!wasFresh) this.render();
  }

  private onStatus(status: ViewerStatus, decoder: DecoderName): void {
    this.witness.onStatus(status);
    if (status.seated && JSON.stringify(status.seat) !== JSON.stringify(recall().seat))
      remember({ seat: status.seat });
    if (status.seated && recall().reloadedToUpdate) remember({ reloadedToUpdate: false });
    if (status.state === "ended" || status.state === "notStarted") this.screen.clear();
    if (this.witness.situation().state === "outdated") this.update();
    this.statistics.update(status, {
      picture: this.screen.description,
      decoder,
      pictureLagMs: this.screen.lagMs + this.speaker.pictureHoldMs(),
      painted: this.screen.painted,
      sound: this.describeSound(),
    });
    this.render();
    announce("status", status);
  }

  /** Reloads once. If the page that comes is no better, a second reload would only start a loop. */
  private update(): void {
    if (this.final) return;
    if (recall().reloadedToUpdate) {
      this.finish("outdated");
      return;
    }
    remember({ reloadedToUpdate: true });
    this.finish("updating");
    setTimeout(location.reload.bind(location), spread(restartMs));
  }

  private finish(state: PlayerState): void {
    this.final = state;
    this.tell({ type: "leave" });
    this.render();
  }

  private describeSound(): string {
    if (this.soundUnsupported) return "not supported here";
    if (!this.speaker.hasSound()) return "none";
    return this.speaker.isMuted() || this.speaker.needsGesture() ? "Opus, off" : "Opus";
  }

  private render(): void {
    const situation = this.final ? { state: this.final } : this.witness.situation();
    this.notice.show(situation, this.invitation?.stream ?? "", this.witness.status?.supportCode ?? "");
    this.screen.mark(situation.state === "live" || situation.state === "tooSlow");
    this.controls.update(situation.state === "live", this.screen.hasPicture());
  }
}
