// The student's side of questions and polls, for a panel to draw. Their own posts outlive the Worker and the page.
import type { ForumNews, Post, PostOutcome, Sheet, ShownPoll, ShownQuestion } from "../forum_terms";
import { drawKey, recall, remember } from "./memory";
import { keepChoice, recallChoice } from "./preferences";

/** In code points. */
export const maxQuestionLength = 280;
const storageName = "holdfast-forum";
const maxLecturesWithAKey = 8;

export interface OwnPost {
  topic: string;
  text: string;
  choice: number;
  outcome: PostOutcome;
}

export interface KeptPosts {
  lecture: string;
  browser: string;
  /** `madeAt` is by Date.now(). */
  posts: (OwnPost & { madeAt: number })[];
}

export interface ForumView {
  isOffered: boolean;
  poll?: ShownPoll & { own?: OwnPost };
  /** `own` is the student's upvote. */
  questions: (ShownQuestion & { isOwn: boolean; own?: OwnPost })[];
  asked: OwnPost[];
}

const sentences: Record<PostOutcome, string> = {
  pending: "Not counted yet. It is sent again until it is stored, so keep this page open.",
  stored: "Stored.",
  closed: "Not counted: the poll had closed.",
  tooLong: `Not sent: a question may have ${maxQuestionLength} characters.`,
  badText: "Not sent: it has characters that are not text.",
  tooFast: "Not sent: that was too much at once. Try again in a minute.",
  tooMany: "Not sent: you have asked as many questions as one student may in a lecture.",
  full: "Not sent: this lecture can take no more questions.",
  revoked: "Not sent: your access has been withdrawn.",
  unknown: "Not counted: this lecture has no such question or poll.",
  notOffered: "Not sent: this lecture has no questions or polls.",
};

export function explain(outcome: PostOutcome): string {
  return sentences[outcome];
}

/** The same in all tabs, if the browser allows storage. It changes with the lecture, so it tracks nobody. */
function browserKey(lecture: string): string {
  const { keys } = recallChoice<{ keys: [string, string][] }>(storageName);
  const known = new Map(keys);
  const key = known.get(lecture) ?? drawKey();
  keepChoice(storageName, { keys: [...known.set(lecture, key)].slice(-maxLecturesWithAKey) });
  return key;
}

function isRefused({ outcome }: OwnPost): boolean {
  return outcome !== "pending" && outcome !== "stored";
}

export class Forum {
  private readonly listeners: (() => void)[] = [];
  private lecture: string | undefined;
  private sheet: Sheet = { questions: [] };
  private isOffered = false;

  constructor(private readonly send: (post: Post) => void) {}

  onChange(listener: () => void): void {
    this.listeners.push(listener);
  }

  view(): ForumView {
    const { poll, questions } = this.sheet;
    return {
      isOffered: this.isOffered,
      poll: poll && { ...poll, own: this.find(poll.id, false) },
      questions: questions.map((question) => ({
        ...question,
        isOwn: this.find(question.id, true) !== undefined,
        own: this.find(question.id, false),
      })),
      asked: this.posts().filter(({ text }) => text !== ""),
    };
  }

  ask(text: string): void {
    const line = text.replace(/\s+/g, " ").trim();
    if (line !== "") this.post(drawKey(), 0, line);
  }

  upvote(question: string): void {
    this.post(question, 0, "");
  }

  answer(poll: string, choice: number): void {
    this.post(poll, choice, "");
  }

  /** For each new Worker, once it has been told to start. */
  begin(lecture: string | undefined): void {
    this.lecture = lecture;
    for (const post of this.posts()) if (post.outcome === "pending") this.pass(post);
  }

  /** Only a campus has a forum. */
  offer(): void {
    if (this.isOffered) return;
    this.isOffered = true;
    this.tell();
  }

  hear(news: ForumNews): void {
    if (news.type === "sheet") {
      if (JSON.stringify(news.sheet) === JSON.stringify(this.sheet)) return;
      this.sheet = news.sheet;
      this.isOffered = true;
    } else {
      const { topic, isQuestion, outcome, choice } = news.receipt;
      const post = this.find(topic, isQuestion);
      if (post) this.keep(this.posts().map((each) => (each === post ? { ...each, outcome, choice } : each)));
    }
    this.tell();
  }

  private kept(): KeptPosts | undefined {
    const { forum } = recall();
    return forum?.lecture === this.lecture ? forum : undefined;
  }

  private posts(): KeptPosts["posts"] {
    return this.kept()?.posts ?? [];
  }

  private find(topic: string, isQuestion: boolean): OwnPost | undefined {
    return this.posts().find((post) => post.topic === topic && (post.text !== "") === isQuestion);
  }

  private keep(posts: KeptPosts["posts"]): void {
    const { lecture } = this;
    if (lecture === undefined) return;
    remember({ forum: { lecture, browser: this.kept()?.browser ?? browserKey(lecture), posts } });
  }

  private post(topic: string, choice: number, text: string): void {
    const earlier = this.find(topic, text !== "");
    if (earlier && !isRefused(earlier)) return;
    const isTooLong = Array.from(text).length > maxQuestionLength;
    const outcome: PostOutcome = isTooLong ? "tooLong" : "pending";
    const post = { topic, choice, text, outcome, madeAt: Date.now() };
    // A refused question stays in sight until the next is asked.
    const isReplaced = (each: OwnPost) =>
      each === earlier || (text !== "" && each.text !== "" && isRefused(each));
    this.keep([...this.posts().filter((each) => !isReplaced(each)), post]);
    if (!isTooLong) this.pass(post);
    this.tell();
  }

  private pass({ topic, choice, text, madeAt }: KeptPosts["posts"][number]): void {
    const browser = this.kept()?.browser;
    if (browser !== undefined)
      this.send({ browser, topic, choice, text, ageMs: Math.max(Date.now() - madeAt, 0) });
  }

  private tell(): void {
    for (const listener of this.listeners) listener();
  }
}
