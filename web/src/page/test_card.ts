// The synthetic codec has no pixels, so its picture is made from the verified frames themselves.
// It is drawn only when a frame is displayed: a freeze in the stream is a freeze here.
import { isKey } from "../terms";
import type { FrameNote, Picture, ViewerStatus } from "../terms";

type Canvas = CanvasRenderingContext2D;

const ink = { ground: "#0e141d", panel: "#161f2b", text: "#eef2f7", quiet: "#aab6c5", faint: "#3a4758" };
const kindInk = {
  inner: "#5ad1c0",
  spine: "#7aa7ff",
  anchor: "#fbbf24",
  sharedKey: "#fb8585",
  joinKey: "#fb8585",
};
const margin = 48;
const treeFrames = 40;
const chartFrames = 120;
const freezeMs = 250;

function write(canvas: Canvas, text: string, x: number, y: number, size: number, colour: string): void {
  canvas.font = `${size}px system-ui, "Liberation Sans", sans-serif`;
  canvas.fillStyle = colour;
  canvas.fillText(text, x, y);
}

function panel(canvas: Canvas, title: string, x: number, y: number, width: number, height: number): void {
  canvas.fillStyle = ink.panel;
  canvas.beginPath();
  canvas.roundRect(x, y, width, height, 14);
  canvas.fill();
  write(canvas, title, x + 24, y + 38, 20, ink.quiet);
}

function dot(canvas: Canvas, x: number, y: number, radius: number, colour: string, filled = true): void {
  canvas.beginPath();
  canvas.arc(x, y, radius, 0, 2 * Math.PI);
  canvas.fillStyle = filled ? colour : ink.panel;
  canvas.strokeStyle = colour;
  canvas.fill();
  canvas.stroke();
}

export class TestCard {
  static readonly width = 1600;
  static readonly height = 900;

  private frames: FrameNote[] = [];
  private gapsMs: number[] = [];
  private last: FrameNote | undefined;

  draw(canvas: Canvas, { frame, decoded }: Picture, status: ViewerStatus | undefined): void {
    const isRecent = (note: FrameNote) =>
      note.epoch === frame.epoch && note.capture > frame.capture - treeFrames;
    this.frames = [...this.frames, ...decoded].filter(isRecent);
    if (this.last)
      this.gapsMs = [...this.gapsMs.slice(1 - chartFrames), frame.orderedAt - this.last.orderedAt];
    this.last = frame;

    canvas.fillStyle = ink.ground;
    canvas.fillRect(0, 0, TestCard.width, TestCard.height);
    canvas.lineWidth = 2;
    write(canvas, `Frame ${frame.capture}`, margin, 84, 44, ink.text);
    write(canvas, `Synthetic stream · verified checksum ${frame.checksum}`, 884, 80, 21, ink.quiet);
    this.drawPendulums(canvas, frame);
    this.drawFigures(canvas, frame, status);
    this.drawGaps(canvas);
    this.drawTree(canvas, frame);
  }

  /** Smooth motion, in which the eye finds a missing frame at once. */
  private drawPendulums(canvas: Canvas, frame: FrameNote): void {
    panel(canvas, "Each position follows from the frame's number", margin, 116, 816, 400);
    const count = 28;
    for (let index = 0; index < count; index++) {
      const swing = Math.sin((2 * Math.PI * frame.capture * (count + index / 2)) / 2400);
      const [x, y] = [margin + 44 + index * 27, 338 + 140 * swing];
      const colour = `hsl(${168 + index * 3.5} 75% 68%)`;
      canvas.fillStyle = ink.faint;
      canvas.fillRect(x - 1, 338, 2, y - 338);
      dot(canvas, x, y, 9, colour);
    }
  }

  private drawFigures(canvas: Canvas, frame: FrameNote, status: ViewerStatus | undefined): void {
    const figures: [string, string][] = [
      ["Packet loss", `${(100 * (status?.loss ?? 0)).toFixed(1)}%`],
      ["Delay", `${(status?.delayMs ?? frame.delayMs).toFixed(0)} ms`],
      ["Freezes", String(status?.freezes ?? 0)],
    ];
    figures.forEach(([title, figure], index) => {
      const x = 884 + index * 229;
      panel(canvas, title, x, 116, 210, 130);
      write(canvas, figure, x + 24, 216, 44, ink.text);
    });
  }

  private drawGaps(canvas: Canvas): void {
    panel(canvas, "Time between pictures", 884, 266, 668, 250);
    const [left, floor, freezeHeight] = [908, 492, 150];
    canvas.fillStyle = ink.faint;
    canvas.fillRect(left, floor - freezeHeight, 620, 1);
    write(canvas, `${freezeMs} ms is a freeze`, left, floor - freezeHeight + 22, 16, ink.quiet);
    this.gapsMs.forEach((gapMs, index) => {
      const height = Math.min(1.15, gapMs / freezeMs) * freezeHeight;
      canvas.fillStyle = gapMs > freezeMs ? kindInk.sharedKey : kindInk.inner;
      canvas.fillRect(left + (index * 620) / chartFrames, floor - height, 3.5, height);
    });
  }

  private drawTree(canvas: Canvas, newest: FrameNote): void {
    panel(canvas, "Reference tree: each frame and the frame that it predicts from", margin, 536, 1504, 290);
    const [left, right, row] = [margin + 32, 1516, 776];
    const xOf = (capture: number) => right - ((newest.capture - capture) * (right - left)) / (treeFrames - 1);
    canvas.save();
    canvas.beginPath();
    canvas.rect(margin + 16, 590, 1472, 236);
    canvas.clip();
    for (const note of this.frames.filter(({ kind }) => !isKey(kind))) {
      const reach = (xOf(note.capture) - xOf(note.reference % 2 ** 32)) / 2;
      canvas.strokeStyle = kindInk[note.kind];
      canvas.beginPath();
      canvas.ellipse(
        xOf(note.capture) - reach,
        row,
        Math.abs(reach),
        Math.min(Math.abs(reach), 170),
        0,
        Math.PI,
        0,
      );
      canvas.stroke();
    }
    for (let back = 0; back < treeFrames; back++) dot(canvas, xOf(newest.capture - back), row, 2, ink.faint);
    for (const note of this.frames) {
      dot(canvas, xOf(note.capture), row, note.kind === "inner" ? 6 : 10, kindInk[note.kind], note.display);
      if (note.kind !== "inner")
        write(canvas, String(note.capture), xOf(note.capture) - 16, row + 34, 16, ink.quiet);
    }
    canvas.restore();

    const legend = Object.entries({
      inner: kindInk.inner,
      spine: kindInk.spine,
      anchor: kindInk.anchor,
      key: kindInk.sharedKey,
    });
    [...legend, ["not shown", ink.quiet] as const].forEach(([name, colour], index) => {
      dot(canvas, 990 + index * 108, 568, 6, colour, index < legend.length);
      write(canvas, name, 1004 + index * 108, 574, 18, ink.quiet);
    });
  }
}
