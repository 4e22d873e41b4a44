// Puts the camera in a corner of the screen, in the screen's own pixel format. Through a canvas the whole screen
// would go to RGB and back, which takes longer than coding it.

// Of the screen's width. The preview's style has the same.
const cornerShare = 0.2;

/** Where a format keeps one of its three values, and how that follows from red, green and blue. */
interface Channel {
  plane: number;
  offset: number;
  /** The bytes from one of its samples to the next. */
  step: number;
  /** It has one sample for so many pixels each way. */
  span: 1 | 2;
  weights: [red: number, green: number, blue: number, base: number];
}

export function penOf(canvas: OffscreenCanvas): OffscreenCanvasRenderingContext2D {
  const pen = canvas.getContext("2d", { alpha: false, willReadFrequently: true });
  if (!pen) throw new Error("the browser has no canvas");
  return pen;
}

function channelsOf(format: VideoPixelFormat, { matrix, fullRange }: VideoColorSpaceInit): Channel[] {
  if (format === "RGBX") {
    return [0, 1, 2].map((offset) => {
      const [red = 0, green = 0, blue = 0] = [0, 1, 2].map((each) => Number(each === offset));
      return { plane: 0, offset, step: 4, span: 1, weights: [red, green, blue, 0] };
    });
  }
  const [r, g, b] = matrix === "bt709" ? [0.2126, 0.7152, 0.0722] : [0.299, 0.587, 0.114];
  const [luma, chroma, black] = fullRange ? [1, 1, 0] : [219 / 255, 224 / 255, 16];
  const [u, v] = [chroma / 2 / (1 - b), chroma / 2 / (1 - r)];
  const step = format === "NV12" ? 2 : 1;
  return [
    { plane: 0, offset: 0, step: 1, span: 1, weights: [luma * r, luma * g, luma * b, black] },
    { plane: 1, offset: 0, step, span: 2, weights: [-u * r, -u * g, u * (1 - b), 128] },
    { plane: 3 - step, offset: step - 1, step, span: 2, weights: [v * (1 - r), -v * g, -v * b, 128] },
  ];
}

function even(length: number): number {
  return 2 * Math.floor(length / 2);
}

/** A browser may leave a large screen as it is, and only state a smaller size to show it at. */
function sizeOf({ visibleRect }: VideoFrame): { width: number; height: number } {
  return visibleRect ?? { width: 0, height: 0 };
}

export class Montage {
  private shrunk: { camera: VideoFrame; image: ImageData } | undefined;
  private readonly corner = penOf(new OffscreenCanvas(1, 1));
  private bytes = new Uint8ClampedArray();

  /** One at a time. The caller may close its two frames at once, and must close the new one. */
  async make(screen: VideoFrame, camera: VideoFrame, side: "left" | "right"): Promise<VideoFrame> {
    const { width, height } = sizeOf(screen);
    const { displayWidth, displayHeight } = screen;
    const image = this.shrink(screen, camera);
    const format = screen.format === "I420" || screen.format === "NV12" ? screen.format : "RGBX";
    const options: VideoFrameCopyToOptions = format === "RGBX" ? { format } : {};
    const colorSpace: VideoColorSpaceInit = format === "RGBX" ? {} : screen.colorSpace.toJSON();
    const size = screen.allocationSize(options);
    if (this.bytes.length !== size) this.bytes = new Uint8ClampedArray(size);
    const held = screen.clone();
    const layout = await held.copyTo(this.bytes, options).finally(() => held.close());
    const [left, top] = [side === "left" ? 0 : even(width - image.width), even(height - image.height)];
    for (const channel of channelsOf(format, colorSpace)) {
      const { offset = 0, stride = 0 } = layout[channel.plane] ?? {};
      const first = offset + channel.offset + (top * stride + left * channel.step) / channel.span;
      this.paint(image, channel, first, stride);
    }
    const shape = {
      format,
      layout,
      codedWidth: width,
      codedHeight: height,
      displayWidth,
      displayHeight,
      timestamp: 0,
    } as const;
    return new VideoFrame(this.bytes, format === "RGBX" ? shape : { ...shape, colorSpace });
  }

  /** This is most of the work. Called early, it is done while the encoder has the last picture. */
  shrink(screen: VideoFrame, camera: VideoFrame): ImageData {
    const shape = camera.displayWidth / camera.displayHeight;
    const exact = Math.min(sizeOf(screen).width * cornerShare, sizeOf(screen).height * shape);
    const [width, height] = [Math.max(even(exact), 2), Math.max(even(exact / shape), 2)];
    if (this.shrunk?.camera === camera && this.shrunk.image.width === width) return this.shrunk.image;
    const { canvas } = this.corner;
    if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
    this.corner.drawImage(camera, 0, 0, width, height);
    this.shrunk = { camera, image: this.corner.getImageData(0, 0, width, height) };
    return this.shrunk.image;
  }

  private paint({ width, height, data }: ImageData, channel: Channel, first: number, stride: number): void {
    const { bytes } = this;
    const { step, span, weights } = channel;
    const [red, green, blue, base] = weights;
    for (let y = 0; y < height; y += span) {
      let to = first + (y / span) * stride;
      for (let from = 4 * y * width, end = from + 4 * width; from < end; from += 4 * span, to += step)
        bytes[to] =
          base + red * (data[from] ?? 0) + green * (data[from + 1] ?? 0) + blue * (data[from + 2] ?? 0);
    }
  }
}
