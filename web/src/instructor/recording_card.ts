// The chosen lecture's recording: to play, hide, cut and download.
import { element, setText } from "../page/dom";
import { setIdle } from "../page/keyed_list";
import type { Recording } from "../replay/catalogue";
import { clockOf } from "../replay/cues";
import { Reel } from "../replay/reel";
import { Clerk, isStored } from "./clerk";
import { confirmThat } from "./confirm";
import { isOver } from "./course";
import type { Course, Lecture } from "./course";
import { fetchFilm } from "./film";
import type { Line } from "./line";
import { save } from "./save";

interface Copy extends Recording {
  hidden: boolean;
}

const conflict = 409;
const patienceMs = 5000;

async function copiesAt(recorder: string, lecture: string, ticket: string): Promise<Copy[]> {
  const query = new URLSearchParams({ ticket, lecture }).toString();
  const response = await fetch(`${recorder}/recordings?${query}`, {
    signal: AbortSignal.timeout(patienceMs),
  });
  if (!response.ok) throw new Error(`${recorder} answered with status ${response.status}`);
  const { recordings } = (await response.json()) as { recordings: Copy[] };
  return recordings
    .filter(({ seconds }) => seconds > 0)
    .map((each) => ({ ...each, url: recorder + each.url }));
}

export class RecordingCard {
  private readonly reel = new Reel();
  private readonly hide = element("hide", HTMLButtonElement);
  private readonly download = element("download", HTMLButtonElement);
  private readonly from = element("cut-from", HTMLInputElement);
  private readonly until = element("cut-until", HTMLInputElement);
  private readonly clerk: Clerk;
  private readonly downloads: Clerk;
  private lecture: Lecture | undefined;
  /** The longest first. Nothing until the recorders have been asked. */
  private copies: Copy[] | undefined;
  private isPartial = false;
  /** The instructor has been told that the recorder which is left may count its time otherwise. */
  private knowsOfOtherTimes = false;
  private isDownloading = false;
  private asked = 0;
  private heard = 0;

  constructor(
    private readonly line: Line,
    private readonly course: Course,
    private readonly draw: () => void,
  ) {
    const makeClerk = () => new Clerk(element("recording", HTMLElement), line, () => this.refresh(), draw);
    this.clerk = makeClerk();
    this.downloads = makeClerk();
    this.hide.onclick = ({ detail }) => detail < 2 && this.switchHiding();
    this.download.onclick = () => void this.saveFilm();
    element("play", HTMLButtonElement).onclick = () => this.play(0);
    this.reel.video.ontimeupdate = () => this.skipCuts();
    for (const field of [this.from, this.until])
      element(`${field.id}-here`, HTMLButtonElement).onclick = () => this.takeTime(field);
    element("cutting", HTMLFormElement).onsubmit = (event) => {
      event.preventDefault();
      if (!this.clerk.isBusy) void this.cut();
    };
  }

  async refresh(): Promise<void> {
    const id = this.lecture?.lecture;
    if (id === undefined) return;
    const number = (this.asked += 1);
    const lists = await Promise.all(
      this.course.recorders.map((each) => copiesAt(each, id, this.line.key).catch(() => undefined)),
    );
    if (number < this.heard || id !== this.lecture?.lecture) return;
    this.heard = number;
    this.isPartial = lists.includes(undefined);
    this.copies = lists.flatMap((list) => list ?? []).sort((a, b) => b.seconds - a.seconds);
    // A cut replaces the copy that it was playing.
    if (this.reel.hasFailed) this.play(this.reel.positionS(), this.reel.video.paused);
    this.draw();
  }

  show(lecture: Lecture): void {
    const isAnother = lecture.lecture !== this.lecture?.lecture;
    this.lecture = lecture;
    if (isAnother) this.forget();
    const copy = this.copies?.[0];
    element("recording", HTMLElement).hidden =
      !copy && (lecture.state === "planned" || this.course.recorders.length === 0);
    element("tools", HTMLElement).hidden = !copy;
    setText(element("recording-state", HTMLElement), this.describe(lecture));
    setText(this.hide, this.isHidden() ? "Show to students" : "Hide from students");
    setText(this.download, copy?.ended ? "Download" : "Download so far");
    for (const button of [this.hide, element("cut", HTMLElement)]) setIdle(button, this.clerk.isBusy);
    setIdle(this.download, this.isDownloading);
    const isPlaying = this.reel.url !== undefined;
    element("play", HTMLElement).hidden = isPlaying;
    for (const id of ["screen", "cut-from-here", "cut-until-here"])
      element(id, HTMLElement).hidden = !isPlaying;
  }

  private forget(): void {
    this.copies = undefined;
    this.knowsOfOtherTimes = false;
    this.reel.close();
    this.from.value = this.until.value = "";
    void this.refresh();
  }

  /** Only if no recorder that answers would give it to a student. */
  private isHidden(): boolean {
    return this.copies?.every(({ hidden }) => hidden) ?? false;
  }

  private describe(lecture: Lecture): string {
    const copy = this.copies?.[0];
    if (!this.copies) return "Asking the recorders…";
    if (!copy && this.isPartial) return "A recorder does not answer. This page keeps asking.";
    if (!copy) return isOver(lecture) ? "There is no recording." : "There is nothing to play yet.";
    const cuts = (copy.cuts ?? []).map(([from, until]) => `${clockOf(from)} to ${clockOf(until)}`);
    return [
      `${clockOf(copy.seconds)} ${copy.ended ? "long" : "so far"}.`,
      this.isHidden() ? "It is hidden from students." : "Students can play it.",
      cuts.length > 0 ? `Cut: ${cuts.join(", ")}.` : "",
    ].join(" ");
  }

  private play(atS: number, isPaused = false): void {
    const url = this.copies?.[0]?.url;
    if (url === undefined) return;
    const isFirst = this.reel.url === undefined;
    this.reel.video.autoplay = !isPaused;
    void this.reel.open(url, atS);
    this.draw();
    if (isFirst) element("screen", HTMLElement).focus();
  }

  private skipCuts(): void {
    const atS = this.reel.positionS();
    const cut = this.copies?.[0]?.cuts?.find(([from, until]) => from <= atS && atS < until - 0.1);
    if (cut && !this.reel.video.paused) this.reel.seek(cut[1]);
  }

  private takeTime(field: HTMLInputElement): void {
    // Never less than was seen.
    const atS = this.reel.positionS();
    field.value = clockOf(field === this.until ? Math.ceil(atS) : atS);
  }

  private switchHiding(): void {
    const shows = this.isHidden();
    void this.clerk.give({
      target: `/recordings/${this.lecture?.lecture}/${shows ? "show" : "hide"}`,
      doing: shows ? "showing the recording" : "hiding the recording",
      done: shows ? "Students can play it again." : "It is hidden.",
    });
  }

  private async cut(): Promise<void> {
    const fields = { from: this.from.value.trim(), until: this.until.value.trim() };
    const span = `${fields.from} to ${fields.until}`;
    const target = `/recordings/${this.lecture?.lecture}/cut${this.knowsOfOtherTimes ? "?anyway=1" : ""}`;
    const consequence = "Its picture, sound and captions are erased, and cannot be brought back.";
    if (!(await confirmThat(`Cut ${span} for good?`, consequence, "Cut"))) return;
    const status = await this.clerk.give({
      target,
      fields,
      doing: `cutting ${span}`,
      done: `${span} is cut.`,
    });
    this.knowsOfOtherTimes = status === conflict;
    if (isStored(status) || status === conflict) this.from.value = this.until.value = "";
    if (status === conflict) this.play(this.reel.positionS(), true);
  }

  private async saveFilm(): Promise<void> {
    const { lecture } = this;
    if (this.isDownloading || !lecture) return;
    const progress = element("progress", HTMLProgressElement);
    this.isDownloading = true;
    Object.assign(progress, { hidden: false, value: 0 });
    this.downloads.note("wait", "Downloading. Leave this page open.");
    try {
      await this.refresh();
      const copy = this.copies?.find((each) => each.lecture === lecture.lecture);
      if (!copy) throw new Error("no recorder offers it");
      const { film, captions } = await fetchFilm(copy, (share) => (progress.value = share));
      save(this.course.fileNameOf(lecture, ".mp4"), film);
      if (captions) save(this.course.fileNameOf(lecture, ".vtt"), captions);
      this.downloads.note("live", captions ? "Downloaded, with a file of captions." : "Downloaded.");
    } catch (error) {
      console.warn("The download failed", error);
      this.downloads.note(
        "stop",
        "Not downloaded. The recorder stopped answering, or the recording changed. Try again.",
      );
    }
    this.isDownloading = false;
    progress.hidden = true;
    this.draw();
  }
}
