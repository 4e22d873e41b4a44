// The panel in which a student answers a poll, asks questions and upvotes those of the class.
import { element, setText } from "./dom";
import { explain, maxQuestionLength } from "./forum";
import type { Forum, ForumView, OwnPost } from "./forum";
import { KeyedList, part, setIdle } from "./keyed_list";
import { showTally } from "./tally";

type Poll = NonNullable<ForumView["poll"]>;
type Question = ForumView["questions"][number];

function isRefused(post: OwnPost | undefined): boolean {
  return post !== undefined && post.outcome !== "pending" && post.outcome !== "stored";
}

function isMade(post: OwnPost | undefined): boolean {
  return post !== undefined && !isRefused(post);
}

function listOf<Item>(
  id: string,
  keyOf: (item: Item) => string,
  fill: (row: HTMLElement, item: Item) => void,
) {
  return new KeyedList(element(id, HTMLElement), element(`${id}-row`, HTMLTemplateElement), keyOf, fill);
}

export class ForumPanel {
  private readonly panel = element("forum", HTMLElement);
  private readonly toggle = element("forum-toggle", HTMLButtonElement);
  private readonly ballot = element("poll", HTMLFormElement);
  private readonly box = element("ask-text", HTMLTextAreaElement);
  private readonly choices = listOf<[Poll, number]>(
    "choices",
    ([{ id }, at]) => `${id} ${at}`,
    this.fillChoice.bind(this),
  );
  private readonly asked = listOf<OwnPost>("asked", ({ topic }) => topic, this.fillAsked.bind(this));
  private readonly questions = listOf<Question>("questions", ({ id }) => id, this.fillQuestion.bind(this));
  /** Of the poll, as it was last announced. */
  private news = "";
  private isOver = false;

  constructor(private readonly forum: Forum) {
    forum.onChange(this.render.bind(this));
    this.toggle.onclick = () => {
      this.setOpen(this.panel.hidden);
      this.panel.focus();
    };
    element("forum-close", HTMLElement).onclick = () => this.setOpen(false);
    this.panel.onkeydown = this.onKey.bind(this);
    this.ballot.onsubmit = this.answer.bind(this);
    element("ask", HTMLFormElement).onsubmit = this.ask.bind(this);
    this.box.oninput = this.count.bind(this);
  }

  /** Nothing can be sent once the lecture has ended, or while the student is revoked. */
  setOver(isOver: boolean): void {
    if (isOver === this.isOver) return;
    this.isOver = isOver;
    this.render();
  }

  private setOpen(isOpen: boolean): void {
    if (!isOpen && this.panel.contains(document.activeElement)) element("stage", HTMLElement).focus();
    this.panel.hidden = !isOpen;
    this.toggle.setAttribute("aria-pressed", String(isOpen));
    this.toggle.hidden = this.isOver && !isOpen;
  }

  private onKey(event: KeyboardEvent): void {
    const isInBox = event.target === this.box;
    // The player's own keys would otherwise act on what is typed.
    if (isInBox || !/^[a-z]$/i.test(event.key)) event.stopPropagation();
    if (event.isComposing) return;
    if (event.key === "Escape") this.setOpen(false);
    if (isInBox && event.key === "Enter") this.ask(event);
  }

  private excess(): number {
    return Array.from(this.box.value.replace(/\s+/g, " ").trim()).length - maxQuestionLength;
  }

  private count(): void {
    this.box.setAttribute("aria-invalid", String(this.excess() > 0));
    const words = `That is too long: a question may have ${maxQuestionLength} characters.`;
    setText(element("ask-fault", HTMLElement), this.excess() > 0 ? words : "");
  }

  private ask(event: Event): void {
    event.preventDefault();
    if (this.excess() > 0) return;
    this.forum.ask(this.box.value);
    this.box.value = "";
  }

  private answer(event: Event): void {
    event.preventDefault();
    const { poll } = this.forum.view();
    const choice = new FormData(this.ballot).get("choice");
    if (!poll || choice === null) return;
    // Its buttons are about to be disabled, and would drop the focus.
    element("poll-outcome", HTMLElement).focus();
    this.forum.answer(poll.id, Number(choice));
  }

  private render(): void {
    const { isOffered, poll, questions, asked } = this.forum.view();
    this.toggle.hidden = !isOffered || (this.isOver && this.panel.hidden);
    this.ballot.hidden = !poll;
    if (poll) this.showPoll(poll);
    element("ask", HTMLElement).hidden = this.isOver;
    this.asked.show(asked.filter(({ topic }) => !questions.some(({ id }) => id === topic)).reverse());
    this.questions.show(questions);
    this.announce(poll);
  }

  /** A poll opens the panel once, and leaves the focus where it is. */
  private announce(poll: Poll | undefined): void {
    const words = poll?.counts ? "The poll's results are in" : poll?.isOpen ? "A poll is open" : "";
    const news = `${poll?.id} ${words}`;
    if (news === this.news) return;
    this.news = news;
    setText(element("forum-news", HTMLElement), words && `${words}: ${poll?.text}`);
    if (words === "" || this.isOver || (poll?.isOpen && isMade(poll.own))) return;
    this.setOpen(true);
    if (document.activeElement !== this.box) this.panel.scrollTop = 0;
  }

  private mayAnswer({ isOpen, own }: Poll): boolean {
    return isOpen && !isMade(own) && !this.isOver;
  }

  private showPoll(poll: Poll): void {
    setText(element("poll-text", HTMLElement), poll.text);
    setText(
      element("poll-state", HTMLElement),
      poll.counts ? "Results" : poll.isOpen ? "Poll" : "Poll, closed",
    );
    this.choices.show(poll.choices.map((_, at) => [poll, at]));
    element("poll-send", HTMLElement).hidden = !this.mayAnswer(poll);
    const counted = `Your answer is counted: ${poll.choices[poll.own?.choice ?? 0]}`;
    this.showOutcome(element("poll-outcome", HTMLElement), poll.own, counted);
  }

  private showOutcome(line: HTMLElement, post: OwnPost | undefined, stored: string): void {
    line.dataset.tone = post?.outcome === "stored" ? "live" : isRefused(post) ? "stop" : "warn";
    if (!post) setText(line, "");
    else if (post.outcome !== "pending")
      setText(line, post.outcome === "stored" ? stored : explain(post.outcome));
    else
      setText(
        line,
        this.isOver ? "Not confirmed, and it cannot be sent any more." : `Pending. ${explain(post.outcome)}`,
      );
  }

  private fillChoice(row: HTMLElement, [poll, at]: [Poll, number]): void {
    const radio = part(row, "radio") as HTMLInputElement;
    Object.assign(radio, { value: at, disabled: !this.mayAnswer(poll) });
    if (radio.disabled) radio.checked = isMade(poll.own) && poll.own?.choice === at;
    setText(part(row, "text"), poll.choices[at] ?? "");
    showTally(row, poll.counts, at);
  }

  private fillAsked(row: HTMLElement, post: OwnPost): void {
    setText(part(row, "text"), post.text);
    this.showOutcome(part(row, "outcome"), post, "Your instructor has it.");
    part(row, "again").hidden = post.outcome !== "tooFast" || this.isOver;
    part(row, "again").onclick = () => this.forum.ask(post.text);
  }

  private fillQuestion(row: HTMLElement, { id, text, votes, isOwn, own }: Question): void {
    const button = part(row, "upvote");
    const mayVote = !isMade(own) && !this.isOver;
    setText(part(row, "text"), text);
    setText(part(row, "votes"), String(votes));
    part(row, "own").hidden = !isOwn;
    button.setAttribute("aria-label", `Upvote, ${votes} so far: ${text}`);
    button.setAttribute("aria-pressed", String(own?.outcome === "stored"));
    setIdle(button, !mayVote);
    button.onclick = () => mayVote && this.forum.upvote(id);
    this.showOutcome(part(row, "outcome"), own, "Your upvote is counted.");
  }
}
