// Decides what state the player is in, and so whose problem a stop is.
import type { ViewerStatus } from "../terms";
import type { JoinAnswer } from "./join";
import { isPlaying } from "./notice";
import type { Situation } from "./notice";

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

interface Pictures {
  hasPicture(): boolean;
  isFresh(): boolean;
  isDecoderSlow(): boolean;
}

export class Witness {
  status: ViewerStatus | undefined;
  answer: JoinAnswer | undefined;
  /** Why the Worker does not start, once that is more than bad luck. */
  startFailure: string | undefined;
  /** For how long the join endpoint has answered while the core, which runs, has had no seat. */
  private seatless: { since: number; ms: number } | undefined;
  private lateSince = Infinity;
  private wasLive = false;
  /** When some relay should have been heard again. */
  private answerDueAt = -Infinity;
  private verifiedAt = -Infinity;
  private starvedSince = Infinity;
  private shownAt = -Infinity;
  private endedAt = -Infinity;
  private hasEnded = false;

  constructor(
    private readonly screen: Pictures,
    private readonly localNetwork: { isDenied: boolean },
  ) {
    document.addEventListener("visibilitychange", () => (this.shownAt = performance.now()));
  }

  onAnswer(answer: JoinAnswer): void {
    const now = performance.now();
    const since = this.seatless?.since ?? now;
    this.seatless = answer.outcome === "invited" && this.status ? { since, ms: now - since } : undefined;
    this.answer = answer;
  }

  onStatus(status: ViewerStatus): void {
    const now = performance.now();
    if (status.receivedBytes > (this.status?.receivedBytes ?? 0))
      this.answerDueAt = now + answerMs + (status.state === "refused" ? status.retryInMs + answerMs : 0);
    if (status.framesVerified > (this.status?.framesVerified ?? 0)) this.verifiedAt = now;
    this.starvedSince = status.starved ? Math.min(this.starvedSince, now) : Infinity;
    const isLate = status.delayMs > lateMs && now - this.verifiedAt < trickleMs && !document.hidden;
    this.lateSince = isLate ? Math.min(this.lateSince, now) : Infinity;
    this.status = status;
    if (!this.isLost()) this.answer = this.seatless = undefined;
  }

  /** No relay speaks to it, or none has given it a seat or a refusal. */
  isLost(): boolean {
    const { status } = this;
    if (!status || performance.now() > this.answerDueAt) return true;
    return !status.seated && ["joining", "reconnecting"].includes(status.state);
  }

  /** Servers are stopped after a lecture, which is no news to a student. Only new pictures undo the end. */
  situation(): Situation {
    const situation = this.isLost() ? this.whyLost() : this.whileHeard();
    if (situation.state === "ended") [this.hasEnded, this.endedAt] = [true, performance.now()];
    const isBack = isPlaying(situation.state) && this.verifiedAt > this.endedAt;
    if (isBack || situation.state === "outdated") this.hasEnded = false;
    this.wasLive = this.screen.hasPicture() && (this.wasLive || situation.state === "live");
    return this.hasEnded ? { state: "ended" } : situation;
  }

  private waiting(): Situation {
    return { state: this.screen.hasPicture() ? "reconnecting" : "joining" };
  }

  private whyLost(): Situation {
    const { answer } = this;
    if (answer?.outcome === "denied")
      return { state: answer.denial, aside: answer.denial === "ticketInvalid" ? answer.reason : "" };
    if (answer?.outcome === "unreachable") {
      if (!navigator.onLine) return { state: "offline" };
      return { state: answer.wasTurnedAway ? "relaysDown" : "unreachable" };
    }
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
    if (["sourceDisconnected", "tooSlow"].includes(status.state)) return { state: status.state };
    if (status.state === "stranded" && !this.screen.isDecoderSlow()) return { state: "stranded" };
    if (status.delayMs > tooLateMs && now - this.lateSince > catchUpMs)
      return { state: this.screen.isDecoderSlow() ? "slowDevice" : "tooSlow" };
    if (status.state === "joining" && this.wasLive) return { state: "reconnecting" };
    // A hidden tab paints nothing, so it goes by the frames that arrive.
    if (document.hidden || now - this.shownAt < unhideMs)
      return isFlowing ? { state: "live" } : this.waiting();
    // The core cannot see a decoder or a Worker that has stopped. The page goes by what it has painted.
    return status.state === "live" && !this.screen.isFresh() ? this.waiting() : { state: status.state };
  }
}
