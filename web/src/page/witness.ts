// Decides what state the player is in, and so whose problem a stop is.
import type { ViewerStatus } from "../terms";
import type { JoinAnswer } from "./join";
import type { Situation } from "./notice";

// A relay speaks to a seated viewer many times a second.
const answerMs = 1500;
const flowMs = 1000;
// A tab that comes to the front needs a moment for its first picture.
const unhideMs = 500;
const refusalStates = {
  version: "outdated",
  unknownStream: "unknownStream",
  seats: "full",
  egress: "full",
  cpu: "full",
  unavailable: "unavailable",
} as const;

interface Pictures {
  hasPicture(): boolean;
  isFresh(): boolean;
}

export class Witness {
  status: ViewerStatus | undefined;
  answer: JoinAnswer | undefined;
  /** When some relay should have been heard again. */
  private answerDueAt = -Infinity;
  private verifiedAt = -Infinity;
  private starvedSince = Infinity;
  private shownAt = -Infinity;
  private endedAt = -Infinity;
  private hasEnded = false;

  constructor(private readonly screen: Pictures) {
    document.addEventListener("visibilitychange", () => (this.shownAt = performance.now()));
  }

  onStatus(status: ViewerStatus): void {
    const now = performance.now();
    if (status.receivedBytes > (this.status?.receivedBytes ?? 0))
      this.answerDueAt = now + answerMs + (status.state === "refused" ? status.retryInMs + answerMs : 0);
    if (status.framesVerified > (this.status?.framesVerified ?? 0)) this.verifiedAt = now;
    this.starvedSince = status.starved ? Math.min(this.starvedSince, now) : Infinity;
    this.status = status;
    if (!this.isLost()) this.answer = undefined;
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
    const isBack = ["live", "tooSlow"].includes(situation.state) && this.verifiedAt > this.endedAt;
    if (isBack || situation.state === "outdated") this.hasEnded = false;
    return this.hasEnded ? { state: "ended" } : situation;
  }

  private waiting(): Situation {
    return { state: this.screen.hasPicture() ? "reconnecting" : "joining" };
  }

  private whyLost(): Situation {
    const { answer } = this;
    if (answer?.outcome === "denied")
      return { state: answer.denial, aside: answer.denial === "ticketInvalid" ? answer.reason : "" };
    if (answer?.outcome !== "unreachable") return this.waiting();
    if (!navigator.onLine) return { state: "offline" };
    return { state: answer.wasTurnedAway ? "relaysDown" : "unreachable" };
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
    // A hidden tab paints nothing, so it goes by the frames that arrive.
    if (document.hidden || now - this.shownAt < unhideMs)
      return isFlowing ? { state: "live" } : this.waiting();
    // The core cannot see a decoder or a Worker that has stopped. The page goes by what it has painted.
    return status.state === "live" && !this.screen.isFresh() ? this.waiting() : { state: status.state };
  }
}
