// What the class is to see: the screen, the camera, both of them, or the card of a pause.
import type { Source, View } from "../terms";

// Of the screen's width. The preview's style has the same.
const cornerShare = 0.2;

function penOf(canvas: OffscreenCanvas): OffscreenCanvasRenderingContext2D {
  const pen = canvas.getContext("2d", { alpha: false });
  if (!pen) throw new Error("the browser has no canvas");
  return pen;
}

function drawCard(width: number, height: number, text: string): VideoFrame {
  const pen = penOf(new OffscreenCanvas(width, height));
  pen.fillStyle = "#141b25";
  pen.fillRect(0, 0, width, height);
  pen.fillStyle = "#eef2f7";
  pen.font = `${Math.round(width / 28)}px system-ui, sans-serif`;
  pen.textAlign = "center";
  pen.fillText(text, width / 2, height / 2);
  return new VideoFrame(pen.canvas, { timestamp: 0 });
}

export class Stage {
  view: View = "off";
  isPaused = false;
  private readonly frames: Partial<Record<Source, VideoFrame>> = {};
  private readonly both = penOf(new OffscreenCanvas(1, 1));

  get showsBoth(): boolean {
    return this.shows("screen") && this.shows("camera") && this.frames.camera !== undefined;
  }

  shows(source: Source): boolean {
    return !this.isPaused && this.view !== (source === "screen" ? "alone" : "off");
  }

  put(source: Source, frame: VideoFrame | undefined): void {
    const last = this.frames[source];
    const isSameShape =
      frame?.displayWidth === last?.displayWidth && frame?.displayHeight === last?.displayHeight;
    last?.close();
    this.frames[source] = frame;
    if (source === "screen" || !isSameShape) this.paintScreen();
  }

  setView(view: View): void {
    this.view = view;
    this.paintScreen();
  }

  /** A card has the size that is given. The caller closes the picture. */
  draw(size: { width: number; height: number }): VideoFrame | undefined {
    const { screen, camera } = this.frames;
    if (this.isPaused) return drawCard(size.width, size.height, "The instructor has paused the lecture");
    if (this.view === "alone") return camera?.clone() ?? drawCard(size.width, size.height, "");
    return screen && camera && this.view !== "off" ? this.addCamera(camera) : screen?.clone();
  }

  /** It is done as the screen comes, while the encoder is busy with the last picture. */
  private paintScreen(): void {
    const { screen, camera } = this.frames;
    if (!screen || !camera || this.view === "off" || this.view === "alone") return;
    const { displayWidth: width, displayHeight: height } = screen;
    const { canvas } = this.both;
    if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
    this.both.drawImage(screen, 0, 0);
  }

  private addCamera(camera: VideoFrame): VideoFrame {
    const { width, height } = this.both.canvas;
    const cameraWidth = Math.round(width * cornerShare);
    const cameraHeight = Math.round((cameraWidth * camera.displayHeight) / camera.displayWidth);
    const left = this.view === "left" ? 0 : width - cameraWidth;
    this.both.drawImage(camera, left, height - cameraHeight, cameraWidth, cameraHeight);
    return new VideoFrame(this.both.canvas, { timestamp: 0 });
  }
}
