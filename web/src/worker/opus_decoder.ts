// The player's own Opus decoder. A packet takes so little time that it needs no Worker.
import { OgvDecoder } from "./ogv";
import type { Layout } from "./ogv";

/** Gives each channel's samples. */
export type DecodeOpus = (packet: Uint8Array) => Float32Array<ArrayBuffer>[];

const layout: Layout = {
  imports: { write: "a", seek: "b", grow: "c", close: "d", copy: "e", abort: "f" },
  exports: { memory: "i", construct: "j", init: "k", header: "l", decode: "m", malloc: "n", free: "o" },
};

function header(magic: string, ...fields: number[]): Uint8Array {
  return Uint8Array.of(...new TextEncoder().encode(magic), ...fields);
}

export async function loadOpus(): Promise<DecodeOpus> {
  let channels: Float32Array<ArrayBuffer>[] = [];
  const decoder: OgvDecoder = await OgvDecoder.load("opus.wasm", layout, {
    g: (addresses: number, count: number, samples: number) => {
      if (addresses === 0) return;
      const copy = (address: number) => new Float32Array(decoder.heap, address, samples).slice();
      channels = Array.from(new Uint32Array(decoder.heap, addresses, count), copy);
    },
    h: () => undefined,
  });
  // It expects the two headers of an Ogg file (RFC 7845): stereo at 48 kHz with nothing to skip, and no tags.
  decoder.give("header", header("OpusHead", 1, 2, 0, 0, 0x80, 0xbb, 0, 0, 0, 0, 0));
  decoder.give("header", header("OpusTags", 0, 0, 0, 0, 0, 0, 0, 0));
  return (packet) => {
    channels = [];
    decoder.give("decode", packet);
    return channels;
  };
}
