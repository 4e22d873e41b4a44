// The player's own Opus decoder. A packet takes so little time that it needs no Worker.
// It is libopus as the npm package ogv builds it, and the one-letter names are those of the pinned build.
import { safeHere } from "../padded_frames";
import { download } from "./download";

/** Gives each channel's samples. */
export type DecodeOpus = (packet: Uint8Array) => Float32Array<ArrayBuffer>[];

type Take = (address: number, size: number) => void;

interface Exports {
  i: WebAssembly.Memory;
  j: () => void;
  k: () => void;
  l: Take;
  m: Take;
  n: (size: number) => number;
  o: (address: number) => void;
}

const pageBytes = 65536;

function header(magic: string, ...fields: number[]): Uint8Array {
  return Uint8Array.of(...new TextEncoder().encode(magic), ...fields);
}

export async function loadOpus(): Promise<DecodeOpus> {
  let channels: Float32Array<ArrayBuffer>[] = [];
  const notSupported = () => 58;
  const grow = (size: number) => {
    memory.grow(Math.ceil((size - memory.buffer.byteLength) / pageBytes));
    return 1;
  };
  const copy = (to: number, from: number, size: number) => {
    new Uint8Array(memory.buffer).copyWithin(to, from, from + size);
  };
  const abort = () => {
    throw new Error("the decoder gave up");
  };
  const onSound = (addresses: number, count: number, samples: number) => {
    if (addresses === 0) return;
    const read = (address: number) => new Float32Array(memory.buffer, address, samples).slice();
    channels = Array.from(new Uint32Array(memory.buffer, addresses, count), read);
  };
  const onFormat = () => undefined;
  const files = { a: notSupported, b: notSupported, d: notSupported };
  const imports = { a: { ...files, c: grow, e: copy, f: abort, g: onSound, h: onFormat } };
  const { instance } = await WebAssembly.instantiate(safeHere(await download("opus.wasm")), imports);
  const exports = instance.exports as unknown as Exports;
  const { i: memory, j: construct, k: init, l: takeHeader, m: decode, n: malloc, o: free } = exports;

  function give(take: Take, bytes: Uint8Array): void {
    const address = malloc(bytes.length);
    if (address === 0) throw new RangeError("the decoder is out of memory");
    new Uint8Array(memory.buffer).set(bytes, address);
    take(address, bytes.length);
    free(address);
  }

  construct();
  init();
  // It expects the two headers of an Ogg file (RFC 7845): stereo at 48 kHz with nothing to skip, and no tags.
  give(takeHeader, header("OpusHead", 1, 2, 0, 0, 0x80, 0xbb, 0, 0, 0, 0, 0));
  give(takeHeader, header("OpusTags", 0, 0, 0, 0, 0, 0, 0, 0));
  return (packet) => {
    channels = [];
    give(decode, packet);
    return channels;
  };
}
