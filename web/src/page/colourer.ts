// Turns planes into colours for a canvas. Firefox and WebKit take several times as long to do it themselves.
import { safeHere } from "../padded_frames";
import code from "colour.wasm";
import { planeLayout } from "../terms";
import type { Image } from "../terms";

interface Exports {
  memory: WebAssembly.Memory;
  colour(to: number, ...planesAndSize: number[]): void;
}

const pageBytes = 65536;

export class Colourer {
  private readonly module = new WebAssembly.Instance(new WebAssembly.Module(safeHere(code)))
    .exports as unknown as Exports;
  /** The module itself uses nothing beyond it. */
  private readonly start = this.module.memory.buffer.byteLength;

  /** One call at a time, on an I420 picture. The result is valid until the next. */
  async colour(image: Image, halves: boolean): Promise<ImageData> {
    const { memory } = this.module;
    const { displayWidth, displayHeight } = image;
    const { planes, bytes } = planeLayout(displayWidth, displayHeight);
    const [width, height] = [displayWidth >> Number(halves), displayHeight >> Number(halves)];
    const to = this.start + bytes;
    const lack = to + 4 * width * height + pageBytes - memory.buffer.byteLength;
    if (lack > 0) memory.grow(Math.ceil(lack / pageBytes));

    const input = new Uint8Array(memory.buffer, this.start, bytes);
    if ("bytes" in image) input.set(image.bytes);
    else await image.copyTo(input);
    const addresses = planes.map(({ offset }) => this.start + offset);
    this.module.colour(to, ...addresses, displayWidth, displayHeight, Number(halves));
    return new ImageData(new Uint8ClampedArray(memory.buffer, to, 4 * width * height), width, height);
  }
}
