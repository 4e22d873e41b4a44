// What outlives a reload. History keeps it even where the browser blocks storage, but a frame loses its history
// when the course page around it is reloaded. So a page that goes also leaves a note in the tab's storage.
import type { Seat } from "../terms";
import type { KeptPosts } from "./forum";

export interface Memory {
  pass?: string;
  lecture?: string;
  /** When it began to wait, by a relay's clock. It is forgotten with the first frame. */
  since?: string;
  /** Lets a relay tell which of its connections are this tab's. */
  tab?: string;
  reloadedToUpdate?: boolean;
  seat?: Seat;
  forum?: KeptPosts;
  /** In the recording of a lecture that is over. */
  place?: { lecture: string; atS: number };
}

interface Note extends Memory {
  /** The ticket that the pass was given for. */
  ticket: string | null;
}

const noteKey = "holdfast";

export function ticketInLink(): string | null {
  const inFragment = new URLSearchParams(location.hash.slice(1)).get("ticket");
  return inFragment ?? new URLSearchParams(location.search).get("ticket");
}

/** Only a link with no ticket needs to name its stream. */
export function streamInLink(): string | null {
  return new URLSearchParams(location.search).get("stream");
}

function inHistory(): Memory {
  return (history.state as Memory | null) ?? {};
}

// A new link makes a new entry in the history while this page still runs.
const ticket = ticketInLink();
let memory = inHistory();

export function recall(): Memory {
  return memory;
}

/** The seat goes with the tab to a new link, and the pass and the lecture do not. */
export function remember(change: Memory): void {
  memory = { ...memory, ...change };
  history.replaceState(
    ticketInLink() === ticket ? memory : { ...inHistory(), seat: memory.seat, tab: memory.tab },
    "",
  );
}

function withStorage<Result>(use: (storage: Storage) => Result): Result | undefined {
  try {
    return use(sessionStorage);
  } catch {
    return undefined;
  }
}

function takeNote(storage: Storage): Note | null {
  const text = storage.getItem(noteKey);
  storage.removeItem(noteKey);
  return JSON.parse(text ?? "null") as Note | null;
}

export function drawKey(): string {
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => (byte % 16).toString(16)).join("");
}

/** Takes over from the page before. A duplicated tab has the same history, and must not take the first one's seat. */
export function inherit(): void {
  const note = withStorage(takeNote);
  const [navigation] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  const { seat, pass, tab, forum } = recall();
  remember({
    seat: note?.seat ?? (navigation?.type === "reload" ? seat : undefined),
    tab: note?.tab ?? (navigation?.type === "reload" ? tab : undefined) ?? drawKey(),
    pass: pass ?? (note?.ticket === ticket ? note.pass : undefined),
    forum: forum ?? (note?.ticket === ticket ? note.forum : undefined),
  });
  addEventListener("hashchange", () => remember({}));
  addEventListener("pagehide", () => {
    withStorage((storage) =>
      storage.setItem(noteKey, JSON.stringify({ ...recall(), ticket } satisfies Note)),
    );
  });
}
