// Asks the join endpoint where to watch, with the student's ticket.
import { queryOf, urlAt } from "../terms";
import type { Invitation } from "../terms";
import { recall, remember, streamInLink, ticketInLink } from "./memory";
import type { Memory } from "./memory";

export type Denial =
  "ticketMissing" | "ticketEarly" | "ticketExpired" | "ticketInvalid" | "ticketBusy" | "ticketRevoked";

export type JoinAnswer =
  | { outcome: "invited"; invitation: Invitation; hasStarted: boolean; hasEnded: boolean; time: string }
  /** For good. With `hasNext`, the same link is for the stream's next lecture too, which may be yet to open. */
  | { outcome: "ended"; hasNext: boolean; mayHaveNext?: boolean }
  /** One who is early may be given a `pass` to wait with. With `isIdle` the link is good, and no lecture is open. */
  | { outcome: "denied"; denial: Denial; reason: string; pass?: string; isIdle?: boolean; startsMs?: number }
  /** A browser does not tell a closed port from the false certificate of a network that wants a sign-in. */
  | { outcome: "unreachable"; sign: "silence" | "turnedAway" | "strangePage" };

const timeoutMs = 4000;
// A closed port or a proxy's error comes back within this. A missing router takes 3 s to give up on.
const promptMs = 2500;
// A page with no seat asks again within this.
const seatlessMs = 20_000;
const gone = 410;
const networkAuthenticationRequired = 511;
const maxReasonLength = 200;
const maxContacts = 16;
// As in src/service/access/ticket.h. A server cannot say what is wrong with a request that is too long to read.
const maxTicketLength = 4096;

function denialOf(status: number, code: unknown, ticket: string | null): Denial {
  if (code === "unknown_stream") return "ticketInvalid";
  if (ticket === null) return "ticketMissing";
  if (status === 429) return "ticketBusy";
  if (code === "revoked") return "ticketRevoked";
  if (code === "not_yet_valid") return "ticketEarly";
  return code === "expired" ? "ticketExpired" : "ticketInvalid";
}

/** A relay answers in JSON, and a proxy in front of a dead one with an error. */
function isStrangePage({ ok, status, headers }: Response): boolean {
  return status === networkAuthenticationRequired || (ok && /html/i.test(headers.get("content-type") ?? ""));
}

async function ask(
  endpoint: string,
  ticket: string | null,
  { lecture, since, tab }: Memory = {},
): Promise<JoinAnswer> {
  if (ticket !== null && ticket.length > maxTicketLength) {
    const reason = "It is far too long. Copy the link again from your course page.";
    return { outcome: "denied", denial: "ticketInvalid", reason };
  }
  const askedAt = performance.now();
  try {
    const response = await fetch(
      endpoint + queryOf({ ticket, lecture, since, tab, stream: streamInLink() }),
      {
        cache: "no-store",
        signal: AbortSignal.timeout(timeoutMs),
      },
    );
    if (isStrangePage(response)) return { outcome: "unreachable", sign: "strangePage" };
    const body = (await response.json()) as Record<string, unknown>;
    if (response.status === gone && body.code === "ended") return { outcome: "ended", hasNext: false };
    if ([401, 403, 429].includes(response.status) || body.code === "unknown_stream") {
      const reason = typeof body.error === "string" ? body.error.slice(0, maxReasonLength) : "";
      const pass = typeof body.ticket === "string" ? body.ticket : undefined;
      const denial = denialOf(response.status, body.code, ticket);
      return {
        outcome: "denied",
        denial,
        reason,
        pass,
        isIdle: denial === "ticketEarly" && "contacts" in body,
        startsMs: typeof body.starts === "number" ? 1000 * body.starts : undefined,
      };
    }
    if (response.ok && typeof body.stream === "string" && Array.isArray(body.contacts)) {
      const contacts = body.contacts.filter((contact) => typeof contact === "string").slice(0, maxContacts);
      const pass = typeof body.ticket === "string" && body.ticket !== "" ? body.ticket : ticket;
      if (contacts.length > 0) {
        const id = typeof body.lecture === "string" ? body.lecture : undefined;
        const invitation = {
          stream: body.stream,
          title: typeof body.title === "string" ? body.title : undefined,
          lecture: id,
          tab: recall().tab,
          contacts,
          ticket: pass,
          isBusy: body.busy === true,
        };
        const [hasStarted, hasEnded] = [body.not_started !== true, body.ended === true];
        return { outcome: "invited", invitation, hasStarted, hasEnded, time: String(body.time) };
      }
    }
  } catch (error) {
    console.warn("The join endpoint gave no answer", error);
  }
  return { outcome: "unreachable", sign: performance.now() - askedAt < promptMs ? "turnedAway" : "silence" };
}

/** A page that has been invited to a lecture asks for no other. */
async function askForOwnLecture(endpoint: string): Promise<JoinAnswer> {
  const { pass, lecture } = recall();
  const link = ticketInLink();
  // A pass outlasts the link that it was given for.
  const answer = await ask(endpoint, pass ?? link, recall());
  const standing: Denial[] = ["ticketRevoked", "ticketEarly"];
  if (answer.outcome === "denied" && !standing.includes(answer.denial) && pass !== undefined)
    return ask(endpoint, link ?? pass, recall());
  if (answer.outcome !== "ended") return answer;
  const next = await ask(endpoint, link);
  if (lecture === undefined) {
    const mayYetWork = next.outcome !== "denied" || ["ticketEarly", "ticketBusy"].includes(next.denial);
    return mayYetWork ? next : answer;
  }
  return endBefore(next);
}

/** `next` is the answer to the link alone. */
function endBefore(next: JoinAnswer): JoinAnswer {
  const mayHaveNext =
    next.outcome === "unreachable" || (next.outcome === "denied" && next.denial === "ticketEarly");
  return { outcome: "ended", hasNext: next.outcome === "invited", mayHaveNext };
}

function joinEndpointOf(contact: string): string {
  return urlAt(contact, "join");
}

export class Joiner {
  private endpoints = ["join"];
  private failures = 0;
  /** The browser shows a stranger's answer only if it came from the page's own address. */
  private strangePage: JoinAnswer | undefined;
  private invitedAt = -Infinity;
  private opinions = 0;
  private busy: JoinAnswer | undefined;

  /** Every relay is a front door, so one that does not answer is passed over until another fails. */
  async join(): Promise<JoinAnswer> {
    const endpoint = this.endpoint();
    const answer = await askForOwnLecture(endpoint);

    if (answer.outcome === "unreachable") this.failures += 1;
    if (answer.outcome === "unreachable" && answer.sign === "strangePage") this.strangePage = answer;
    else if (answer.outcome !== "unreachable" || endpoint === "join") this.strangePage = undefined;
    if (answer.outcome === "denied" && answer.pass !== undefined) remember({ pass: answer.pass });
    if (answer.outcome === "invited") {
      const { contacts, ticket, lecture } = answer.invitation;
      const others = contacts.map(joinEndpointOf);
      this.endpoints = [...new Set([endpoint, "join", ...others.slice(1)])];
      this.failures = 0;
      if (recall().lecture === undefined) remember({ since: answer.time });
      remember({ lecture, pass: ticket ?? undefined });
      this.askWhetherBusy(others, ticket);
      if (this.busy) return this.busy;
    }
    // Once the student has been told, a reload is a wish for the next lecture.
    if (answer.outcome === "ended") {
      remember({ lecture: undefined, seat: undefined });
      return answer;
    }
    return this.strangePage ?? answer;
  }

  /** After the end of its own lecture. */
  async askForNext(): Promise<JoinAnswer> {
    const next = await ask(this.endpoint(), ticketInLink());
    if (next.outcome === "unreachable") this.failures += 1;
    return endBefore(next);
  }

  private endpoint(): string {
    return this.endpoints[this.failures % this.endpoints.length] ?? "join";
  }

  /** Only a relay that has closed this page's seat knows that the link has too many devices. No join waits for it. */
  private askWhetherBusy(endpoints: string[], ticket: string | null): void {
    const keepsAsking = performance.now() - this.invitedAt < seatlessMs;
    this.invitedAt = performance.now();
    if (!keepsAsking) this.busy = undefined;
    if (!keepsAsking || ticket === null || recall().seat === undefined) return;
    void ask(endpoints[this.opinions % endpoints.length] ?? "join", ticket, recall()).then((answer) => {
      this.busy = answer.outcome === "denied" && answer.denial === "ticketBusy" ? answer : undefined;
      if (!this.busy) this.opinions += 1;
    });
  }
}
