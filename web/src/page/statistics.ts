// The overlay of figures, for the curious and for the help desk.
import type { ViewerStatus } from "../terms";
import { element, setText } from "./dom";

export interface Playback {
  picture: string;
  decoder: string;
  pictureLagMs: number;
  painted: number;
  sound: string;
  anHour: string;
}

interface Totals {
  at: number;
  painted: number;
  bytes: number;
}

const rateWindowMs = 2000;

function ms(value: number): string {
  return `${value.toFixed(0)} ms`;
}

export class Statistics {
  private readonly list = element("figures", HTMLDListElement);
  private readonly cells = new Map<string, HTMLElement>();
  private recent: Totals[] = [];

  update(status: ViewerStatus, playback: Playback): void {
    const now = { at: performance.now(), painted: playback.painted, bytes: status.receivedBytes };
    // A new Worker counts its bytes from nothing.
    this.recent = [
      ...this.recent.filter(({ at, bytes }) => at > now.at - rateWindowMs && bytes <= now.bytes),
      now,
    ];
    const [first = now] = this.recent;
    const perSecond = (total: keyof Totals) =>
      (1000 * (now[total] - first[total])) / Math.max(now.at - first.at, 1);

    const figures = {
      "Support code": status.supportCode,
      Relay: status.seated ? `${status.relay}, as a ${status.member ? "member" : "guest"}` : "none",
      Transport: status.seated ? status.carrier : "none",
      Picture: playback.picture === "" ? "none" : playback.picture,
      Decoder: playback.decoder,
      Sound: playback.sound,
      "Frame rate": `${perSecond("painted").toFixed(0)} a second`,
      "Bit rate": `${((8 * perSecond("bytes")) / 1e6).toFixed(2)} Mbit/s`,
      Download: `${playback.anHour} an hour`,
      Delay: ms(status.delayMs + playback.pictureLagMs),
      "Round trip": ms(status.roundTripMs),
      "Packet loss": `${(100 * status.loss).toFixed(1)}%`,
      Freezes: String(status.freezes),
      "Longest gap": ms(status.longestGapMs),
      "Frames verified": String(status.framesVerified),
      "Checksum failures": String(status.checksumFailures),
      "Key frames": String(status.keys),
    };
    for (const [name, figure] of Object.entries(figures)) setText(this.cell(name), figure);
  }

  private cell(name: string): HTMLElement {
    let cell = this.cells.get(name);
    if (!cell) {
      setText(this.list.appendChild(document.createElement("dt")), name);
      cell = this.list.appendChild(document.createElement("dd"));
      this.cells.set(name, cell);
    }
    return cell;
  }
}
