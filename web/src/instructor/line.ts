// The page's line to control, which is through any relay.
import { urlAt } from "../terms";

/** Control's, or with status 0 none at all. */
export interface Answer {
  status: number;
  body: string;
}

// Each is longer than a relay waits for control.
const patienceMs = { ask: 12_000, download: 300_000, order: 50_000 };
// The page's own relay is among them twice.
const doorsTried = 4;

export class Line {
  /** Why control no longer takes the link. */
  refusal: string | undefined;
  private doors = ["teach"];
  private door = "teach";

  constructor(readonly key: string) {}

  useRelays(contacts: string[]): void {
    this.doors = ["teach", ...contacts.map((contact) => urlAt(contact, "teach"))];
  }

  async ask(target: string, step: "ask" | "download" = "ask"): Promise<Answer> {
    for (let left = Math.min(this.doors.length, doorsTried); ; left -= 1) {
      const answer = await this.call(step, { target });
      if (answer.status !== 0 || left === 1) return answer;
    }
  }

  /** Repeats have the same `name`, and are done once. */
  order(target: string, fields: object, name: string): Promise<Answer> {
    return this.call("order", { target, body: JSON.stringify(fields), name });
  }

  private async call(step: keyof typeof patienceMs, call: object): Promise<Answer> {
    const { door } = this;
    try {
      const response = await fetch(`${door}/${step}`, {
        method: "POST",
        body: JSON.stringify({ key: this.key, ...call }),
        signal: AbortSignal.timeout(patienceMs[step]),
      });
      if (response.status === 413) return { status: 413, body: "That is too long." };
      const { status, body } = (await response.json()) as Partial<Answer>;
      if (status === 401) this.refusal = body;
      if (status !== undefined && body !== undefined) return { status, body };
    } catch (error) {
      console.warn(`${door} gave no answer`, error);
    }
    if (door === this.door) this.door = this.doors[this.doors.indexOf(door) + 1] ?? "teach";
    return { status: 0, body: "" };
  }
}
