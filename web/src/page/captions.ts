// Shows each line of captions as its moment in the sound is heard, and takes it away once it has been read.
import type { Caption } from "../terms";
import { element } from "./dom";

const sizes = ["medium", "large", "largest", "small"] as const;
const storageKey = "holdfast-captions";
// A late joiner is shown only the end of what was said before its page was opened.
const backlogLines = 3;
const longestWaitMs = 2000;
const readingMsPerCharacter = 50;
const leastReadingMs = 1500;
const mostReadingMs = 15_000;
// The newest lines stay on for a while after they have been read.
const lingeringLines = 2;
const lingerMs = 6000;

interface Choice {
  on: boolean;
  size: (typeof sizes)[number];
}

function recallChoice(): Choice {
  try {
    const saved = JSON.parse(localStorage.getItem(storageKey) ?? "{}") as Partial<Choice>;
    return { on: saved.on !== false, size: sizes.find((size) => size === saved.size) ?? sizes[0] };
  } catch {
    return { on: true, size: sizes[0] };
  }
}

export class Captions {
  private readonly log = element("captions", HTMLElement);
  private readonly toggle = element("caption-toggle", HTMLButtonElement);
  private readonly resize = element("caption-size", HTMLButtonElement);
  /** An iPhone's full screen shows nothing of the page but this. */
  private readonly track = element("system-video", HTMLVideoElement).addTextTrack("captions");
  private choice = recallChoice();
  /** A Worker that is started again gets the last lines again. */
  private readonly known = new Set<string>();
  private readonly waiting: Caption[] = [];
  private readonly shown: { row: HTMLElement; readAt: number }[] = [];
  private timer: number | undefined;

  constructor() {
    this.toggle.onclick = () => this.choose({ on: !this.choice.on });
    this.resize.onclick = () =>
      this.choose({ size: sizes[(sizes.indexOf(this.choice.size) + 1) % sizes.length] ?? sizes[0] });
    this.reflect();
  }

  /** `lagMs` is how much later than the core intends the sound is heard. */
  add(captions: Caption[], lagMs: number): void {
    const firstShown = this.known.size === 0 ? captions.length - backlogLines : 0;
    captions.forEach((caption, index) => {
      const showAt = Math.min(caption.showAt + lagMs, performance.now() + longestWaitMs);
      if (!this.known.has(caption.id) && (index >= firstShown || caption.ageMs < performance.now()))
        this.waiting.push({ ...caption, showAt });
      this.known.add(caption.id);
    });
    this.advance();
  }

  private advance(): void {
    const now = performance.now();
    for (let next = this.waiting[0]; next && next.showAt <= now; next = this.waiting[0]) {
      this.show(next.text, now);
      this.waiting.shift();
    }
    while (this.oldestLeavesAt() <= now) this.shown.shift()?.row.remove();
    this.reflect();
    clearTimeout(this.timer);
    const nextAt = Math.min(this.waiting[0]?.showAt ?? Infinity, this.oldestLeavesAt());
    if (nextAt < Infinity) this.timer = setTimeout(this.advance.bind(this), Math.ceil(nextAt - now));
  }

  private show(text: string, now: number): void {
    const row = Object.assign(document.createElement("p"), { dir: "auto", textContent: text });
    const readAt = Math.max(this.shown.at(-1)?.readAt ?? 0, now) + text.length * readingMsPerCharacter;
    this.shown.push({ row, readAt: Math.min(Math.max(readAt, now + leastReadingMs), now + mostReadingMs) });
    this.log.append(row);
  }

  /** Lines that do not fit come into sight as those above them leave. */
  private oldestLeavesAt(): number {
    const isCrowded = this.shown.length > lingeringLines || this.log.scrollHeight > this.log.clientHeight + 1;
    return (this.shown[0]?.readAt ?? Infinity) + (isCrowded ? 0 : lingerMs);
  }

  private choose(change: Partial<Choice>): void {
    this.choice = { ...this.choice, ...change };
    this.reflect();
    this.advance();
    try {
      localStorage.setItem(storageKey, JSON.stringify(this.choice));
    } catch {
      // Where storage is blocked, the choice lasts as long as the page.
    }
  }

  private reflect(): void {
    const { on, size } = this.choice;
    this.toggle.hidden = this.known.size === 0;
    this.toggle.setAttribute("aria-pressed", String(on));
    this.resize.hidden = this.toggle.hidden;
    this.resize.disabled = this.log.hidden = !on;
    this.resize.setAttribute("aria-label", `Caption size: ${size}`);
    this.log.dataset.size = size;

    this.track.mode = on && this.shown.length > 0 ? "showing" : "hidden";
    for (const cue of Array.from(this.track.cues ?? [])) this.track.removeCue(cue);
    const text = this.shown.map(({ row }) => row.textContent).join("\n");
    // A cue's text is markup.
    const cueText = text.replace(/&/g, "&amp;").replace(/</g, "&lt;");
    if (cueText) this.track.addCue(new VTTCue(0, Number.MAX_SAFE_INTEGER, cueText));
  }
}
