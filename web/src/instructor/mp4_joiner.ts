// Joins a copy's segments into an ordinary MP4, in which any player can seek. Nothing is coded again.
import { boxesIn, contentAt, Fields, makeBox, makeTable, viewOf, wide, words } from "./mp4_boxes";
import type { Box, Bytes } from "./mp4_boxes";

const isNoKey = 0x10000;
const mostSamplesInRun = 10_000;

/** A version of 1 has wider times before it. */
function timescaleOf(header: Bytes): number {
  return viewOf(header).getUint32(header[0] === 1 ? 20 : 12);
}

function withDuration({ type, content }: Box, duration: number): Bytes {
  const copy = content.slice();
  const at = (copy[0] === 1 ? 24 : 16) + (type === "tkhd" ? 4 : 0);
  copy.set(words(wide(Math.round(duration)).slice(copy[0] === 1 ? 0 : 1)), at);
  return makeBox(type, [copy]);
}

class Track {
  readonly timescale: number;
  /** One for each header, since the picture may change its size. */
  private readonly descriptions: Bytes[] = [];
  private description = 0;
  private readonly starts: number[] = [];
  private readonly sizes: number[] = [];
  private readonly keys: number[] = [];
  private readonly chunks: { offset: number; samples: number; description: number }[] = [];
  private end = 0;

  constructor(private readonly trak: Box) {
    this.timescale = timescaleOf(contentAt(trak.content, "mdia", "mdhd"));
  }

  get seconds(): number {
    return this.end / this.timescale;
  }

  describeBy(trak: Box): void {
    const entry = contentAt(trak.content, "mdia", "minf", "stbl", "stsd").subarray(8);
    const known = this.descriptions.findIndex((each) => each.join() === entry.join());
    this.description = known < 0 ? this.descriptions.push(entry) : known + 1;
  }

  /** `base` is where its fragment would begin among the samples' bytes. */
  addFragment(traf: Bytes, base: number, earlierS: number): void {
    const header = new Fields(contentAt(traf, "tfhd"));
    header.next();
    header.with(0x2);
    const [usualLength = 0, usualSize = 0, usualFlags = 0] = [0x8, 0x10, 0x20].map((flag) =>
      header.with(flag),
    );
    let time = Number(viewOf(contentAt(traf, "tfdt")).getBigInt64(4)) - Math.round(earlierS * this.timescale);
    for (const { content } of boxesIn(traf).filter(({ type }) => type === "trun")) {
      const run = new Fields(content);
      const [samples, offset = 0, firstFlags] = [run.next(), run.with(0x1), run.with(0x4)];
      if (samples > mostSamplesInRun) throw new RangeError("a run has too many samples");
      this.chunks.push({ offset: base + offset, samples, description: this.description });
      for (let index = 0; index < samples; index += 1) {
        const [length = usualLength, size = usualSize, flags] = [0x100, 0x200, 0x400].map((flag) =>
          run.with(flag),
        );
        // Sound begins a little before its picture, and its packets do not end where a cut does.
        const last = this.starts[this.starts.length - 1];
        const start = last === undefined ? 0 : Math.max(time, last + 1);
        this.starts.push(start);
        this.sizes.push(size);
        if (!((flags ?? (index === 0 ? firstFlags : undefined) ?? usualFlags) & isNoKey))
          this.keys.push(this.sizes.length);
        time += length;
        this.end = Math.max(time, start + 1);
      }
    }
  }

  /** The samples' bytes begin at `dataAt` in the file. */
  write(movieTimescale: number, dataAt: number, box = this.trak): Bytes {
    if (box.type === "tkhd") return withDuration(box, this.seconds * movieTimescale);
    if (box.type === "mdhd") return withDuration(box, this.end);
    if (box.type === "edts") return new Uint8Array();
    if (box.type === "stbl") return makeBox("stbl", this.tables(dataAt));
    if (!["trak", "mdia", "minf"].includes(box.type)) return box.whole;
    return makeBox(
      box.type,
      boxesIn(box.content).map((inner) => this.write(movieTimescale, dataAt, inner)),
    );
  }

  private tables(dataAt: number): Bytes[] {
    const lengths: [count: number, length: number][] = [];
    this.starts.forEach((start, index) => {
      const [length, last] = [(this.starts[index + 1] ?? this.end) - start, lengths[lengths.length - 1]];
      if (last?.[1] === length) last[0] += 1;
      else lengths.push([1, length]);
    });
    return [
      makeBox("stsd", [words([0, this.descriptions.length]), ...this.descriptions]),
      makeTable("stts", lengths),
      ...(this.keys.length < this.sizes.length
        ? [
            makeTable(
              "stss",
              this.keys.map((key) => [key]),
            ),
          ]
        : []),
      makeTable(
        "stsc",
        this.chunks.map(({ samples, description }, index) => [index + 1, samples, description]),
      ),
      makeBox("stsz", [words([0, 0, this.sizes.length]), words(this.sizes)]),
      makeTable(
        "co64",
        this.chunks.map(({ offset }) => wide(dataAt + offset)),
      ),
    ];
  }
}

export class Mp4Joiner {
  private movieHeader: Box | undefined;
  private readonly tracks: Track[] = [];
  // As blobs, which a browser may keep on its disk.
  private readonly data: Blob[] = [];
  private dataSize = 0;

  /** It holds for the segments that follow. */
  addHeader(file: Bytes): void {
    const boxes = boxesIn(contentAt(file, "moov"));
    this.movieHeader ??= boxes.find(({ type }) => type === "mvhd");
    boxes
      .filter(({ type }) => type === "trak")
      .forEach((trak, index) => (this.tracks[index] ??= new Track(trak)).describeBy(trak));
  }

  /** It is moved forward by `earlierS`. */
  addSegment(file: Bytes, earlierS: number): void {
    const [moof, mdat] = boxesIn(file).filter(({ type }) => type === "moof" || type === "mdat");
    if (moof?.type !== "moof" || mdat?.type !== "mdat") throw new RangeError("a segment has no fragment");
    const base = this.dataSize + moof.at - (mdat.at + 8);
    for (const { content } of boxesIn(moof.content).filter(({ type }) => type === "traf")) {
      const track = this.tracks[new Fields(contentAt(content, "tfhd")).next() - 1];
      if (!track) throw new RangeError("a segment has a track that its header lacks");
      track.addFragment(content, base, earlierS);
    }
    this.data.push(new Blob([mdat.content]));
    this.dataSize += mdat.content.length;
  }

  finish(): Blob {
    const { movieHeader } = this;
    if (!movieHeader) throw new RangeError("it has no header");
    const timescale = timescaleOf(movieHeader.content);
    const text = (letters: string) => new TextEncoder().encode(letters);
    const headFor = (dataAt: number) => [
      makeBox("ftyp", [text("isom"), words([512]), text("isomiso2avc1mp41")]),
      makeBox("moov", [
        withDuration(movieHeader, timescale * Math.max(...this.tracks.map((track) => track.seconds))),
        ...this.tracks.map((track) => track.write(timescale, dataAt)),
      ]),
      ...[words([1]), text("mdat"), words(wide(16 + this.dataSize))],
    ];
    return new Blob([...headFor(new Blob(headFor(0)).size), ...this.data], { type: "video/mp4" });
  }
}
