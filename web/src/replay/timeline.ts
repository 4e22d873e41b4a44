// The row of controls that moves through a recording, and its slides.
import { element, setText } from "../page/dom";
import { clockOf } from "./cues";
import type { Cue } from "./cues";

export interface Moves {
  seek(toS: number): void;
  skip(byS: number): void;
  togglePause(): void;
  changeSpeed(): void;
  leave(): void;
  /** The student is about to use it. */
  prepare(): void;
}

export interface Place {
  positionS: number;
  lengthS: number;
  isLive: boolean;
  hasLive: boolean;
  isPaused: boolean;
  speed: number;
}

const skipS = 10;

export class Timeline {
  private readonly row = element("timeline", HTMLElement);
  private readonly slider = element("position", HTMLInputElement);
  private readonly preview = element("preview", HTMLElement);
  private readonly thumbnail = Object.assign(new Image(), { alt: "" });
  private readonly marks = element("marks", HTMLElement);
  private readonly pause = element("pause", HTMLButtonElement);
  private readonly speed = element("speed", HTMLButtonElement);
  private readonly live = element("go-live", HTMLButtonElement);
  private readonly toggle = element("slides-toggle", HTMLButtonElement);
  private readonly strip = element("slides", HTMLElement);
  /** The text of each is the address of its picture. */
  private slides: Cue[] = [];
  private isDragged = false;

  constructor(private readonly moves: Moves) {
    this.pause.onclick = () => moves.togglePause();
    element("back", HTMLButtonElement).onclick = () => moves.skip(-skipS);
    this.speed.onclick = () => moves.changeSpeed();
    this.live.onclick = () => moves.leave();
    this.toggle.onclick = () => {
      this.strip.hidden = !this.strip.hidden;
      this.toggle.setAttribute("aria-pressed", String(!this.strip.hidden));
      this.strip.querySelector("[aria-current=true]")?.scrollIntoView({ inline: "center" });
      moves.prepare();
    };
    this.slider.oninput = () => {
      this.isDragged = true;
      this.showPreview(this.slider.valueAsNumber);
    };
    this.slider.onchange = () => {
      moves.seek(this.slider.valueAsNumber);
      this.endDrag();
    };
    this.slider.onpointermove = ({ offsetX, buttons }) => {
      if (buttons === 0) this.showPreview((Number(this.slider.max) * offsetX) / this.slider.clientWidth);
    };
    // A drag that ends where it began gives no change.
    this.slider.onpointerleave = () => setTimeout(this.endDrag.bind(this), 100);
    for (const type of ["pointerenter", "focusin"]) this.row.addEventListener(type, () => moves.prepare());
    addEventListener("keydown", this.onKey.bind(this));
  }

  showsSlides(): boolean {
    return !this.strip.hidden;
  }

  show(place: Place | undefined): void {
    this.row.hidden = !place;
    if (!place) {
      if (this.showsSlides()) this.toggle.click();
      return;
    }
    const { positionS, lengthS, isLive, hasLive, isPaused, speed } = place;
    if (!this.isDragged) Object.assign(this.slider, { max: lengthS, value: positionS });
    const [position, length] = [clockOf(positionS), clockOf(lengthS)];
    this.slider.setAttribute("aria-valuetext", isLive ? "Live" : `${position} of ${length}`);
    setText(element("time", HTMLElement), isLive ? length : `${position} / ${length}`);
    this.pause.setAttribute("aria-pressed", String(isPaused));
    setText(this.speed, `${speed}×`);
    this.speed.setAttribute("aria-label", `Speed: ${speed}×`);
    this.speed.disabled = this.live.disabled = isLive;
    setText(this.live, hasLive ? "Live" : "Close");
    this.live.title = `${hasLive ? "Return to the live lecture" : "Close the recording"} (End)`;
    const current = this.slideAt(positionS);
    this.slides.forEach((slide, index) => {
      (this.marks.children[index] as HTMLElement).style.left = `${(100 * slide.fromS) / lengthS}%`;
      this.strip.children[index]?.setAttribute("aria-current", String(slide === current));
    });
  }

  /** Buttons that stay keep the focus. */
  setSlides(slides: Cue[]): void {
    const kept = this.slides.every(({ text }, index) => text === slides[index]?.text)
      ? this.slides.length
      : 0;
    if (kept === 0) for (const each of [this.strip, this.marks]) each.replaceChildren();
    for (const { fromS, text } of slides.slice(kept)) {
      const button = Object.assign(document.createElement("button"), {
        onclick: () => this.moves.seek(fromS),
      });
      button.append(
        Object.assign(new Image(), { loading: "lazy", alt: "The slide at", src: text }),
        clockOf(fromS),
      );
      this.strip.append(button);
      this.marks.append(document.createElement("i"));
    }
    this.slides = slides;
  }

  private slideAt(atS: number): Cue | undefined {
    return this.slides.filter(({ fromS }) => fromS <= atS + 0.1).at(-1) ?? this.slides[0];
  }

  private showPreview(atS: number): void {
    const slide = this.slideAt(atS);
    this.preview.hidden = false;
    this.preview.style.setProperty("--at", `${(100 * atS) / Number(this.slider.max)}%`);
    this.preview.prepend(this.thumbnail);
    this.thumbnail.hidden = !slide;
    if (slide && this.thumbnail.src !== slide.text) this.thumbnail.src = slide.text;
    setText(element("preview-time", HTMLElement), clockOf(Math.max(atS, 0)));
  }

  private endDrag(): void {
    this.isDragged = false;
    this.preview.hidden = true;
  }

  private onKey(event: KeyboardEvent): void {
    if (this.row.hidden || event.defaultPrevented || event.ctrlKey || event.metaKey || event.altKey) return;
    const owners = event.key === " " ? "button, section" : "#volume, section";
    if ((event.target as Element).closest(owners)) return;
    if (event.key === " " && !event.repeat) this.moves.togglePause();
    else if (event.key === "ArrowLeft") this.moves.skip(-skipS);
    else if (event.key === "ArrowRight") this.moves.skip(skipS);
    else if (event.key === "Home") this.moves.seek(0);
    else if (event.key === "End") this.moves.leave();
    else if (event.key === "Escape" && this.showsSlides()) this.toggle.click();
    else return;
    event.preventDefault();
  }
}
