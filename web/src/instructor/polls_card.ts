// The chosen lecture's polls, with their answers as they come.
import { element, setText } from "../page/dom";
import { KeyedList, part, setIdle, stamp } from "../page/keyed_list";
import { showTally } from "../page/tally";
import { Clerk, isStored } from "./clerk";
import { confirmThat } from "./confirm";
import { isOver } from "./course";
import type { Course, Lecture } from "./course";
import type { ForumFeed, Poll } from "./forum_feed";
import type { Line } from "./line";
import { saveTable } from "./save";

const stateWords: Record<Poll["state"], [tone: string, word: string]> = {
  draft: ["over", "Draft"],
  open: ["live", "Open"],
  closed: ["over", "Closed"],
  shared: ["wait", "Results shown"],
};

const moves = [
  { word: "open", from: ["draft", "closed"], doing: "opening the poll", done: "The poll is open." },
  {
    word: "close",
    from: ["open"],
    doing: "closing the poll",
    done: "The poll is closed. Students who watch late can still answer for a moment.",
  },
  {
    word: "share",
    from: ["open", "closed"],
    doing: "showing the results",
    done: "The poll is closed, and the class can see its results.",
  },
];

function describe({ state, answers, shared_link_answers: shared }: Poll): string {
  if (state === "draft") return "";
  const count = `${answers.toLocaleString()} ${answers === 1 ? "answer" : "answers"}.`;
  const limit = "came by a shared link, which counts each browser once and cannot tell students apart.";
  return shared > 0 ? `${count} ${shared.toLocaleString()} ${limit}` : count;
}

export class PollsCard {
  private readonly clerk: Clerk;
  private readonly form = element("new-poll", HTMLFormElement);
  private readonly list = new KeyedList<Poll>(
    element("polls", HTMLElement),
    element("poll-row", HTMLTemplateElement),
    ({ poll }) => poll,
    this.fill.bind(this),
  );
  private isOn = false;

  constructor(
    private readonly line: Line,
    private readonly course: Course,
    private readonly feed: ForumFeed,
    draw: () => void,
  ) {
    this.clerk = new Clerk(element("polling", HTMLElement), line, () => feed.refresh(), draw);
    this.form.onsubmit = (event) => {
      event.preventDefault();
      void this.create(event.submitter?.id === "open-poll");
    };
  }

  show(lecture: Lecture): void {
    this.isOn = lecture.state === "open" || lecture.state === "live";
    const polls = this.feed.forum?.polls ?? [];
    this.list.show(polls);
    element("compose", HTMLElement).hidden = isOver(lecture);
    element("no-polls", HTMLElement).hidden = !isOver(lecture) || polls.length > 0;
    element("open-poll", HTMLElement).hidden = !this.isOn;
    for (const id of ["open-poll", "draft-poll"]) setIdle(element(id, HTMLElement), this.clerk.isBusy);
    for (const table of ["polls", "answers"]) {
      const download = element(`${table}-csv`, HTMLElement);
      download.hidden = polls.every(({ state }) => state === "draft");
      download.onclick = () =>
        saveTable(
          this.line,
          this.clerk,
          `${this.feed.path}/${table}.csv`,
          this.course.fileNameOf(lecture, `-${table}.csv`),
        );
    }
  }

  private async create(open: boolean): Promise<void> {
    const text = element("poll-text", HTMLInputElement).value.trim();
    const lines = element("poll-choices", HTMLTextAreaElement).value.split("\n");
    const status = await this.clerk.give({
      target: `${this.feed.path}/polls`,
      fields: { text, choices: lines.map((line) => line.trim()).filter(Boolean), open },
      doing: open ? "opening the poll" : "saving the poll",
      done: open ? "The poll is open." : "The draft is saved.",
    });
    if (isStored(status)) this.form.reset();
  }

  private fill(row: HTMLElement, poll: Poll): void {
    const path = `${this.feed.path}/polls/${poll.poll}`;
    const [tone, state] = stateWords[poll.state];
    setText(part(row, "text"), poll.text);
    setText(part(row, "state"), state);
    part(row, "state").dataset.tone = tone;
    setText(part(row, "about"), describe(poll));
    const choices = part(row, "choices");
    poll.choices.forEach((choice, at) => {
      const line =
        choices.children[at] ?? choices.appendChild(stamp(element("choice-row", HTMLTemplateElement)));
      setText(part(line as HTMLElement, "choice"), choice);
      showTally(line as HTMLElement, poll.state === "draft" ? undefined : poll.counts, at);
    });
    part(row, "moves").setAttribute("aria-label", poll.text);
    setText(part(row, "open"), poll.state === "draft" ? "Open" : "Open again");
    for (const { word, from, doing, done } of moves) {
      part(row, word).hidden = !this.isOn || !from.includes(poll.state);
      part(row, word).onclick = ({ detail }) =>
        detail < 2 && this.clerk.give({ target: `${path}/${word}`, doing, done });
    }
    part(row, "remove").onclick = async () => {
      if (
        !this.clerk.isBusy &&
        (await confirmThat("Remove this poll?", "Nobody can see it or its results afterwards.", "Remove"))
      )
        await this.clerk.give({
          target: `${path}/remove`,
          doing: "removing the poll",
          done: "The poll is removed.",
        });
    };
    for (const button of row.querySelectorAll("button")) setIdle(button, this.clerk.isBusy);
  }
}
