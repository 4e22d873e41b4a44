// Decides what state the player is in, and so whose problem a stop is.
import type { ViewerStatus } from "../terms";
import type { JoinAnswer } from "./join";
import type { PlayerState, Situation } from "./notice";

// A relay speaks to a seated viewer many times a second.
const answerMs = 1500;
const flowMs = 1000;
// A tab that comes to the front needs a moment for its first picture.
const unhideMs = 500;
// A viewer that joins, or comes back from an outage, is this late only for a moment.
const lateMs = 1000;
const catchUpMs = 3000;
// The core calls a picture live up to this.
const tooLateMs = 2000;
// On a thin link one frame can take this long.
const trickleMs = 8000;
// The core has tried both transports, and several relays, well within this.
const dialMs = 6000;
const refusalStates = {
  version: "outdated",
  unknownStream: "unknownStream",
  seats: "full",
  egress: "full",
  cpu: "full",
  unavailable: "unavailable",
  noKey: "noKey",
} as const;
const unreachableStates = {
  silence: "unreachable",
  turnedAway: "turnedAway",
  strangePage: "signIn",
} as const;
// In these the page would not hear of the next lecture, and the student can do something about it.
const statesThatOutrankTheEnd: PlayerState[] = ["offline", "signIn", "outdated", "unknownStream"];

type Answer = Exclude<JoinAnswer, { outcome: "ended" }>;

interface Pictures {
  hasPicture(): boolean;
  isFresh(): boolean;
  isDecoderSlow(): boolean;
}

export class Witness {
  status: ViewerStatus | undefined;
  answer: Answer | undefined;
  /** Why the Worker does not start, once that is more than bad luck. */
  startFailure: string | undefined;
  /** For how long the join endpoint has answered while the core, which runs, has had no seat. */
  private seatless: { since: number; ms: number } | undefined;
  private lateSince = Infinity;
  private wasLive = false;
  private isCovered = false;
  private isListening = false;
  /** When some relay should have been heard again. */
  private answerDueAt = -Infinity;
  private verifiedAt = -Infinity;
  private starvedSince = Infinity;
  private shownAt = -Infinity;
  private endedAt = -Infinity;
  /** The latest word of a relay: in the stream if the page has a seat, or else from the join endpoint. */
  private hasEnded = false;

  constructor(
    private readonly screen: Pictures,
    private readonly localNetwork: { isDenied: boolean },
  ) {
    document.addEventListener("visibilitychange", () => (this.shownAt = performance.now()));
  }

  /** While a recording is shown in the live picture's place. */
  cover(isCovered: boolean): void {
    if (this.isCovered !== isCovered) this.shownAt = performance.now();
    this.isCovered = isCovered;
  }

  /** While the student has chosen sound only. */
  listen(isListening: boolean): void {
    this.isListening = isListening;
  }

  isInSight(): boolean {
    return !document.hidden && !this.isCovered;
  }

  onAnswer(answer: Answer): void {
    const now = performance.now();
    const since = this.seatless?.since ?? now;
    this.seatless = answer.outcome === "invited" && this.status ? { since, ms: now - since } : undefined;
    this.answer = answer;
    if (answer.outcome === "denied") this.hasEnded = false;
    if (answer.outcome === "invited" && !this.isSeated()) this.noteEnd(answer.hasEnded);
  }

  onStatus(status: ViewerStatus): void {
    const now = performance.now();
    if (status.receivedBytes > (this.status?.receivedBytes ?? 0))
      this.answerDueAt = now + answerMs + (status.state === "refused" ? status.retryInMs + answerMs : 0);
    if (status.framesVerified > (this.status?.framesVerified ?? 0)) this.verifiedAt = now;
    this.starvedSince = status.starved ? Math.min(this.starvedSince, now) : Infinity;
    const isLate =
      status.delayMs > lateMs + status.shiftMs && now - this.verifiedAt < trickleMs && this.isInSight();
    this.lateSince = isLate ? Math.min(this.lateSince, now) : Infinity;
    this.status = status;
    if (!this.isLost()) this.answer = this.seatless = undefined;
    if (this.isSeated()) this.noteEnd(status.state === "ended");
  }

  /** No relay speaks to it, or none has given it a seat or a refusal. */
  isLost(): boolean {
    const { status } = this;
    if (!status || performance.now() > this.answerDueAt) return true;
    return !status.seated && ["joining", "reconnecting"].includes(status.state);
  }

  isSeated(): boolean {
    return this.status?.seated === true && !this.isLost();
  }

  /** Servers are stopped after a lecture, which is no news to a student. */
  situation(): Situation {
    const situation = this.isLost() ? this.whyLost() : this.whileHeard();
    this.wasLive = this.screen.hasPicture() && (this.wasLive || situation.state === "live");
    return this.hasEnded && !statesThatOutrankTheEnd.includes(situation.state)
      ? { state: "ended" }
      : situation;
  }

  private noteEnd(hasEnded: boolean): void {
    this.hasEnded = hasEnded;
    if (hasEnded) this.endedAt = performance.now();
  }

  private waiting(): Situation {
    return { state: this.screen.hasPicture() ? "reconnecting" : "joining" };
  }

  private whyLost(): Situation {
    const { answer } = this;
    if (answer?.outcome === "denied" && answer.denial === "ticketEarly") {
      const when = new Date(answer.startsMs ?? 0).toLocaleString(undefined, {
        dateStyle: "full",
        timeStyle: "short",
      });
      const aside = answer.startsMs === undefined ? "" : `Your link is for ${when}.`;
      return { state: answer.denial, variant: answer.isIdle ? "noLecture" : undefined, aside };
    }
    if (answer?.outcome === "denied")
      return { state: answer.denial, aside: answer.denial === "ticketInvalid" ? answer.reason : "" };
    if (answer?.outcome === "unreachable")
      return { state: navigator.onLine ? unreachableStates[answer.sign] : "offline" };
    if (this.startFailure !== undefined) return { state: "cannotStart", aside: this.startFailure };
    const hasWaited = (this.seatless?.ms ?? 0) > dialMs;
    if (hasWaited && performance.now() > this.answerDueAt + dialMs) {
      const aside = "If you are on campus, allow local network access in this site's settings.";
      return { state: "blocked", aside: this.localNetwork.isDenied ? aside : "" };
    }
    if (answer?.hasStarted === false && !this.screen.hasPicture()) return { state: "notStarted" };
    return hasWaited ? { state: "unavailable" } : this.waiting();
  }

  private whileHeard(): Situation {
    const { status } = this;
    const now = performance.now();
    if (!status) return this.waiting();
    if (status.state === "refused") {
      const seconds = Math.max(1, Math.ceil(status.retryInMs / 1000));
      return { state: refusalStates[status.refusal], aside: `Trying again in ${seconds} s` };
    }
    if (["ended", "notStarted", "outdated"].includes(status.state)) return { state: status.state };
    const isFlowing = now - this.verifiedAt < flowMs;
    if (!isFlowing && now - this.starvedSince > flowMs / 2) return { state: "encoderLost" };
    // The core takes the wait for the next lecture for a pause in the one that it has shown.
    if (status.state === "sourceDisconnected" && this.endedAt > -Infinity && this.verifiedAt <= this.endedAt)
      return { state: "notStarted" };
    if (["sourceDisconnected", "tooSlow"].includes(status.state)) return { state: status.state };
    if (status.state === "stranded" && !this.screen.isDecoderSlow()) return { state: "stranded" };
    if (this.isListening) return { state: status.state };
    if (status.delayMs > tooLateMs + status.shiftMs && now - this.lateSince > catchUpMs)
      return { state: this.screen.isDecoderSlow() ? "slowDevice" : "tooSlow" };
    if (status.state === "joining" && this.wasLive) return { state: "reconnecting" };
    // A hidden tab paints nothing, so it goes by the frames that arrive.
    if (!this.isInSight() || now - this.shownAt < unhideMs)
      return isFlowing ? { state: "live" } : this.waiting();
    // The core cannot see a decoder or a Worker that has stopped. The page goes by what it has painted.
    return status.state === "live" && !this.screen.isFresh() ? this.waiting() : { state: status.state };
  }
}
