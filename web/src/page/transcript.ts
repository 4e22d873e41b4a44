// The panel in which a student reads all that has been said, also while they were away.
import type { Said } from "../terms";
import { element } from "./dom";

interface Entry {
  said: Said;
  /** By the wall clock. */
  at: number;
  row?: HTMLElement;
}

const clock = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });

function rowOf({ said, at }: Entry): HTMLElement {
  const row = document.createElement("li");
  row.append(
    Object.assign(document.createElement("time"), { textContent: clock.format(at) }),
    Object.assign(document.createElement("span"), { dir: "auto", textContent: said.text }),
  );
  return row;
}

export class Transcript {
  private readonly panel = element("transcript", HTMLElement);
  private readonly list = element("transcript-lines", HTMLElement);
  private readonly toggle = element("transcript-toggle", HTMLButtonElement);
  private readonly entries = new Map<string, Entry>();
  private frame: number | undefined;

  constructor(private readonly onToggle: () => void) {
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

  /** With no lines it says only that there is a transcript. */
  add(lines: Said[]): void {
    this.toggle.hidden = false;
    for (const said of lines)
      if (!this.entries.has(said.id)) this.entries.set(said.id, { said, at: Date.now() - said.ageMs });
    if (lines.length > 0) this.frame ??= requestAnimationFrame(this.render.bind(this));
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

  /** Rows that are in place stay, and with them the reader's place and selection. */
  private render(): void {
    this.frame = undefined;
    if (!this.isOpen()) return;
    const { scrollTop, scrollHeight, clientHeight } = this.panel;
    let next = this.list.firstChild;
    for (const entry of this.ordered()) {
      entry.row ??= rowOf(entry);
      if (entry.row === next) next = next.nextSibling;
      else this.list.insertBefore(entry.row, next);
    }
    if (scrollHeight - scrollTop - clientHeight < 2) this.panel.scrollTop = this.panel.scrollHeight;
  }
}
