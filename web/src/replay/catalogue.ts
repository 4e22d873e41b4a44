// Finds the recordings that the student's link opens. A relay names the recorders, and each lists its own.
import { recall, streamInLink, ticketInLink } from "../page/memory";
import { queryOf, urlAt } from "../terms";

export interface Recording {
  lecture: string;
  title: string;
  /** In seconds since 1970. */
  started: number;
  ended: boolean;
  /** How long the copy was at `listedAt`. */
  seconds: number;
  listedAt: number;
  /** The spans of the copy that have been cut, in seconds. A recorder of 0.7.0 gives none. */
  cuts?: [number, number][];
  /** The folder of one recorder's copy. */
  url: string;
}

/** What a relay says. */
export interface Recorders {
  isRecording: boolean;
  /** Recording may be turned on or off while the lecture runs. */
  mayChange: boolean;
  recorders: string[];
}

export interface Catalogue extends Recorders {
  /** Some recorder gave no answer. */
  isPartial: boolean;
  /** The newest lecture first, and of each the longest copy first. */
  copies: Recording[];
}

const timeoutMs = 3000;
const mostRelays = 3;
/** By lecture. Each outlasts the link, and opens that recording at any recorder. */
const replayPasses = new Map<string | undefined, string | undefined>();

async function get<Answer>(
  url: string,
  lecture?: string,
  ticket = ticketInLink() ?? recall().pass,
): Promise<Partial<Answer>> {
  const query = queryOf({ ticket, lecture, stream: streamInLink() });
  const response = await fetch(url + query, { cache: "no-store", signal: AbortSignal.timeout(timeoutMs) });
  if (response.status >= 500) throw new Error(`${url} was answered with status ${response.status}`);
  // A pass outlasts the link that it was given for.
  const { pass } = recall();
  if (response.status === 403 && pass !== undefined && pass !== ticket) return get(url, lecture, pass);
  return (await response.json()) as Partial<Answer>;
}

async function copiesAt(recorder: string, lecture?: string): Promise<Recording[]> {
  const list = async (ticket?: string) =>
    (await get<{ recordings: Recording[] }>(`${recorder}/recordings`, lecture, ticket)).recordings ?? [];
  let recordings = await list();
  const pass = replayPasses.get(lecture);
  if (recordings.length === 0 && pass !== undefined) recordings = await list(pass);
  for (const each of recordings) replayPasses.set(each.lecture, each.url.split("/")[3]);
  return recordings
    .filter(({ seconds }) => seconds > 0)
    .map((each) => ({ ...each, url: recorder + each.url, listedAt: performance.now() }));
}

/** Gives nothing if no relay answers. */
export async function findRecorders(contacts: string[], lecture?: string): Promise<Recorders | undefined> {
  for (const relay of [
    "recorders",
    ...contacts.slice(0, mostRelays).map((each) => urlAt(each, "recorders")),
  ]) {
    const said = await get<{ recording: boolean; may_change: boolean; recorders: string[] }>(
      relay,
      lecture,
    ).catch(() => undefined);
    if (said)
      return {
        isRecording: said.recording === true,
        mayChange: said.may_change === true,
        recorders: said.recorders ?? [],
      };
  }
  return undefined;
}

/** Of that lecture, or of all. Gives nothing if no relay answers. */
export async function findRecordings(contacts: string[], lecture?: string): Promise<Catalogue | undefined> {
  const found = await findRecorders(contacts, lecture);
  if (!found) return undefined;
  // Students spread over copies that are as good as each other.
  if (Math.random() < 0.5) found.recorders.reverse();
  const lists = await Promise.all(
    found.recorders.map((each) => copiesAt(each, lecture).catch(() => undefined)),
  );
  const copies = lists.flatMap((list) => list ?? []);
  copies.sort((a, b) => (a.lecture === b.lecture ? b.seconds - a.seconds : b.started - a.started));
  return { ...found, isPartial: lists.includes(undefined), copies };
}
