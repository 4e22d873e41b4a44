// The overlay of figures, for the curious and for the help desk.
import type { ViewerStatus } from "../terms";
import { element, setText } from "./dom";

export interface Playback {
  picture: string;
  pictureLagMs: number;
  sound: string;
}

const rateWindowMs = 2000;

function ms(value: number): string {
  return `${value.toFixed(0)} ms`;
}

export class Statistics {
  private readonly list = element("figures", HTMLDListElement);
  private readonly cells = new Map<string, HTMLElement>();
  private recent: { at: number; status: ViewerStatus }[] = [];

  update(status: ViewerStatus, playback: Playback): void {
    const now = performance.now();
    const counts = (old: { at: number; status: ViewerStatus }) =>
      old.at > now - rateWindowMs && old.status.supportCode === status.supportCode;
    this.recent = this.recent.filter(counts);
    const [first] = this.recent;
    this.recent.push({ at: now, status });
    const perSecond = (field: "framesDisplayed" | "receivedBytes") =>
      first && now > first.at ? (1000 * (status[field] - first.status[field])) / (now - first.at) : 0;

    const figures = {
      "Support code": status.supportCode,
      Relay: status.seated ? `${status.relay}, as a ${status.member ? "member" : "guest"}` : "none",
      Transport: status.seated ? status.carrier : "none",
      Picture: playback.picture === "" ? "none" : playback.picture,
      Sound: playback.sound,
      "Frame rate": `${perSecond("framesDisplayed").toFixed(0)} a second`,
      "Bit rate": `${((8 * perSecond("receivedBytes")) / 1e6).toFixed(2)} Mbit/s`,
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
