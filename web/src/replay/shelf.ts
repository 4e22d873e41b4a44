// Knows the recordings that the link opens, and offers them while no lecture is on, or when asked.
import { element, spread } from "../page/dom";
import { isPlaying } from "../page/notice";
import type { PlayerState, Situation } from "../page/notice";
import type { Invitation } from "../terms";
import { findRecorders, findRecordings } from "./catalogue";
import type { Catalogue, Recording } from "./catalogue";

const retryMs = 3000;
const slowestRetryMs = 60_000;
// For a page that no relay tells. A relay keeps an idle connection for 10 s, so this needs no new one.
const signLastsMs = 6000;
const statesBetweenLectures: PlayerState[] = ["ended", "notStarted", "ticketEarly", "ticketExpired"];
const noRecordings: Catalogue = {
  isRecording: false,
  mayChange: false,
  recorders: [],
  isPartial: false,
  copies: [],
};
const calendar = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

export function nameOf({ title, started }: Recording): string {
  return [calendar.format(1000 * started), title].filter(Boolean).join(" · ");
}

export class Shelf {
  private readonly list = element("recordings", HTMLElement);
  private readonly sign = element("recorded", HTMLElement);
  private readonly earlier = element("earlier", HTMLButtonElement);
  /** While the student chooses among earlier lectures, what is to be said of them. */
  private choice: { note: string } | undefined;
  private catalogue: Catalogue = noRecordings;
  private invitation: Invitation | undefined;
  private phase: "during" | "between" | undefined;
  private askAt = Infinity;
  private waitMs = retryMs;
  private checkSignAt = 0;
  private toldSign: boolean | undefined;

  constructor(private readonly onChosen: (recording: Recording) => void) {
    this.earlier.onclick = () => {
      if (this.list.contains(document.activeElement)) this.earlier.focus();
      if (this.choice) this.choice = undefined;
      else void this.offerEarlier();
    };
  }

  /** Of the lecture that is on. */
  current(): Recording | undefined {
    const { copies } = this.catalogue;
    return this.phase === "during"
      ? copies.find(({ lecture }) => lecture === this.invitation?.lecture)
      : undefined;
  }

  /** `isRecorded` is what the stream says, if anything. */
  update(state: PlayerState, invitation: Invitation | undefined, isRecorded?: boolean): void {
    this.invitation = invitation;
    const isOn = isPlaying(state) || state === "sourceDisconnected" || state === "full";
    const phase = isOn ? "during" : statesBetweenLectures.includes(state) ? "between" : this.phase;
    if (state === "ticketRevoked") this.catalogue = noRecordings;
    if (phase !== this.phase) Object.assign(this, { phase, askAt: 0, waitMs: retryMs });
    if (phase === "during" && isRecorded !== undefined) this.takeSign(isRecorded);
    if (performance.now() >= this.askAt) void this.ask();
    else if (phase === "during" && this.catalogue.mayChange && performance.now() >= this.checkSignAt)
      void this.checkSign();
    this.sign.hidden = !this.catalogue.isRecording || phase !== "during";
  }

  /** Shows the list if that goes with the notice, and gives the notice that goes with it. */
  withOffer(situation: Situation): Situation {
    const { state, hasNext } = situation;
    const isLive = state === "live" || state === "listening" || state === "paused";
    this.earlier.hidden =
      this.phase !== "during" || state.startsWith("replay") || this.catalogue.recorders.length === 0;
    if (this.earlier.hidden) this.choice = undefined;
    this.earlier.setAttribute("aria-pressed", String(this.choice !== undefined));
    const isBetween =
      statesBetweenLectures.includes(state) || (state === "replayEnded" && this.phase === "between");
    this.list.hidden = !(this.choice ?? isBetween) || !this.list.hasChildNodes();
    if (this.choice && isLive) return { state, variant: "choosing", ...this.choice };
    const note = isBetween && this.catalogue.isPartial ? this.describeLack() : "";
    const hasMore = state === "ended" && (hasNext === true || !this.list.hidden || note !== "");
    return { ...situation, note, ...(hasMore && { variant: "endedWithMore" }) };
  }

  isRecording(): boolean {
    return this.catalogue.isRecording;
  }

  /** The copy that it knows may be gone. */
  askAgain(): void {
    this.askAt = Math.min(this.askAt, performance.now() + spread(this.waitMs));
  }

  /** As they are now. */
  async copiesOf({ lecture }: Pick<Recording, "lecture">): Promise<Recording[]> {
    const catalogue = await findRecordings(this.invitation?.contacts ?? [], lecture);
    return catalogue?.copies.filter((each) => each.lecture === lecture) ?? [];
  }

  private describeLack(): string {
    return `${this.list.hasChildNodes() ? "Some recordings" : "Recordings"} cannot be reached just now.`;
  }

  /** A whole class hears of a change at once, so each page waits a while before it asks for the copies. */
  private takeSign(isRecording: boolean): void {
    this.checkSignAt = performance.now() + spread(signLastsMs);
    if (this.toldSign !== undefined && this.toldSign !== isRecording) {
      this.waitMs = retryMs;
      this.askAgain();
    }
    this.toldSign = isRecording;
    if (this.catalogue.isRecording !== isRecording) this.catalogue = { ...this.catalogue, isRecording };
  }

  private async checkSign(): Promise<void> {
    this.checkSignAt = performance.now() + spread(signLastsMs);
    const found = await findRecorders(this.invitation?.contacts ?? [], this.invitation?.lecture);
    if (!found || found.isRecording === this.catalogue.isRecording) return;
    // The sign does not wait for the recorders.
    Object.assign(this, { catalogue: { ...this.catalogue, ...found }, askAt: 0, waitMs: retryMs });
  }

  private async ask(): Promise<void> {
    const { phase, invitation } = this;
    this.askAt = Infinity;
    this.checkSignAt = performance.now() + spread(signLastsMs);
    const found = await findRecordings(
      invitation?.contacts ?? [],
      phase === "during" ? invitation?.lecture : undefined,
    );
    if (phase !== this.phase) return;
    this.catalogue = found ?? this.catalogue;
    const isAwaited =
      !found || found.isPartial || ((found.isRecording || this.toldSign === true) && phase === "during");
    if (isAwaited && !this.current()) this.askAt = performance.now() + spread(this.waitMs);
    this.waitMs = Math.min(1.3 * this.waitMs, slowestRetryMs);
    if (!this.choice) this.offer(this.catalogue.copies);
  }

  private async offerEarlier(): Promise<void> {
    const choice = (this.choice = { note: "Looking for recordings…" });
    this.offer([]);
    const found = await findRecordings(this.invitation?.contacts ?? []);
    if (this.choice !== choice) return;
    this.offer(found?.copies.filter(({ lecture }) => lecture !== this.invitation?.lecture) ?? []);
    const none = this.list.hasChildNodes() ? "" : "Your link opens no other recording.";
    choice.note = !found || found.isPartial ? this.describeLack() : none;
  }

  private offer(copies: Recording[]): void {
    const best = copies.filter((copy) => copies.find(({ lecture }) => lecture === copy.lecture) === copy);
    best.forEach((recording, index) => {
      // A button that stays keeps the focus.
      const button = this.list.children[index] ?? this.list.appendChild(document.createElement("button"));
      Object.assign(button, {
        className: "pill",
        textContent: `Watch the recording: ${nameOf(recording)}`,
        onclick: () => this.onChosen(recording),
      });
    });
    while (this.list.children.length > best.length) this.list.lastChild?.remove();
  }
}
