// What the class is to see: the screen, the camera, both of them, or the card of a pause.
import type { Source, View } from "../terms";
import { Montage, penOf } from "./montage";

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
  private readonly montage = new Montage();

  get showsBoth(): boolean {
    return this.shows("screen") && this.shows("camera") && this.frames.camera !== undefined;
  }

  shows(source: Source): boolean {
    return !this.isPaused && this.view !== (source === "screen" ? "alone" : "off");
  }

  put(source: Source, frame: VideoFrame | undefined): void {
    this.frames[source]?.close();
    this.frames[source] = frame;
    const { screen, camera } = this.frames;
    if (screen && camera && this.showsBoth) this.montage.shrink(screen, camera);
  }

  /** One at a time. A card has the size that is given. The caller closes the picture. */
  async draw(size: { width: number; height: number }): Promise<VideoFrame | undefined> {
    const { screen, camera } = this.frames;
    if (this.isPaused) return drawCard(size.width, size.height, "The instructor has paused the lecture");
    if (this.view === "alone") return camera?.clone() ?? drawCard(size.width, size.height, "");
    return screen && camera && this.view !== "off"
      ? this.montage.make(screen, camera, this.view)
      : screen?.clone();
  }
}
