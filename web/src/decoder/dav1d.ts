// The other side of src/apps/dav1d_wasm/exports.cpp.
import type { Planes } from "../terms";
import { planeLayout } from "../terms";

interface Exports {
  memory: WebAssembly.Memory;
  _initialize(): void;
  open(): number;
  input(size: number): number;
  decode(): number;
  width(): number;
  height(): number;
  plane(index: number): number;
  stride(index: number): number;
}

export class Dav1d {
  private packed = new Uint8Array();

  private constructor(private readonly module: Exports) {}

  static async start(code: BufferSource): Promise<Dav1d> {
    const notSupported = () => 58;
    const files = { fd_close: notSupported, fd_seek: notSupported, fd_write: notSupported };
    const { instance } = await WebAssembly.instantiate(code, { wasi_snapshot_preview1: files });
    const module = instance.exports as unknown as Exports;
    module._initialize();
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

  /**
   * The last that it decoded, in bytes that the next call uses again unless they were given away.
   * Firefox and WebKit misread planes with room between them, which is how dav1d keeps its own.
   */
  picture(): Planes {
    const [displayWidth, displayHeight] = [this.module.width(), this.module.height()];
    const { planes, bytes } = planeLayout(displayWidth, displayHeight);
    if (this.packed.length !== bytes) this.packed = new Uint8Array(bytes);
    const heap = new Uint8Array(this.module.memory.buffer);
    planes.forEach(({ offset, width, height }, plane) => {
      const stride = this.module.stride(plane);
      for (let row = 0, from = this.module.plane(plane); row < height; row++, from += stride)
        this.packed.set(heap.subarray(from, from + width), offset + row * width);
    });
    return { displayWidth, displayHeight, bytes: this.packed };
  }
}
