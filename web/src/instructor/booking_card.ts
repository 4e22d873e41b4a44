// The chosen lecture's times, its recording switch and its attendance.
import { element, setText } from "../page/dom";
import { setIdle } from "../page/keyed_list";
import { Clerk } from "./clerk";
import { hourOf, isOver, stateWords, timesOf } from "./course";
import type { Course, Lecture } from "./course";
import type { Line } from "./line";
import { saveTable } from "./save";

function recordingWords({ record, lit, unrecorded, state }: Lecture): [tone: string, word: string] {
  if (!record) return lit ? ["warn", "Still recording"] : ["over", "Not recorded"];
  if (unrecorded) return ["warn", "No recorder"];
  return state === "live" ? ["stop", "Recording"] : ["wait", "Will be recorded"];
}

function showBadge(id: string, [tone, word]: [string, string]): void {
  element(id, HTMLElement).dataset.tone = tone;
  setText(element(id, HTMLElement), word);
}

export class BookingCard {
  private readonly record = element("record", HTMLButtonElement);
  private readonly extend = element("extend", HTMLButtonElement);
  // Apart, so that no extension that waits keeps a lecture on the record.
  private readonly switcher: Clerk;
  private readonly extender: Clerk;
  private lecture: Lecture | undefined;

  constructor(
    line: Line,
    private readonly course: Course,
    draw: () => void,
  ) {
    const makeClerk = () => new Clerk(element("booking", HTMLElement), line, () => course.refresh(), draw);
    this.switcher = makeClerk();
    this.extender = makeClerk();
    // The second press of a double click may come after the first is done, and would undo it.
    this.record.onclick = ({ detail }) => detail < 2 && this.lecture && this.switchRecording(this.lecture);
    this.extend.onclick = ({ detail }) => detail < 2 && this.lecture && this.makeLonger(this.lecture);
    element("attendance", HTMLButtonElement).onclick = () => {
      if (!this.lecture) return;
      const name = course.fileNameOf(this.lecture, "-attendance.csv");
      void saveTable(line, this.extender, `/lectures/${this.lecture.lecture}/attendance`, name);
    };
  }

  show(lecture: Lecture): void {
    this.lecture = lecture;
    setText(element("title", HTMLElement), this.course.titleOf(lecture));
    setText(element("times", HTMLElement), timesOf(lecture) + (lecture.room && `, in ${lecture.room}`));
    showBadge("state", stateWords[lecture.state]);
    showBadge("recorded", recordingWords(lecture));
    setText(this.record, lecture.record ? "Turn recording off" : "Turn recording on");
    setIdle(this.record, this.switcher.isBusy);
    setIdle(this.extend, this.extender.isBusy);
    const present = element("present", HTMLAnchorElement);
    if (lecture.presenter_page) present.href = lecture.presenter_page;
    const { takes_attendance, recorders } = this.course;
    const isShown = {
      present: lecture.presenter_page !== "",
      recorded: !isOver(lecture),
      record: !isOver(lecture) && (recorders.length > 0 || lecture.record),
      longer: !isOver(lecture),
      attendance: takes_attendance && lecture.state !== "planned",
      "no-attendance": !takes_attendance && isOver(lecture),
    };
    for (const [id, is] of Object.entries(isShown)) element(id, HTMLElement).hidden = !is;
  }

  private switchRecording({ lecture, record }: Lecture): void {
    const word = record ? "off" : "on";
    void this.switcher.give({
      target: `/lectures/${lecture}/${record ? "no-record" : "record"}`,
      doing: `turning recording ${word}`,
      done: `Recording is ${word}.`,
    });
  }

  private makeLonger(lecture: Lecture): void {
    const minutes = Number(element("minutes", HTMLSelectElement).value);
    const until = new Date(Date.parse(lecture.until) + minutes * 60_000).toISOString().replace(/\.\d+/, "");
    void this.extender.give({
      target: `/lectures/${lecture.lecture}/extend`,
      fields: { until },
      doing: `extending it to ${hourOf(until)}`,
      done: `It now ends at ${hourOf(until)}.`,
    });
  }
}
