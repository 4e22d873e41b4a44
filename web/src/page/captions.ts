// Shows each line of captions as its moment in the sound is heard, and takes it away once it has been read.
import type { Caption } from "../terms";
import { element } from "./dom";
import { keepChoice, recallChoice } from "./preferences";

const sizes = ["medium", "large", "largest", "small"] as const;
const storageKey = "holdfast-captions";
// A late joiner is shown only the end of what was said before it had a seat.
const backlogLines = 3;
const backlogMs = 60_000;
const longestWaitMs = 2000;
const readingMsPerCharacter = 50;
const leastReadingMs = 1500;
// With more than this left to read, each line gets less time.
const hurryAboveMs = 15_000;
// The newest lines stay on for a while after they have been read.
const lingeringLines = 2;
const lingerMs = 6000;

interface Choice {
  on: boolean;
  size: (typeof sizes)[number];
}

interface Row {
  line: HTMLElement;
  readingMs: number;
  /** Only while it is in sight. */
  readAt?: number;
}

function recallLook(): Choice {
  const saved = recallChoice<Choice>(storageKey);
  return { on: saved.on !== false, size: sizes.find((size) => size === saved.size) ?? sizes[0] };
}

export class Captions {
  private readonly log = element("captions", HTMLElement);
  private readonly toggle = element("caption-toggle", HTMLButtonElement);
  private readonly resize = element("caption-size", HTMLButtonElement);
  /** An iPhone's full screen shows nothing of the page but this. */
  private readonly track = element("system-video", HTMLVideoElement).addTextTrack("captions");
  private choice = recallLook();
  /** A Worker that is started again gets the last lines again. */
  private readonly known = new Set<string>();
  private readonly waiting: Caption[] = [];
  private latest: Caption[] = [];
  private readonly rows: Row[] = [];
  private seated?: { at: number; date: number };
  private pinned: string | undefined;
  private isHeld = false;
  private timer: number | undefined;

  constructor() {
    this.toggle.onclick = () => this.choose({ on: !this.choice.on });
    this.resize.onclick = () =>
      this.choose({ size: sizes[(sizes.indexOf(this.choice.size) + 1) % sizes.length] ?? sizes[0] });
    this.reflect();
    // Rows come into sight, or go out of it, when the player changes its size.
    new ResizeObserver(() => setTimeout(this.advance.bind(this))).observe(this.log);
  }

  onSeated(): void {
    this.seated ??= { at: performance.now(), date: Date.now() };
  }

  /** `lagMs` is how much later than the core intends the sound is heard. */
  add(captions: Caption[], lagMs: number): void {
    this.onSeated();
    const { at = 0, date = 0 } = this.seated ?? {};
    // The first clock may stop while the device sleeps.
    const seatedMs = Math.max(performance.now() - at, Date.now() - date);
    captions.forEach((caption, index) => {
      const showAt = Math.min(caption.showAt + lagMs, performance.now() + longestWaitMs);
      const oldestMs = seatedMs + (index >= captions.length - backlogLines ? backlogMs : 0);
      if (!this.known.has(caption.id) && caption.ageMs < oldestMs) {
        this.waiting.push({ ...caption, showAt });
        this.latest = [...this.latest, { ...caption, showAt }].slice(-backlogLines);
      }
      this.known.add(caption.id);
    });
    this.advance();
  }

  /** Shows a recording's line, or none, in place of the live ones. With no text those go on. */
  pin(text: string | undefined): void {
    if (text === this.pinned && !this.isHeld) return;
    this.pinned = text;
    this.isHeld = false;
    this.rows.length = this.waiting.length = 0;
    this.log.replaceChildren();
    if (text) {
      this.known.add("recorded");
      this.addRow(text).readAt = 0;
    }
    this.reflect();
    const isCurrent = (line: Caption) =>
      line.showAt + line.text.length * readingMsPerCharacter + lingerMs > performance.now();
    this.waiting.push(...this.latest.filter(isCurrent));
    this.advance();
  }

  /** The live lines stay as they are, under a picture that is paused. */
  hold(): void {
    this.pinned = "";
    this.isHeld = true;
  }

  private addRow(text: string): Row {
    const line = Object.assign(document.createElement("p"), { dir: "auto", textContent: text });
    const row = { line, readingMs: text.length * readingMsPerCharacter };
    this.rows.push(row);
    this.log.append(line);
    return row;
  }

  private advance(): void {
    if (this.pinned !== undefined) return;
    const now = performance.now();
    for (let next = this.waiting[0]; next && next.showAt <= now; next = this.waiting[0]) {
      this.addRow(next.text);
      this.waiting.shift();
    }
    this.timeRows(now);
    while (this.oldestLeavesAt() <= now) {
      this.passOldest();
      this.timeRows(now);
    }
    this.reflect();
    clearTimeout(this.timer);
    const nextAt = Math.min(this.waiting[0]?.showAt ?? Infinity, this.oldestLeavesAt());
    if (nextAt < Infinity) this.timer = setTimeout(this.advance.bind(this), Math.ceil(nextAt - now));
  }

  /** A row's time starts once it is wholly in sight, or is at the top. */
  private timeRows(now: number): void {
    const unreadMs = this.rows.reduce((sum, { readingMs }) => sum + readingMs, 0);
    const share = Math.min(1, Math.sqrt(hurryAboveMs / unreadMs));
    let readFrom = now;
    this.rows.forEach((row, index) => {
      if (index > 0 && this.hiddenPx(row) > 1) {
        delete row.readAt;
        return;
      }
      row.readAt ??= Math.max(readFrom + share * row.readingMs, now + leastReadingMs);
      readFrom = Math.max(readFrom, row.readAt);
    });
  }

  private hiddenPx({ line }: Row): number {
    return line.getBoundingClientRect().bottom - this.log.getBoundingClientRect().bottom;
  }

  /** Lines that do not fit come into sight as those above them leave. */
  private oldestLeavesAt(): number {
    const isCrowded = this.rows.length > lingeringLines || this.log.scrollHeight > this.log.clientHeight + 1;
    return (this.rows[0]?.readAt ?? Infinity) + (isCrowded ? 0 : lingerMs);
  }

  /** One that is taller than the box is scrolled to its end first. */
  private passOldest(): void {
    const [oldest] = this.rows;
    if (!oldest) return;
    const { scrollTop, clientHeight } = this.log;
    this.log.scrollTop += Math.min(this.hiddenPx(oldest), 0.75 * clientHeight);
    if (this.log.scrollTop > scrollTop + 1) {
      delete oldest.readAt;
    } else {
      oldest.line.remove();
      this.rows.shift();
      this.log.scrollTop = 0;
    }
  }

  private choose(change: Partial<Choice>): void {
    this.choice = { ...this.choice, ...change };
    this.reflect();
    this.advance();
    keepChoice(storageKey, this.choice);
  }

  private reflect(): void {
    const { on, size } = this.choice;
    this.toggle.hidden = this.known.size === 0;
    this.toggle.setAttribute("aria-pressed", String(on));
    this.resize.hidden = this.toggle.hidden;
    this.resize.disabled = this.log.hidden = !on;
    this.resize.setAttribute("aria-label", `Caption size: ${size}`);
    this.log.dataset.size = size;

    this.track.mode = on && this.rows.length > 0 ? "showing" : "hidden";
    for (const cue of Array.from(this.track.cues ?? [])) this.track.removeCue(cue);
    const text = this.rows
      .filter(({ readAt }) => readAt !== undefined)
      .map(({ line }) => line.textContent)
      .join("\n");
    // A cue's text is markup.
    const cueText = text.replace(/&/g, "&amp;").replace(/</g, "&lt;");
    if (cueText) this.track.addCue(new VTTCue(0, Number.MAX_SAFE_INTEGER, cueText));
  }
}
