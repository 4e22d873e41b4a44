// Shows the bar, and takes it off a playing picture once the student keeps still.
import { element } from "./dom";

const idleMs = 3000;

export class Bar {
  private readonly player = element("player", HTMLElement);
  private readonly bar = element("bar", HTMLElement);
  private timer: number | undefined;
  /** CSS's :hover would also hold the bar after a tap. */
  private isUnderMouse = false;

  constructor() {
    addEventListener("pointermove", ({ pointerType, target }) => {
      const isOnBar = this.bar.contains(target as Node);
      this.isUnderMouse = pointerType === "mouse" && isOnBar;
      if (pointerType === "mouse" || isOnBar) this.show();
    });
    this.bar.onpointerleave = () => (this.isUnderMouse = false);
    // A tap's click comes after the finger has lifted, and would press a button that had appeared by then.
    addEventListener("click", this.show.bind(this));
    addEventListener("keydown", this.show.bind(this));
    this.show();
  }

  show(): void {
    this.player.classList.remove("idle");
    clearTimeout(this.timer);
    this.timer = setTimeout(() => {
      if (this.isUnderMouse) this.show();
      else this.player.classList.add("idle");
    }, idleMs);
  }
}
