// Buttons, keys and pointer.
import { Bar } from "./bar";
import { element } from "./dom";
import { FullScreen } from "./full_screen";
import { keepChoice, recallChoice } from "./preferences";
import type { Speaker } from "./speaker";
import type { Surface } from "./surface";
import { WakeLock } from "./wake_lock";
import { Zoom } from "./zoom";

const volumeKey = "holdfast-volume";
const panStep = 80;
const zoomStep = Math.SQRT2;
const doubleTapMs = 350;
const doubleTapReach = 40;
const arrows: Record<string, [number, number] | undefined> = {
  ArrowLeft: [-1, 0],
  ArrowRight: [1, 0],
  ArrowUp: [0, -1],
  ArrowDown: [0, 1],
};
const zoomKeys: Record<string, number | undefined> = { "+": zoomStep, "=": zoomStep, "-": 1 / zoomStep };

function press(button: HTMLButtonElement, pressed: boolean): void {
  button.setAttribute("aria-pressed", String(pressed));
}

/** The letter on the key. A layout with no Latin letters has them printed in their American places. */
function letterOf({ key, code }: KeyboardEvent): string | undefined {
  return /^[ -~]$/.test(key) ? key.toUpperCase() : /^Key(.)$/.exec(code)?.[1];
}

export class Controls {
  private readonly stage = element("stage", HTMLElement);
  private readonly statistics = element("statistics", HTMLElement);
  private readonly transcript = element("transcript", HTMLElement);
  private readonly read = element("transcript-toggle", HTMLButtonElement);
  private readonly earlier = element("earlier", HTMLButtonElement);
  private readonly unmute = element("unmute", HTMLButtonElement);
  private readonly mute = element("mute", HTMLButtonElement);
  private readonly volume = element("volume", HTMLInputElement);
  private readonly enlarge = element("zoom", HTMLButtonElement);
  private readonly inspect = element("inspect", HTMLButtonElement);
  private readonly fill = element("fullscreen", HTMLButtonElement);
  private readonly bar = new Bar();
  private readonly wakeLock = new WakeLock();
  private readonly zoom: Zoom;
  private readonly fullScreen: FullScreen;
  private percent = this.volume.valueAsNumber;
  private pointerType = "";
  private lastTap: MouseEvent | undefined;

  constructor(
    private readonly speaker: Speaker,
    surface: Surface,
  ) {
    this.zoom = new Zoom(surface);
    this.fullScreen = new FullScreen(surface);
    this.mute.onclick = this.toggleSound.bind(this);
    this.volume.oninput = () => this.setVolume(this.volume.valueAsNumber);
    this.enlarge.onclick = () => this.zoom.toggle();
    this.inspect.onclick = () => {
      this.statistics.hidden = !this.statistics.hidden;
    };
    this.fill.onclick = () => this.fullScreen.toggle();
    this.fill.hidden = !this.fullScreen.isOffered();
    this.stage.onpointerdown = ({ pointerType }) => (this.pointerType = pointerType);
    this.stage.onclick = this.onTap.bind(this);
    this.stage.ondblclick = () => {
      if (this.pointerType === "mouse") this.fullScreen.toggle();
    };
    // A control that kept a pointer's focus would take the arrows, and hold the bar in sight after any key.
    const bar = element("bar", HTMLElement);
    bar.onpointerup = bar.onclick = ({ type, detail }) => {
      if (type === "pointerup" || detail > 0) this.stage.focus({ preventScroll: true });
    };
    for (const id of ["transcript-lines", "slides"]) {
      element(id, HTMLElement).onclick = ({ detail, target }) => {
        if (detail > 0 && (target as Element).closest("button")) this.stage.focus({ preventScroll: true });
      };
    }
    document.onfullscreenchange = this.reflect.bind(this);
    addEventListener("keydown", this.onKey.bind(this));
    addEventListener("click", () => {
      speaker.wake();
      this.reflect();
    });
    const { percent } = recallChoice<{ percent: unknown }>(volumeKey);
    if (typeof percent === "number" && percent !== this.percent) this.setVolume(percent);
    this.reflect();
  }

  update(isPlaying: boolean, hasPicture: boolean): void {
    if (!isPlaying || !hasPicture) {
      this.bar.show();
      this.fullScreen.uncoverNotice();
    }
    this.enlarge.disabled = !hasPicture;
    this.unmute.hidden = !isPlaying || !this.speaker.needsGesture();
    this.wakeLock.want(hasPicture && !document.hidden);
    if (!hasPicture && this.zoom.isZoomed()) this.zoom.toggle();
    this.zoom.layOut();
    this.reflect();
  }

  private reflect(): void {
    this.mute.hidden = this.volume.hidden = !this.speaker.hasSound();
    press(this.mute, this.speaker.isMuted() || this.speaker.needsGesture());
    press(this.enlarge, this.zoom.isZoomed());
    press(this.inspect, !this.statistics.hidden);
    press(this.fill, this.fullScreen.isOn());
  }

  private toggleSound(): void {
    if (this.volume.valueAsNumber === 0) this.setVolume(50);
    else this.speaker.setMuted(!this.speaker.isMuted() && !this.speaker.needsGesture());
  }

  /** The ear hears the square as even steps. */
  private setVolume(percent: number): void {
    const staysMuted = this.speaker.isMuted() && percent <= this.percent;
    this.volume.valueAsNumber = percent;
    this.percent = this.volume.valueAsNumber;
    this.speaker.setVolume((this.percent / 100) ** 2);
    this.speaker.setMuted(staysMuted || this.percent === 0);
    this.volume.classList.add("used");
    keepChoice(volumeKey, { percent: this.percent });
  }

  /** Not every phone's browser reports a double tap. */
  private onTap(tap: MouseEvent): void {
    const last = this.lastTap;
    const isSecond =
      last !== undefined &&
      tap.timeStamp - last.timeStamp < doubleTapMs &&
      Math.hypot(tap.x - last.x, tap.y - last.y) < doubleTapReach;
    this.lastTap = isSecond || this.pointerType === "mouse" ? undefined : tap;
    if (isSecond) this.zoom.toggle(tap);
  }

  private onKey(event: KeyboardEvent): void {
    if (event.ctrlKey || event.metaKey || event.altKey) return;
    if (event.key !== "Escape" && (event.target as HTMLInputElement).type === "search") return;
    const buttons = Array.from(document.querySelectorAll<HTMLElement>("#bar button:not([hidden] *)"));
    const button = buttons.find((each) => each.getAttribute("aria-keyshortcuts") === letterOf(event));
    const hasOwnArrows = document.querySelector(":is(input, section):focus-within") !== null;
    const [x, y] = (hasOwnArrows ? undefined : arrows[event.key]) ?? [0, 0];
    const factor = zoomKeys[event.key];
    if ((x !== 0 || y !== 0) && this.zoom.isZoomed()) this.zoom.pan(x * panStep, y * panStep);
    else if (y !== 0 && !this.volume.hidden) this.setVolume(this.volume.valueAsNumber - 10 * y);
    else if (factor !== undefined) this.zoom.multiply(factor);
    else if (button && !button.hidden && !event.repeat) button.click();
    else if (event.key === "Escape" && this.earlier.getAttribute("aria-pressed") === "true")
      this.earlier.click();
    else if (event.key === "Escape" && !this.statistics.hidden) this.inspect.click();
    else if (event.key === "Escape" && !this.transcript.hidden) this.read.click();
    else return;
    event.preventDefault();
    this.reflect();
  }
}
