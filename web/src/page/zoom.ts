// Enlarges the picture inside the stage, which scrolls. So a finger pans it with the browser's own inertia.
import { element } from "./dom";

interface Point {
  x: number;
  y: number;
}

const leastStep = 2;
const mostLevel = 12;
// A wheel's notch is 100 or more, and a trackpad's pinch comes in many small steps.
const wheelPerDoubling = 70;
const maxWheelStep = 25;

/** Safari's own event for a pinch on a trackpad. */
interface GestureEvent extends MouseEvent {
  scale: number;
}

function pinchOf({ touches }: TouchEvent): (Point & { span: number }) | undefined {
  const [a, b] = touches;
  if (!a || !b) return undefined;
  const span = Math.max(Math.hypot(a.clientX - b.clientX, a.clientY - b.clientY), 1);
  return { x: (a.clientX + b.clientX) / 2, y: (a.clientY + b.clientY) / 2, span };
}

export class Zoom {
  private readonly player = element("player", HTMLElement);
  private readonly stage = element("stage", HTMLElement);
  private readonly picture = element("picture", HTMLElement);
  /** 1 fits the picture to the stage. */
  private level = 1;
  private pinch: ReturnType<typeof pinchOf>;
  private gestureScale = 1;
  /** What is in the middle of a window of that size, in shares of the picture. */
  private place = { x: 0.5, y: 0.5, window: "" };

  constructor(private readonly source: { width: number; height: number }) {
    const active = { passive: false };
    for (const type of ["touchstart", "touchmove", "touchend", "touchcancel"] as const)
      this.stage.addEventListener(type, this.onTouch.bind(this), active);
    this.stage.addEventListener("wheel", this.onWheel.bind(this), active);
    for (const type of ["gesturestart", "gesturechange"])
      this.stage.addEventListener(type, (event) => this.onGesture(event as GestureEvent));
    this.stage.onpointermove = ({ buttons, pointerType, movementX, movementY }) => {
      if (buttons === 1 && pointerType === "mouse") this.pan(-movementX, -movementY);
    };
    this.stage.onscroll = this.layOut.bind(this);
    addEventListener("resize", this.layOut.bind(this));
  }

  isZoomed(): boolean {
    return this.level > 1.001;
  }

  /** Goes to one pixel of the display for each of the lecture's, where that is enough larger. */
  toggle(around?: Point): void {
    const actualSize = 1 / (this.fit() * devicePixelRatio);
    this.set(this.isZoomed() ? 1 : Math.max(actualSize, leastStep), around);
  }

  multiply(factor: number, around?: Point): void {
    this.set(this.level * factor, around);
  }

  pan(x: number, y: number): void {
    this.stage.scrollBy(x, y);
  }

  /** Also to be called when the lecture's size may have changed. */
  layOut(): void {
    const scale = this.fit() * this.level;
    this.player.classList.toggle("zoomed", this.isZoomed());
    this.picture.style.width = this.isZoomed() ? `${this.source.width * scale}px` : "";
    this.picture.style.height = this.isZoomed() ? `${this.source.height * scale}px` : "";
    this.keepPlace();
  }

  /** Through a change of the window, as when a phone is turned. */
  private keepPlace(): void {
    const { x, y, width, height } = this.picture.getBoundingClientRect();
    const middle = {
      x: (this.stage.offsetWidth / 2 - x) / width,
      y: (this.stage.offsetHeight / 2 - y) / height,
    };
    const window = `${this.stage.offsetWidth}x${this.stage.offsetHeight}`;
    if (this.isZoomed() && window !== this.place.window) {
      this.pan((this.place.x - middle.x) * width, (this.place.y - middle.y) * height);
      this.place.window = window;
    } else {
      this.place = { ...middle, window };
    }
  }

  private fit(): number {
    return Math.min(this.stage.offsetWidth / this.source.width, this.stage.offsetHeight / this.source.height);
  }

  /** The part of the lecture that is at `around` stays there. */
  private set(
    level: number,
    around: Point = { x: this.stage.offsetWidth / 2, y: this.stage.offsetHeight / 2 },
  ): void {
    if (this.source.width === 0) return;
    const middle = () => {
      const { x, y, width, height } = this.picture.getBoundingClientRect();
      return { x: x + width / 2, y: y + height / 2 };
    };
    const [before, former] = [middle(), this.level];
    this.level = Math.max(1, Math.min(level, mostLevel));
    this.layOut();
    const [after, growth] = [middle(), this.level / former];
    const shift = (axis: keyof Point) => after[axis] + (around[axis] - before[axis]) * growth - around[axis];
    this.pan(shift("x"), shift("y"));
    this.keepPlace();
  }

  private onTouch(event: TouchEvent): void {
    const before = this.pinch;
    const now = (this.pinch = pinchOf(event));
    if (!now) return;
    if (event.cancelable) event.preventDefault();
    if (!before || event.type !== "touchmove") return;
    this.multiply(now.span / before.span, before);
    this.pan(before.x - now.x, before.y - now.y);
  }

  private onWheel(event: WheelEvent): void {
    if (!event.ctrlKey) return;
    event.preventDefault();
    const step = Math.max(-maxWheelStep, Math.min(event.deltaY, maxWheelStep));
    this.multiply(2 ** (-step / wheelPerDoubling), event);
  }

  private onGesture(event: GestureEvent): void {
    event.preventDefault();
    if (event.type === "gesturechange" && !this.pinch)
      this.multiply(event.scale / this.gestureScale, { x: event.clientX, y: event.clientY });
    this.gestureScale = event.scale;
  }
}
