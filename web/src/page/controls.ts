// Buttons, keys and pointer.
import { element } from "./dom";
import type { Speaker } from "./speaker";

const idleMs = 3000;
const panStep = 80;
const panKeys: Record<string, [number, number] | undefined> = {
  ArrowLeft: [-panStep, 0],
  ArrowRight: [panStep, 0],
  ArrowUp: [0, -panStep],
  ArrowDown: [0, panStep],
};

function press(button: HTMLButtonElement, pressed: boolean): void {
  button.setAttribute("aria-pressed", String(pressed));
}

export class Controls {
  private readonly player = element("player", HTMLElement);
  private readonly stage = element("stage", HTMLElement);
  private readonly statistics = element("statistics", HTMLElement);
  private readonly unmute = element("unmute", HTMLButtonElement);
  private readonly mute = element("mute", HTMLButtonElement);
  private readonly zoom = element("zoom", HTMLButtonElement);
  private readonly inspect = element("inspect", HTMLButtonElement);
  private readonly fullscreen = element("fullscreen", HTMLButtonElement);
  private idleTimer: number | undefined;
  private wakeLock: Promise<WakeLockSentinel | undefined> | undefined;

  constructor(private readonly speaker: Speaker) {
    this.mute.onclick = () => {
      speaker.setMuted(!speaker.isMuted() && !speaker.needsGesture());
    };
    this.zoom.onclick = this.toggleZoom.bind(this);
    this.inspect.onclick = () => {
      this.statistics.hidden = !this.statistics.hidden;
      this.reflect();
    };
    this.fullscreen.onclick = this.stage.ondblclick = () => {
      if (document.fullscreenElement) void document.exitFullscreen();
      else if (document.fullscreenEnabled) void this.player.requestFullscreen();
    };
    this.fullscreen.hidden = !document.fullscreenEnabled;
    this.stage.onpointermove = ({ buttons, pointerType, movementX, movementY }) => {
      if (buttons === 1 && pointerType === "mouse") this.stage.scrollBy(-movementX, -movementY);
    };
    document.onfullscreenchange = this.reflect.bind(this);
    addEventListener("keydown", this.onKey.bind(this));
    addEventListener("click", speaker.wake.bind(speaker));
    for (const activity of ["pointermove", "pointerup", "keydown"])
      addEventListener(activity, this.rouse.bind(this));
    this.reflect();
  }

  update(live: boolean, hasPicture: boolean): void {
    if (!live || this.idleTimer === undefined) this.rouse();
    this.zoom.disabled = !hasPicture;
    this.unmute.hidden = !live || !this.speaker.needsGesture();
    this.keepAwake(hasPicture && !document.hidden);
    this.reflect();
  }

  private reflect(): void {
    this.mute.hidden = !this.speaker.hasSound();
    press(this.mute, this.speaker.isMuted() || this.speaker.needsGesture());
    press(this.zoom, this.player.classList.contains("zoomed"));
    press(this.inspect, !this.statistics.hidden);
    press(this.fullscreen, Boolean(document.fullscreenElement));
  }

  private toggleZoom(): void {
    this.player.classList.toggle("zoomed");
    const { scrollWidth, clientWidth, scrollHeight, clientHeight } = this.stage;
    this.stage.scrollTo((scrollWidth - clientWidth) / 2, (scrollHeight - clientHeight) / 2);
    this.reflect();
  }

  private onKey(event: KeyboardEvent): void {
    if (event.ctrlKey || event.metaKey || event.altKey) return;
    const buttons = [this.mute, this.zoom, this.inspect, this.fullscreen];
    const button = buttons.find((each) => each.getAttribute("aria-keyshortcuts") === event.key.toUpperCase());
    const pan = this.player.classList.contains("zoomed") ? panKeys[event.key] : undefined;
    if (pan) this.stage.scrollBy(...pan);
    else if (button && !button.hidden && !event.repeat) button.click();
    else if (event.key === "Escape" && !this.statistics.hidden) this.inspect.click();
    else return;
    event.preventDefault();
  }

  /** Shows the bar, which leaves a live picture again once the student keeps still. */
  private rouse(): void {
    this.player.classList.remove("idle");
    clearTimeout(this.idleTimer);
    this.idleTimer = setTimeout(() => {
      this.player.classList.add("idle");
    }, idleMs);
  }

  /** A canvas, unlike a video element, lets the display go to sleep. */
  private keepAwake(wanted: boolean): void {
    if (wanted && "wakeLock" in navigator) {
      this.wakeLock ??= navigator.wakeLock.request().catch(() => undefined);
    } else {
      void this.wakeLock?.then((lock) => lock?.release());
      this.wakeLock = undefined;
    }
  }
}
