// Joins, runs the Worker, and keeps the page telling the truth.
import { Replay } from "../replay/replay";
import { viewerStates } from "../terms";
import type { DecoderName, FromWorker, Invitation, Picture, ViewerStatus } from "../terms";
import { useMirrors } from "../worker/download";
import { Captions } from "./captions";
import { Controls } from "./controls";
import { sleep, spread } from "./dom";
import { Forum } from "./forum";
import { ForumPanel } from "./forum_panel";
import { Joiner } from "./join";
import type { JoinAnswer } from "./join";
import { LocalNetwork } from "./local_network";
import { recall, remember } from "./memory";
import { isPlaying, Notice } from "./notice";
import type { PlayerState, Situation } from "./notice";
import { Pause } from "./pause";
import { PictureQueue } from "./picture_queue";
import { Screen } from "./screen";
import { SoundOnly } from "./sound_only";
import { Speaker } from "./speaker";
import { Statistics } from "./statistics";
import { Supervisor } from "./supervisor";
import { Surface } from "./surface";
import { Transcript } from "./transcript";
import { Witness } from "./witness";

const renderMs = 250;
// While the core finds no seat, its contacts or its ticket may be out of date. Otherwise they age slowly.
const rejoinSeatlessMs = 3000;
// A relay has said that the lecture is over, and only the join endpoint knows whether another follows.
const rejoinEndedMs = 500;
const rejoinDeniedMs = 15_000;
// A refusal does not say that the lecture has ended.
const rejoinRefusedMs = 10_000;
const rejoinSeatedMs = 600_000;
const reloadMs = 2000;
const silenceMs = 3000;

/** For a page's own scripts and for tests; docs/embedding.md lists them. */
function announce(name: "status" | "picture", detail: unknown): void {
  dispatchEvent(new CustomEvent(`holdfast:${name}`, { detail }));
}

function hasNoLecture(status: ViewerStatus | undefined): boolean {
  return status?.state === "ended" || status?.state === "notStarted";
}

export class Player {
  private readonly notice = new Notice();
  private readonly surface = new Surface();
  private readonly screen = new Screen(this.surface);
  private readonly pictures = new PictureQueue(this.onPicture.bind(this));
  private readonly statistics = new Statistics();
  private readonly speaker = new Speaker(this.render.bind(this));
  private readonly controls = new Controls(this.speaker, this.surface);
  private readonly soundOnly = new SoundOnly(this.onSoundOnly.bind(this));
  private readonly captions = new Captions();
  private readonly transcript = new Transcript(this.askForTranscript.bind(this));
  private readonly replay = new Replay({
    captions: this.captions,
    speaker: this.speaker,
    surface: this.surface,
    transcript: this.transcript,
    onSwitch: this.onSightChange.bind(this),
  });
  private readonly forum = new Forum((post) => this.worker.tell({ type: "post", post }));
  private readonly forumPanel = new ForumPanel(this.forum);
  private readonly pause = new Pause();
  private readonly joiner = new Joiner();
  private readonly localNetwork = new LocalNetwork();
  private readonly witness = new Witness(this.screen, this.localNetwork);
  private readonly worker = new Supervisor({
    started: this.greet.bind(this),
    heard: this.hear.bind(this),
    outdated: this.update.bind(this),
    failed: (reason) => {
      this.witness.status = undefined;
      this.witness.startFailure = reason;
    },
  });
  private invitation: Invitation | undefined;
  /** A state that nothing but a reload ends. */
  private final: PlayerState | undefined;
  private hasNextLecture = false;
  private mayHaveNextLecture = false;
  private soundAt = 0;
  private soundUnsupported = false;

  async run(): Promise<void> {
    if (!("WebAssembly" in self && "Worker" in self && "timeout" in AbortSignal)) this.final = "unsupported";
    // A frame with no origin may start no Worker.
    if (self.origin === "null") this.final = "sandboxed";
    document.addEventListener("visibilitychange", this.onSightChange.bind(this));
    addEventListener("pagehide", () => this.worker.tell({ type: "leave" }));
    this.witness.listen(this.soundOnly.isOn);
    setInterval(this.render.bind(this), renderMs);
    this.render();

    let joinedAt = -Infinity;
    while (!this.final) {
      if (performance.now() - joinedAt > this.rejoinMs()) {
        this.accept(await this.joiner.join());
        joinedAt = performance.now();
      }
      await sleep(spread(renderMs));
    }
    while (this.mayHaveNextLecture) {
      await sleep(spread(rejoinDeniedMs));
      this.accept(await this.joiner.askForNext());
    }
  }

  /** Behind a recording the live lecture goes on as in a hidden tab, so the way back needs no key frame. */
  private onSightChange(): void {
    this.witness.cover(this.replay.isOn());
    this.worker.tell({ type: "visible", visible: this.witness.isInSight() });
    this.render();
  }

  private onSoundOnly(): void {
    const { isOn } = this.soundOnly;
    this.witness.listen(isOn);
    this.worker.tell({ type: "soundOnly", soundOnly: isOn });
    if (isOn) this.screen.clear();
    this.render();
  }

  private rejoinMs(): number {
    if (this.witness.isSeated()) return rejoinSeatedMs;
    if (this.witness.status?.state === "ended") return rejoinEndedMs;
    if (!this.witness.isLost()) return rejoinRefusedMs;
    return this.witness.answer?.outcome === "denied" ? rejoinDeniedMs : rejoinSeatlessMs;
  }

  private accept(answer: JoinAnswer): void {
    if (answer.outcome === "ended") {
      this.hasNextLecture = answer.hasNext;
      this.mayHaveNextLecture = answer.mayHaveNext === true;
      this.finish("ended");
      return;
    }
    const awaited = this.invitation?.lecture;
    if (answer.outcome === "invited" && awaited !== undefined && answer.invitation.lecture !== awaited) {
      // The lecture that it has waited for has got another id, and all that it knows is of the old one.
      this.finish("joining");
      location.reload();
      return;
    }
    this.witness.onAnswer(answer);
    if (answer.outcome === "invited") {
      this.invitation = answer.invitation;
      useMirrors(answer.invitation.contacts);
      void this.localNetwork.askFor(answer.invitation.contacts);
      this.worker.tell({ type: "renew", invitation: answer.invitation });
      if (!this.final) this.worker.keepRunning();
    }
    this.render();
  }

  private greet(): void {
    const { invitation } = this;
    if (invitation && !this.final)
      this.worker.tell({
        type: "start",
        invitation,
        visible: this.witness.isInSight(),
        formerSeat: recall().seat,
      });
    this.forum.begin(invitation?.lecture);
    this.askForTranscript();
    this.worker.tell({ type: "soundOnly", soundOnly: this.soundOnly.isOn });
  }

  private askForTranscript(): void {
    this.worker.tell({ type: "wantTranscript", isWanted: this.transcript.isOpen() });
  }

  private hear(message: FromWorker): void {
    this.witness.startFailure = undefined;
    if (message.type === "unsupported") {
      if (message.what === "sound") this.soundUnsupported = true;
      else this.finish("unsupported");
      return;
    }
    if (message.type === "captions") {
      this.captions.add(message.captions, this.screen.lagMs + this.speaker.pictureHoldMs());
      return;
    }
    if (message.type === "transcript") {
      this.transcript.add(message.lines);
      return;
    }
    if (message.type === "receipt" || message.type === "sheet") {
      this.forum.hear(message);
      return;
    }
    this.worker.tell({ type: "taken", what: message.type });
    if (message.type === "sound") this.soundAt = performance.now();
    if (message.type === "picture") this.pictures.add(message.picture, this.speaker.pictureHoldMs());
    else if (message.type === "sound") this.speaker.play(message.sound, this.screen.lagMs);
    else this.onStatus(message.status, message.decoder);
  }

  private onPicture(picture: Picture, dueAt: number): void {
    // It may have been held, or in the decoder, when the lecture ended.
    if (this.final === "ended" || hasNoLecture(this.witness.status) || this.replay.isOn()) return;
    if (this.soundOnly.isOn) return;
    const wasFresh = this.screen.isFresh();
    if (this.screen.paint(picture, dueAt, this.witness.status)) announce("picture", picture);
    if (!wasFresh) this.render();
  }

  private onStatus(status: ViewerStatus, decoder: DecoderName): void {
    this.witness.onStatus(status);
    this.pause.onStatus(status);
    if (status.framesVerified > 0 && recall().since !== undefined) remember({ since: undefined });
    if (status.isRecorded !== undefined) this.forum.offer();
    if (status.seated) this.captions.onSeated();
    if (status.seated && JSON.stringify(status.seat) !== JSON.stringify(recall().seat))
      remember({ seat: status.seat });
    if (status.seated && recall().reloadedToUpdate) remember({ reloadedToUpdate: false });
    if (hasNoLecture(status)) this.screen.clear();
    const { state } = this.witness.situation();
    if (state === "outdated") this.update();
    this.soundOnly.update(status, this.speaker.hasSound());
    this.statistics.update(status, {
      picture: this.screen.description,
      decoder,
      pictureLagMs: this.screen.lagMs + this.speaker.pictureHoldMs(),
      painted: this.screen.painted,
      sound: this.describeSound(),
      anHour: this.soundOnly.cost(),
    });
    this.render();
    // The core goes by the pictures that it displays, and a hidden tab has none.
    announce("status", { ...status, state: viewerStates.find((each) => each === state) ?? status.state });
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
    setTimeout(location.reload.bind(location), spread(reloadMs));
  }

  private finish(state: PlayerState): void {
    this.final = state;
    this.worker.tell({ type: "leave" });
    this.render();
  }

  private describeSound(): string {
    if (this.soundUnsupported) return "not supported here";
    if (!this.speaker.hasSound()) return "none";
    return this.speaker.isMuted() || this.speaker.needsGesture() ? "Opus, off" : "Opus";
  }

  private describeLive(): Situation {
    const phase = this.pause.phase();
    if (phase === "paused") return { state: "paused" };
    const hasResumed = phase === "resumed";
    if (!this.soundOnly.isOn)
      return { state: "live", hasResumed, shiftMs: this.witness.status?.shiftMs ?? 0 };
    if (performance.now() - this.soundAt > silenceMs)
      return { state: "listening", variant: "silent", hasResumed };
    if (this.speaker.isMuted() || this.speaker.needsGesture())
      return { state: "listening", variant: "muted", hasResumed };
    return { state: "listening", hasResumed, aside: this.soundOnly.costs() };
  }

  private render(): void {
    const live = this.final ? { state: this.final, hasNext: this.hasNextLecture } : this.witness.situation();
    const state = this.replay.update(live.state, this.invitation, this.witness.status?.isRecorded);
    const situation = this.replay.withOffer(
      state === "live" ? this.describeLive() : state === live.state ? live : { state },
    );
    const name = this.invitation?.title ?? this.invitation?.stream ?? "";
    this.notice.show(situation, name, this.witness.status?.supportCode ?? "");
    const isOver = ["ended", "ticketRevoked"].includes(live.state);
    if (isOver) this.screen.clear();
    this.forumPanel.setOver(isOver);
    this.screen.mark(situation.state);
    this.controls.update(
      isPlaying(state) || state === "replay",
      this.screen.hasPicture() || this.replay.isOn(),
    );
  }
}
