// Takes the student out of the live lecture into a recording, and back. The seat is kept meanwhile.
import type { Captions } from "../page/captions";
import { sleep, spread } from "../page/dom";
import { recall, remember } from "../page/memory";
import { isPlaying } from "../page/notice";
import type { PlayerState, Situation } from "../page/notice";
import type { Speaker } from "../page/speaker";
import type { Surface } from "../page/surface";
import type { Transcript } from "../page/transcript";
import type { Invitation } from "../terms";
import type { Recording } from "./catalogue";
import { fetchCues } from "./cues";
import type { Cue } from "./cues";
import { loadLibrary, Reel } from "./reel";
import { nameOf, Shelf } from "./shelf";
import { Timeline } from "./timeline";
import type { Moves } from "./timeline";

interface Page {
  captions: Captions;
  speaker: Speaker;
  surface: Surface;
  transcript: Transcript;
  /** The student has left the live lecture, or has come back to it. */
  onSwitch(): void;
}

const speeds = [1, 1.25, 1.5, 2];
// The copy ends between 2 and 5 s behind the live lecture.
const copyLagS = 3.5;
// Any nearer to the live lecture, and the picture would wait for the next playlist.
const nearestS = 9;
// A video stops a little before the end of what it has.
const cutEdgeS = 0.3;
const cuesLastMs = 3000;
const reopenMs = 2000;
// Safari lets a page change its history only three times a second.
const placeStepS = 2;

export class Replay implements Moves {
  private readonly reel = new Reel();
  private readonly timeline = new Timeline(this);
  private readonly shelf = new Shelf((recording) => {
    this.leave();
    this.play(recording, 0);
  });
  /** The one that the student is in. With no reel, the live picture has been paused at `heldS`. */
  private watched: Recording | undefined;
  private heldS = 0;
  private isPaused = false;
  private speed = 1;
  private cues = { lecture: "", askedAt: -Infinity, untilS: 0, lines: [] as Cue[] };
  private isReopening = false;
  private placeBeforeReload = recall().place;

  constructor(private readonly page: Page) {
    const { video } = this.reel;
    video.ontimeupdate = this.reflect.bind(this);
    video.addEventListener("loadedmetadata", this.applyPause.bind(this));
    // Also by a media key, or at the end.
    video.onpause = video.onplay = () => {
      if (video.readyState > HTMLMediaElement.HAVE_NOTHING) this.isPaused = video.paused;
    };
    page.transcript.onSeek = this.seek.bind(this);
  }

  isOn(): boolean {
    return this.watched !== undefined;
  }

  /** Takes the live lecture's state, and gives the one to show. */
  update(state: PlayerState, invitation: Invitation | undefined, isRecorded?: boolean): PlayerState {
    if (state === "ticketRevoked") this.leave();
    this.shelf.update(state, invitation, isRecorded);
    if (state !== "joining") void this.resume();
    // It may not have found the recording. A reload is then for the live lecture.
    if (isPlaying(state) && !this.watched && recall().place) remember({ place: undefined });
    if (this.reel.hasFailed && this.watched && !this.isReopening) void this.reopen(this.watched);
    this.reflect();
    if (!this.watched) return state;
    if (this.reel.hasFailed && this.reel.isStalled()) return "replayLost";
    if (this.reel.video.ended) return "replayEnded";
    return this.isPaused ? "replayPaused" : "replay";
  }

  withOffer(situation: Situation): Situation {
    const recording = this.watched && !this.hasLive() ? nameOf(this.watched) : "";
    return { ...this.shelf.withOffer(situation), recording };
  }

  prepare(): void {
    if (!this.recording()) return;
    loadLibrary().catch(console.warn);
    this.readCues().catch(() => {
      // Its recorder may be gone, or may have made the copy again.
      if (this.reel.url === undefined) this.shelf.askAgain();
      else this.reel.hasFailed = true;
    });
  }

  seek(toS: number): void {
    const recording = this.recording();
    if (!recording) return;
    const latestS = this.lengthS() - (this.hasLive() ? nearestS : 0);
    if (this.hasLive() && toS > latestS && toS >= this.positionS() - 1) this.leave();
    else this.play(recording, Math.max(Math.min(toS, latestS), 0));
  }

  skip(byS: number): void {
    const toS = this.positionS() + byS;
    const cut = byS < 0 ? this.cutAt(toS) : undefined;
    this.seek(cut ? cut[0] + byS : toS);
  }

  togglePause(): void {
    const recording = this.recording();
    if (!recording) return;
    this.isPaused = !this.isPaused;
    if (!this.watched) {
      this.heldS = this.lengthS();
      this.switchTo(recording);
      this.prepare();
    } else if (this.reel.url === undefined) {
      this.play(recording, Math.max(Math.min(this.heldS, this.lengthS() - nearestS), 0));
    } else {
      this.applyPause();
    }
    this.reflect();
  }

  changeSpeed(): void {
    this.speed = speeds[speeds.indexOf(this.speed) + 1] ?? 1;
    this.reflect();
  }

  leave(): void {
    if (!this.watched) return;
    this.reel.close();
    this.isPaused = false;
    this.speed = 1;
    this.switchTo(undefined);
  }

  private recording(): Recording | undefined {
    const current = this.shelf.current();
    const isHeld = this.reel.url === undefined && this.watched?.lecture === current?.lecture;
    return isHeld ? current : (this.watched ?? current);
  }

  private cutAt(atS: number): [number, number] | undefined {
    return this.watched?.cuts?.find(([fromS, untilS]) => fromS - cutEdgeS <= atS && atS < untilS);
  }

  private hasLive(): boolean {
    return this.recording()?.lecture === this.shelf.current()?.lecture;
  }

  /** Up to the live lecture, if that is on. */
  private lengthS(): number {
    const { seconds = 0, listedAt = 0, ended = true } = this.recording() ?? {};
    const copyS = this.reel.lengthS();
    const liveS = seconds + copyLagS + (performance.now() - listedAt) / 1000;
    if (!this.hasLive()) return copyS ?? (ended ? seconds : liveS);
    if (!this.shelf.isRecording()) return (copyS ?? seconds) + nearestS;
    // A recorder that is short of CPU falls behind.
    return copyS === undefined ? liveS : Math.max(Math.min(liveS, copyS + nearestS), copyS);
  }

  private positionS(): number {
    if (!this.watched) return this.lengthS();
    return this.reel.url === undefined ? this.heldS : this.reel.positionS();
  }

  private play(recording: Recording, atS: number): void {
    if (this.reel.url === undefined) void this.reel.open(recording.url, atS);
    else this.reel.seek(atS);
    this.switchTo(recording);
  }

  private applyPause(): void {
    const { video } = this.reel;
    if (this.isPaused) video.pause();
    else
      video.play().catch((error: unknown) => (this.isPaused ||= (error as Error).name === "NotAllowedError"));
  }

  private switchTo(recording: Recording | undefined): void {
    this.watched = recording;
    this.page.speaker.yieldTo(recording && this.reel.video);
    if (recording && this.reel.url === undefined) this.page.captions.hold();
    else this.page.captions.pin(recording && "");
    if (!recording) remember({ place: undefined });
    this.page.onSwitch();
  }

  private async resume(): Promise<void> {
    const place = this.placeBeforeReload;
    if (!place) return;
    this.placeBeforeReload = undefined;
    const [copy] = await this.shelf.copiesOf(place);
    if (copy && !this.watched) this.play(copy, place.atS);
  }

  /** After its end, a reload is a wish for the next lecture. */
  private keepPlace(lecture: string, atS: number): void {
    const kept = recall().place;
    if (this.reel.video.ended) {
      if (kept) remember({ place: undefined });
    } else if (kept?.lecture !== lecture || Math.abs(kept.atS - atS) > placeStepS) {
      remember({ place: { lecture, atS } });
    }
  }

  /** From the other recorder if it can, at the same place. */
  private async reopen(recording: Recording): Promise<void> {
    this.isReopening = true;
    const copies = await this.shelf.copiesOf(recording);
    const copy =
      copies.find(({ url, seconds }) => url !== recording.url && seconds > this.positionS()) ?? copies[0];
    if (copy && this.watched === recording && this.reel.hasFailed) {
      this.watched = copy;
      this.cues.untilS = 0;
      await this.reel.open(copy.url, this.positionS());
    }
    await sleep(spread(reopenMs));
    this.isReopening = false;
  }

  private async readCues(): Promise<void> {
    const [{ cues }, url, untilS] = [this, this.recording()?.url, this.reel.lengthS() ?? 0];
    if (url === undefined || performance.now() - cues.askedAt < cuesLastMs) return;
    cues.askedAt = performance.now();
    const [lines, slides] = await Promise.all([
      fetchCues(`${url}captions.vtt`),
      fetchCues(`${url}slides.vtt`),
    ]);
    if (cues !== this.cues) return;
    Object.assign(cues, { lines, untilS });
    this.page.transcript.setRecorded(lines, this.hasLive());
    if (!this.hasLive()) this.page.transcript.closeIfEmpty();
    this.timeline.setSlides(slides.map((slide) => ({ ...slide, text: url + slide.text })));
  }

  private reflectCues(positionS: number): void {
    const lecture = this.recording()?.lecture ?? "";
    if (lecture !== this.cues.lecture) {
      this.cues = { lecture, askedAt: -Infinity, untilS: 0, lines: [] };
      this.page.transcript.setRecorded([], this.hasLive());
      if (lecture === "") this.page.transcript.closeIfEmpty();
      this.timeline.setSlides([]);
    }
    const { untilS, lines } = this.cues;
    const isRead = this.page.transcript.isOpen() || this.timeline.showsSlides();
    const isNeeded = isRead || (this.isOn() && positionS + nearestS > untilS);
    if (isNeeded && untilS < (this.reel.lengthS() ?? Infinity)) this.prepare();
    const line = lines.find((each) => each.fromS <= positionS && positionS < each.untilS);
    if (this.watched && this.reel.url !== undefined) this.page.captions.pin(line?.text ?? "");
  }

  private reflect(): void {
    const { video } = this.reel;
    const cut = this.reel.url === undefined || video.ended ? undefined : this.cutAt(this.positionS());
    if (cut && !video.seeking) this.reel.seek(cut[1] + 0.1);
    const [positionS, lengthS, hasLive] = [this.positionS(), this.lengthS(), this.hasLive()];
    if (hasLive && positionS > lengthS - nearestS) this.speed = 1;
    if (!video.hidden) {
      Object.assign(this.page.surface, { width: video.videoWidth, height: video.videoHeight });
      if (video.playbackRate !== this.speed) video.playbackRate = this.speed;
    }
    if (this.watched && !hasLive) this.keepPlace(this.watched.lecture, positionS);
    this.reflectCues(positionS);
    const { isPaused, speed } = this;
    const place = {
      positionS,
      lengthS,
      isLive: !this.watched,
      hasLive: this.shelf.current() !== undefined,
      isPaused,
      speed,
    };
    this.timeline.show(this.recording() && place);
  }
}
