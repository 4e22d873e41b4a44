// The player's own Opus decoder, and the other side of src/apps/opus_wasm/exports.cpp.
// A packet takes so little time that it needs no Worker.
import { startLibrary } from "../library";
import type { Library } from "../library";
import { download } from "./download";

/** Gives each channel's samples, or no channel for a bad packet. An empty packet was lost, and is concealed. */
export type DecodeOpus = (packet: Uint8Array) => Float32Array<ArrayBuffer>[];

interface Exports extends Library {
  input(): number;
  output(): number;
  decode(size: number): number;
}

export async function loadOpus(): Promise<DecodeOpus> {
  const module = await startLibrary<Exports>(await download("opus.wasm"));
  const [input, output] = [module.input(), module.output()];
  return (packet) => {
    new Uint8Array(module.memory.buffer).set(packet, input);
    const count = module.decode(packet.length);
    return count > 0 ? [new Float32Array(module.memory.buffer, output, count).slice()] : [];
  };
}
