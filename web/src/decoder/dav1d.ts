// The other side of src/apps/dav1d_wasm/exports.cpp.
import { startLibrary } from "../library";
import type { Library } from "../library";
import type { Planes } from "../terms";
import { planeLayout } from "../terms";

interface Exports extends Library {
  open(): number;
  input(size: number): number;
  decode(): number;
  width(): number;
  height(): number;
  pack(bytes: number): number;
}

export class Dav1d {
  private constructor(private readonly module: Exports) {}

  static async start(code: BufferSource): Promise<Dav1d> {
    const module = await startLibrary<Exports>(code);
    if (!module.open()) throw new RangeError("the decoder is out of memory");
    return new Dav1d(module);
  }

  decode(temporalUnit: Uint8Array): void {
    const address = this.module.input(temporalUnit.length);
    if (address === 0) throw new RangeError("the decoder is out of memory");
    new Uint8Array(this.module.memory.buffer).set(temporalUnit, address);
    const error = this.module.decode();
    if (error !== 0) throw new Error(`the decoder failed with error ${error}`);
  }

  /** The last that it decoded, in bytes that are valid until the next call of any method. */
  picture(): Planes {
    const [displayWidth, displayHeight] = [this.module.width(), this.module.height()];
    const { bytes } = planeLayout(displayWidth, displayHeight);
    const address = this.module.pack(bytes);
    return { displayWidth, displayHeight, bytes: new Uint8Array(this.module.memory.buffer, address, bytes) };
  }
}
