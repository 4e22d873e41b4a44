// Fetches a recording as one MP4, from the files that a player gets. What is cut takes no time in it.
import type { Recording } from "../replay/catalogue";
import { fetchCues } from "../replay/cues";
import type { Cue } from "../replay/cues";
import { Mp4Joiner } from "./mp4_joiner";

interface Segment {
  name: string;
  header: string;
  fromS: number;
  untilS: number;
  /** How much has been left out before it. */
  earlierS: number;
}

const fetchedAtOnce = 6;
const patienceMs = 60_000;
// A playlist rounds its lengths.
const slackS = 0.01;

async function fetchFile(url: string): Promise<Response> {
  const response = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(patienceMs) });
  if (!response.ok) throw new Error(`a file of the recording was answered with status ${response.status}`);
  return response;
}

/** Those that have something to show. */
export function segmentsOf(playlist: string, cuts: [number, number][]): Segment[] {
  const segments: Segment[] = [];
  let [header, fromS, lengthS, earlierS, isGap] = ["", 0, 0, 0, false];
  for (const line of playlist.split("\n").filter(Boolean)) {
    header = /^#EXT-X-MAP:URI="(.*)"/.exec(line)?.[1] ?? header;
    lengthS = Number(/^#EXTINF:([\d.]+)/.exec(line)?.[1] ?? lengthS);
    isGap ||= line === "#EXT-X-GAP";
    if (line.startsWith("#")) continue;
    const segment = { name: line, header, fromS, untilS: fromS + lengthS, earlierS };
    if (
      isGap ||
      cuts.some(([from, until]) => from <= segment.fromS + slackS && segment.untilS <= until + slackS)
    )
      earlierS += lengthS;
    else segments.push(segment);
    [fromS, isGap] = [segment.untilS, false];
  }
  return segments;
}

export function captionsOf(cues: Cue[], segments: Segment[]): string {
  const stamp = (seconds: number) => new Date(Math.round(1000 * seconds)).toISOString().slice(11, 23);
  const lines = cues.flatMap(({ fromS, untilS, text }) => {
    const earlierS = segments.find((each) => each.fromS <= fromS && fromS < each.untilS)?.earlierS;
    if (earlierS === undefined) return [];
    const escaped = text.replace(/&/g, "&amp;").replace(/</g, "&lt;").replace(/>/g, "&gt;");
    return [`${stamp(fromS - earlierS)} --> ${stamp(untilS - earlierS)}\n${escaped}\n`];
  });
  return lines.length > 0 ? ["WEBVTT\n", ...lines].join("\n") : "";
}

export async function fetchFilm(
  { url, cuts = [] }: Recording,
  onProgress: (share: number) => void,
): Promise<{ film: Blob; captions?: Blob }> {
  const bytesOf = async (name: string) => new Uint8Array(await (await fetchFile(url + name)).arrayBuffer());
  const segments = segmentsOf(await (await fetchFile(`${url}index.m3u8`)).text(), cuts);
  const captions = captionsOf(await fetchCues(`${url}captions.vtt`), segments);
  const joiner = new Mp4Joiner();
  let header = "";
  for (let at = 0; at < segments.length; at += fetchedAtOnce) {
    const some = segments.slice(at, at + fetchedAtOnce);
    for (const [segment, bytes] of await Promise.all(
      some.map(async (each) => [each, await bytesOf(each.name)] as const),
    )) {
      if (segment.header !== header) joiner.addHeader(await bytesOf((header = segment.header)));
      joiner.addSegment(bytes, segment.earlierS);
    }
    onProgress((at + some.length) / segments.length);
  }
  return {
    film: joiner.finish(),
    captions: captions ? new Blob([captions], { type: "text/vtt" }) : undefined,
  };
}
