// The class's questions, of which it sees only those that the instructor approves.
import { element, setText } from "../page/dom";
import { KeyedList, part, setIdle } from "../page/keyed_list";
import { Clerk } from "./clerk";
import { hourOf } from "./course";
import type { Course, Lecture } from "./course";
import type { ForumFeed, Question, QuestionState } from "./forum_feed";
import type { Line } from "./line";
import { saveTable } from "./save";

const verdicts = [
  { word: "approve", state: "approved", doing: "showing a question", done: "The class can see it." },
  { word: "answer", state: "answered", doing: "marking a question", done: "It is marked as answered." },
  { word: "dismiss", state: "dismissed", doing: "dismissing a question", done: "It is dismissed." },
];

function describe({ student, name, asked, votes, shared_link_votes }: Question): string {
  const shared = shared_link_votes > 0 ? `, ${shared_link_votes} by a shared link` : "";
  const upvotes = votes > 0 ? ` · ${votes} ${votes === 1 ? "upvote" : "upvotes"}${shared}` : "";
  // The marks keep a name that is written from the right from turning the rest around.
  return `\u2068${name || student || "Someone with a shared link"}\u2069 · ${hourOf(asked)}${upvotes}`;
}

export class QuestionsCard {
  private readonly clerk: Clerk;
  private readonly list = new KeyedList<Question>(
    element("questions", HTMLElement),
    element("question-row", HTMLTemplateElement),
    ({ question }) => question,
    this.fill.bind(this),
  );
  private readonly filters = [...element("filters", HTMLElement).querySelectorAll("input")];

  constructor(
    private readonly line: Line,
    private readonly course: Course,
    private readonly feed: ForumFeed,
    draw: () => void,
  ) {
    this.clerk = new Clerk(element("asking", HTMLElement), line, () => feed.refresh(), draw);
    element("filters", HTMLElement).onchange = draw;
  }

  show(lecture: Lecture): void {
    const { forum } = this.feed;
    const chosen = this.filters.find(({ checked }) => checked)?.value as QuestionState;
    const questions = forum?.questions.filter(({ state }) => state === chosen) ?? [];
    this.list.show(questions);
    for (const { value } of this.filters)
      setText(
        element(`count-${value}`, HTMLElement),
        forum?.counts[value as QuestionState].toLocaleString() ?? "",
      );
    setText(element("question-news", HTMLElement), forum?.counts.waiting ? "Questions are waiting." : "");
    const more = (forum?.counts[chosen] ?? 0) - questions.length;
    const rest = more > 0 ? `${more.toLocaleString()} more are in the download.` : "";
    setText(element("more-questions", HTMLElement), forum && questions.length === 0 ? "None." : rest);
    const download = element("questions-csv", HTMLElement);
    download.hidden = (forum?.questions.length ?? 0) === 0;
    download.onclick = () =>
      saveTable(
        this.line,
        this.clerk,
        `${this.feed.path}/questions.csv`,
        this.course.fileNameOf(lecture, "-questions.csv"),
      );
  }

  private fill(row: HTMLElement, question: Question): void {
    setText(part(row, "text"), question.text);
    setText(part(row, "about"), describe(question));
    part(row, "verdicts").setAttribute("aria-label", question.text);
    for (const { word, state, doing, done } of verdicts) {
      const button = part(row, word);
      const target = `${this.feed.path}/questions/${question.question}/${word}`;
      button.hidden = question.state === state;
      setIdle(button, this.clerk.isBusy);
      // The second press of a double click would meet the next question.
      button.onclick = ({ detail }) => detail < 2 && this.clerk.give({ target, doing, done });
    }
  }
}
