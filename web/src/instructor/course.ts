// What control says of the course.
import type { Line } from "./line";

export interface Lecture {
  lecture: string;
  title: string;
  from: string;
  until: string;
  room: string;
  state: "planned" | "open" | "live" | "ending" | "ended" | "removed";
  record: boolean;
  /** Its class is told that it is recorded. That outlasts `record` until the encoders have heard. */
  lit: boolean;
  /** No recorder keeps it. */
  unrecorded: boolean;
  presenter_page: string;
}

export const stateWords: Record<Lecture["state"], [tone: string, word: string]> = {
  planned: ["wait", "Planned"],
  open: ["wait", "Open"],
  live: ["live", "Live"],
  ending: ["over", "Ended"],
  ended: ["over", "Ended"],
  removed: ["over", "Cancelled"],
};

export function isOver({ state }: Lecture): boolean {
  return ["ending", "ended", "removed"].includes(state);
}

const spans = new Intl.DateTimeFormat([], {
  weekday: "short",
  day: "numeric",
  month: "short",
  year: "numeric",
  hour: "numeric",
  minute: "2-digit",
});
const hours = new Intl.DateTimeFormat([], { timeStyle: "short" });

export function hourOf(time: string): string {
  return hours.format(new Date(time));
}

export function timesOf({ from, until }: Lecture): string {
  return spans.formatRange(new Date(from), new Date(until));
}

export class Course {
  stream = "";
  takes_attendance = false;
  recorders: string[] = [];
  /** By their starts. */
  lectures: Lecture[] = [];
  /** Control answered the last question. */
  isFresh = false;
  private asked = 0;
  private heard = 0;

  constructor(private readonly line: Line) {}

  async refresh(): Promise<void> {
    const number = (this.asked += 1);
    const { status, body } = await this.line.ask("/course");
    if (number < this.heard) return;
    this.heard = number;
    this.isFresh = status === 200;
    if (!this.isFresh) return;
    const { relays, ...course } = JSON.parse(body) as { relays: string[] };
    Object.assign(this, course);
    this.line.useRelays(relays);
  }

  find(id: string | undefined): Lecture | undefined {
    return this.lectures.find(({ lecture }) => lecture === id);
  }

  titleOf({ title }: Lecture): string {
    return title || this.stream;
  }

  /** For a download. */
  fileNameOf(lecture: Lecture, ending: string): string {
    return `${this.stream}-${lecture.from.slice(0, 16).replace(":", "")}${ending}`;
  }
}
