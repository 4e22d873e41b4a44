// The boxes of an MP4 file (ISO/IEC 14496-12). Whatever is damaged throws a RangeError.

export type Bytes = Uint8Array<ArrayBuffer>;

export interface Box {
  type: string;
  /** Where it begins in the bytes that it was read from. */
  at: number;
  whole: Bytes;
  content: Bytes;
}

export function viewOf(bytes: Bytes): DataView {
  return new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
}

export function boxesIn(bytes: Bytes): Box[] {
  const boxes: Box[] = [];
  for (let at = 0; at < bytes.length;) {
    const size = viewOf(bytes).getUint32(at);
    if (size < 8 || at + size > bytes.length) throw new RangeError("a box does not fit its file");
    const whole = bytes.subarray(at, at + size);
    boxes.push({ type: String.fromCharCode(...whole.subarray(4, 8)), at, whole, content: whole.subarray(8) });
    at += size;
  }
  return boxes;
}

/** The content of the first box at that path. */
export function contentAt(bytes: Bytes, ...path: string[]): Bytes {
  return path.reduce((outer, type) => {
    const box = boxesIn(outer).find((each) => each.type === type);
    if (!box) throw new RangeError(`there is no ${type} box`);
    return box.content;
  }, bytes);
}

export function words(numbers: number[]): Bytes {
  const bytes = new Uint8Array(4 * numbers.length);
  const view = viewOf(bytes);
  numbers.forEach((number, index) => view.setUint32(4 * index, number));
  return bytes;
}

/** As two words. */
export function wide(number: number): number[] {
  return [Math.floor(number / 2 ** 32), number % 2 ** 32];
}

export function makeBox(type: string, parts: Bytes[]): Bytes {
  const bytes = new Uint8Array(parts.reduce((size, part) => size + part.length, 8));
  bytes.set([...words([bytes.length]), ...new TextEncoder().encode(type)]);
  parts.reduce((at, part) => (bytes.set(part, at), at + part.length), 8);
  return bytes;
}

/** A box that is a version, a count and so many rows. */
export function makeTable(type: string, rows: number[][]): Bytes {
  return makeBox(type, [words([0, rows.length]), words(rows.flat())]);
}

/** Reads the optional fields of a box, in their order. */
export class Fields {
  private readonly view: DataView;
  private at = 4;

  constructor(content: Bytes) {
    this.view = viewOf(content);
  }

  next(): number {
    return this.view.getUint32((this.at += 4) - 4);
  }

  /** Nothing unless the box has that flag. */
  with(flag: number): number | undefined {
    return this.view.getUint32(0) & flag ? this.next() : undefined;
  }
}
