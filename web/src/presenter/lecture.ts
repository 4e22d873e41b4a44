// What the ingest hosts say of the link's lecture.

const patienceMs = 2000;

export interface News {
  state: "planned" | "open" | "ended" | "own-input";
  time_ms: number;
  hosts: string[];
  title?: string;
  starts?: number;
  until?: number;
  opens?: number;
  /** It opens only when the stream's lecture before it ends. */
  follows?: boolean;
  /** It is open, but nothing is shown or recorded before its start. */
  held?: boolean;
  cancelled?: boolean;
  presented?: boolean;
  viewers?: number;
  reception?: "good" | "unknown" | "warning" | "bad";
  recording?: "on" | "failing";
}

export type Trouble = "bad-link" | "revoked" | "no-host" | "unreachable";

async function ask(url: string, method = "GET"): Promise<Response> {
  return fetch(url, { method, signal: AbortSignal.timeout(patienceMs) });
}

export class Lecture {
  news: News | undefined;
  trouble: Trouble | undefined;
  /** It outlasts the lecture. */
  title: string | undefined;
  /** In an order of this page's own, so that presenters spread over them. */
  hosts: string[] = [];
  readonly id: string;
  readonly query: string;
  private clockAheadMs = 0;
  private until = Infinity;

  constructor(fragment: string) {
    // A link that was copied from a sentence may have its full stop.
    const [, id = "", key = ""] = /^#([0-9a-f]{16})\.((?:[0-9a-f]{16}){2,})/.exec(fragment) ?? [];
    this.id = id;
    this.query = `?lecture=${id}&key=${key}`;
    if (!id) this.trouble = "bad-link";
  }

  /** By the hosts' clock. */
  get nowMs(): number {
    return Math.round(Date.now() + this.clockAheadMs);
  }

  /** Until the booked end, as that was when the lecture was last on. */
  get secondsLeft(): number {
    return this.until - this.nowMs / 1000;
  }

  /** Students get nothing yet. The start comes by the clock, even while no host can be asked. */
  get isEarly(): boolean {
    return this.news?.state === "planned" || (this.news?.held === true && this.secondsToStart > 0);
  }

  get secondsToStart(): number {
    return (this.news?.starts ?? Infinity) - this.nowMs / 1000;
  }

  async refresh(): Promise<void> {
    if (!this.id) return;
    if (this.trouble ?? !this.news) await this.findHosts().catch(() => (this.trouble = "unreachable"));
    let trouble: Trouble = "unreachable";
    for (const host of this.hosts) {
      const its = await this.hearFrom(host).catch(() => "unreachable" as const);
      if (its === undefined) return;
      // A host of an earlier version does not know an instructor's own link.
      if (its === "bad-link") trouble = its;
      this.hosts = [...this.hosts.filter((other) => other !== host), host];
    }
    if (this.hosts.length > 0) this.trouble = trouble;
  }

  /** A later refresh tells whether it has. An early start then shows no hall, which may have the last class. */
  async askTo(deed: "start" | "end"): Promise<void> {
    await Promise.any(this.hosts.map((host) => ask(`${host}/${deed}${this.query}&by=page`, "POST"))).catch(
      () => undefined,
    );
  }

  private async findHosts(): Promise<void> {
    const response = await ask("present/hosts");
    this.setHosts(
      response.status === 404
        ? []
        : (await response.text()).split("\n").filter((line) => /^https?:/.test(line)),
    );
    if (this.hosts.length === 0) this.trouble = response.status < 500 ? "no-host" : "unreachable";
  }

  /** Gives nothing if no other host need be asked. */
  private async hearFrom(host: string): Promise<Trouble | undefined> {
    const response = await ask(`${host}/lecture${this.query}`);
    if (response.status === 403) return "bad-link";
    if (response.status === 410) {
      this.trouble = "revoked";
      return undefined;
    }
    const told = (await response.json()) as News;
    // A host leaves out the booking of a lecture that is not open, until it has asked control.
    const isUnchanged = told.until === undefined && told.state === this.news?.state;
    this.news = { ...(isUnchanged ? this.news : { until: this.news?.until }), ...told };
    // Of a lecture that has just ended, a host may still tell the booking from before it opened.
    if (this.news.state !== "ended" || this.until === Infinity) this.until = this.news.until ?? this.until;
    this.title = this.news.title ?? this.title;
    this.trouble = undefined;
    this.clockAheadMs = this.news.time_ms - Date.now();
    if (this.news.hosts.length > 0) this.setHosts(this.news.hosts);
    return undefined;
  }

  private setHosts(listed: string[]): void {
    this.hosts = this.hosts.filter((host) => listed.includes(host));
    for (const host of listed.filter((each) => !this.hosts.includes(each)))
      this.hosts.splice(Math.floor(Math.random() * (this.hosts.length + 1)), 0, host);
  }
}
