// Halves an I420 picture in its planes, which spares a browser with no GPU from colouring it at full size.
import { planeLayout } from "../terms";

interface Plane {
  offset: number;
  stride: number;
}

/** In place, to `width` by `height`. A row is written only where it has already been read. */
function halve(bytes: Uint8Array, { offset, stride }: Plane, width: number, height: number): void {
  for (let row = 0; row < height; row++) {
    const end = offset + row * stride + width;
    for (let to = end - width, from = offset + 2 * row * stride; to < end; to++, from += 2) {
      const upper = (bytes[from] ?? 0) + (bytes[from + 1] ?? 0);
      const lower = (bytes[from + stride] ?? 0) + (bytes[from + stride + 1] ?? 0);
      bytes[to] = (upper + lower + 2) >> 2;
    }
  }
}

export class Halver {
  private bytes = new Uint8Array();

  /** One call at a time. The first halving brings luma to the size of the colours, which lose nothing by it. */
  async halve(image: VideoFrame, halvings: number): Promise<VideoFrame> {
    let [width, height] = [image.displayWidth, image.displayHeight];
    const { planes, bytes } = planeLayout(width, height);
    if (this.bytes.length !== bytes) this.bytes = new Uint8Array(bytes);
    await image.copyTo(this.bytes);
    const layout = planes.map((plane) => ({ offset: plane.offset, stride: plane.width }));
    for (let step = 0; step < halvings; step++) {
      [width, height] = [width >> 1, height >> 1];
      for (const plane of step === 0 ? layout.slice(0, 1) : layout) halve(this.bytes, plane, width, height);
    }
    const size = { codedWidth: width, codedHeight: height };
    const colorSpace = image.colorSpace.toJSON();
    return new VideoFrame(this.bytes, { format: "I444", ...size, layout, colorSpace, timestamp: 0 });
  }
}
