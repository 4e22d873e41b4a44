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
  /** The folder of one recorder's copy. */
  url: string;
}

export interface Catalogue {
  isRecording: boolean;
  /** Some recorder gave no answer. */
  isPartial: boolean;
  /** The newest lecture first, and of each the longest copy first. */
  copies: Recording[];
}

const timeoutMs = 3000;
const mostRelays = 3;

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
  const { recordings = [] } = await get<{ recordings: Recording[] }>(`${recorder}/recordings`, lecture);
  return recordings
    .filter(({ seconds }) => seconds > 0)
    .map((each) => ({ ...each, url: recorder + each.url, listedAt: performance.now() }));
}

async function catalogueAt(relay: string, lecture?: string): Promise<Catalogue> {
  const { recording, recorders = [] } = await get<{ recording: boolean; recorders: string[] }>(
    relay,
    lecture,
  );
  // Students spread over copies that are as good as each other.
  if (Math.random() < 0.5) recorders.reverse();
  const lists = await Promise.all(recorders.map((each) => copiesAt(each, lecture).catch(() => undefined)));
  const copies = lists.flatMap((list) => list ?? []);
  copies.sort((a, b) => (a.lecture === b.lecture ? b.seconds - a.seconds : b.started - a.started));
  return { isRecording: recording === true, isPartial: lists.includes(undefined), copies };
}

/** Of that lecture, or of all. Gives nothing if no relay answers. */
export async function findRecordings(contacts: string[], lecture?: string): Promise<Catalogue | undefined> {
  for (const relay of [
    "recorders",
    ...contacts.slice(0, mostRelays).map((each) => urlAt(each, "recorders")),
  ]) {
    const catalogue = await catalogueAt(relay, lecture).catch(() => undefined);
    if (catalogue) return catalogue;
  }
  return undefined;
}
