// The student's choice to do without the picture, and what each way downloads.
import type { ViewerStatus } from "../terms";
import { element } from "./dom";
import { keepChoice, recallChoice } from "./preferences";

const storageKey = "holdfast-sound-only";
// Any shorter measure is mostly of the first key frame.
const tellingMs = 20_000;

class Meter {
  bytes = 0;
  ms = 0;

  /** Until it has measured this lecture, it gives the figure of a usual one. */
  constructor(private readonly usualMegabytes: number) {}

  anHour(): string {
    const megabytes = this.ms < tellingMs ? this.usualMegabytes : (3.6 * this.bytes) / this.ms;
    return `${Number(megabytes.toPrecision(2)).toLocaleString("en")} MB`;
  }
}

export class SoundOnly {
  private readonly button = element("sound-only", HTMLButtonElement);
  private readonly full = new Meter(250);
  private readonly sound = new Meter(25);
  private last: { at: number; bytes: number } | undefined;
  isOn = recallChoice<{ on: unknown }>(storageKey).on === true;

  constructor(onSwitch: () => void) {
    this.button.setAttribute("aria-pressed", String(this.isOn));
    this.button.onclick = () => {
      this.isOn = !this.isOn;
      this.button.setAttribute("aria-pressed", String(this.isOn));
      keepChoice(storageKey, { on: this.isOn });
      onSwitch();
    };
  }

  update({ state, receivedBytes }: ViewerStatus, hasSound: boolean): void {
    const now = { at: performance.now(), bytes: receivedBytes };
    // A new Worker counts its bytes from nothing.
    if (this.last && now.bytes >= this.last.bytes && (state === "live" || state === "tooSlow")) {
      const meter = this.isOn ? this.sound : this.full;
      meter.bytes += now.bytes - this.last.bytes;
      meter.ms += now.at - this.last.at;
    }
    this.last = now;
    this.button.hidden = !hasSound && !this.isOn;
    this.button.title = `Sound only (A). ${this.costs()}`;
  }

  cost(): string {
    return (this.isOn ? this.sound : this.full).anHour();
  }

  costs(): string {
    return `About ${this.sound.anHour()} an hour, or ${this.full.anHour()} with the picture.`;
  }
}
