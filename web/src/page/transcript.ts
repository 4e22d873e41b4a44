// The panel in which a student reads all that has been said, also while they were away.
import { clockOf } from "../replay/cues";
import type { Cue } from "../replay/cues";
import type { Said } from "../terms";
import { element, setText } from "./dom";

interface Entry {
  said: Said;
  /** By the wall clock. */
  at: number;
  row?: HTMLElement;
}

const clock = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });

function lineOf(tag: "li" | "button", time: string, text: string): HTMLElement {
  const line = document.createElement(tag);
  line.append(
    Object.assign(document.createElement("time"), { textContent: time }),
    Object.assign(document.createElement("span"), { dir: "auto", textContent: text }),
  );
  return line;
}

/** A search minds neither case, accents, the shape of quotes nor the number of spaces. */
function plain(text: string): string {
  return text
    .normalize("NFKD")
    .replace(/\p{Diacritic}/gu, "")
    .replace(/[‘’]/g, "'")
    .replace(/[“”„]/g, '"')
    .replace(/\s+/g, " ")
    .trim()
    .toLowerCase();
}

/** A phrase may run on from one row into the next. */
function rowsWith(wanted: string, rows: HTMLElement[]): HTMLElement[] {
  const texts = rows.map((row) => plain(row.querySelector("span")?.textContent ?? ""));
  const whole = texts.join(" ");
  let start = 0;
  return rows.filter((_, index) => {
    const end = start + (texts[index]?.length ?? 0);
    const around = whole.slice(Math.max(start - wanted.length + 1, 0), end + wanted.length - 1);
    start = end + 1;
    return around.includes(wanted);
  });
}

export class Transcript {
  private readonly panel = element("transcript", HTMLElement);
  private readonly list = element("transcript-lines", HTMLElement);
  private readonly toggle = element("transcript-toggle", HTMLButtonElement);
  private readonly entries = new Map<string, Entry>();
  private readonly search = element("transcript-search", HTMLInputElement);
  private recorded: { cue: Cue; row: HTMLElement }[] = [];
  private showsLive = true;
  private hasLiveLines = false;
  private frame: number | undefined;
  onSeek: ((toS: number) => void) | undefined;

  constructor(private readonly onToggle: () => void) {
    this.search.oninput = this.render.bind(this);
    this.toggle.onclick = () => {
      this.panel.hidden = !this.panel.hidden;
      this.toggle.setAttribute("aria-pressed", String(this.isOpen()));
      this.render();
      this.panel.scrollTop = this.panel.scrollHeight;
      this.onToggle();
    };
  }

  isOpen(): boolean {
    return !this.panel.hidden;
  }

  /** With no lines it says only that there is a transcript. A line with no text has been cut. */
  add(lines: Said[]): void {
    this.toggle.hidden = false;
    this.hasLiveLines = true;
    for (const said of lines) {
      const known = this.entries.get(said.id);
      if (!known) this.entries.set(said.id, { said, at: Date.now() - said.ageMs });
      else if (said.text === "") known.said.text = "";
    }
    if (lines.length > 0) this.frame ??= requestAnimationFrame(this.render.bind(this));
  }

  /** A recording's lines can be clicked. With `showsLive`, the live ones that it lacks follow them. */
  setRecorded(cues: Cue[], showsLive: boolean): void {
    this.showsLive = showsLive;
    this.toggle.hidden &&= cues.length === 0 && !(showsLive && this.hasLiveLines);
    this.recorded = cues.map((cue, index) => {
      const known = this.recorded[index];
      if (known?.cue.fromS === cue.fromS && known.cue.text === cue.text) return known;
      const button = Object.assign(lineOf("button", clockOf(cue.fromS), cue.text), {
        onclick: () => this.onSeek?.(cue.fromS),
      });
      const row = document.createElement("li");
      row.append(button);
      return { cue, row };
    });
    this.render();
  }

  /** For when no more lines will come. */
  closeIfEmpty(): void {
    if (this.rows().length > 0) return;
    if (this.isOpen()) this.toggle.click();
    this.toggle.hidden = !(this.showsLive && this.hasLiveLines);
  }

  /** By time, which is only as exact as a hop is quick, and so each also after the line that it follows. */
  private ordered(): Entry[] {
    const placed = new Set<Entry>();
    for (const last of [...this.entries.values()].sort((a, b) => a.at - b.at)) {
      const chain = new Set<Entry>();
      let each: Entry | undefined = last;
      for (; each && !placed.has(each) && !chain.has(each); each = this.entries.get(each.said.after))
        chain.add(each);
      for (const entry of [...chain].reverse()) placed.add(entry);
    }
    return [...placed];
  }

  private rows(): HTMLElement[] {
    const counts = new Map<string, number>();
    for (const { cue } of this.recorded) counts.set(cue.text, (counts.get(cue.text) ?? 0) + 1);
    const unrecorded = (this.showsLive ? this.ordered() : []).filter(({ said }) => {
      const count = counts.get(said.text) ?? 0;
      counts.set(said.text, count - 1);
      return count <= 0 && said.text !== "";
    });
    return [
      ...this.recorded.map(({ row }) => row),
      ...unrecorded.map((entry) => (entry.row ??= lineOf("li", clock.format(entry.at), entry.said.text))),
    ];
  }

  /** Rows that are in place stay, and with them the reader's place and selection. */
  private render(): void {
    this.frame = undefined;
    if (!this.isOpen()) return;
    const { scrollTop, scrollHeight, clientHeight } = this.panel;
    const wanted = plain(this.search.value);
    const rows = new Set<Element>(wanted === "" ? this.rows() : rowsWith(wanted, this.rows()));
    setText(element("transcript-found", HTMLElement), wanted === "" ? "" : `${rows.size} found`);
    for (const row of Array.from(this.list.children)) if (!rows.has(row)) row.remove();
    let next = this.list.firstChild;
    for (const row of rows) {
      if (row === next) next = next.nextSibling;
      else this.list.insertBefore(row, next);
    }
    if (scrollHeight - scrollTop - clientHeight < 2) this.panel.scrollTop = this.panel.scrollHeight;
  }
}
