// What control says of the chosen lecture's questions and polls. docs/control-api.md has the fields.
import type { Line } from "./line";

export type QuestionState = "waiting" | "approved" | "answered" | "dismissed";

export interface Question {
  question: string;
  state: QuestionState;
  text: string;
  asked: string;
  /** Empty for a shared link. */
  student: string;
  name: string;
  votes: number;
  shared_link_votes: number;
}

export interface Poll {
  poll: string;
  state: "draft" | "open" | "closed" | "shared";
  text: string;
  choices: string[];
  counts: number[];
  answers: number;
  shared_link_answers: number;
}

interface Forum {
  revision: number;
  counts: Record<QuestionState, number>;
  questions: Question[];
  polls: Poll[];
}

export class ForumFeed {
  /** Nothing until control has answered for that lecture. */
  forum: Forum | undefined;
  private lecture: string | undefined;
  private asked = 0;
  private heard = 0;

  constructor(private readonly line: Line) {}

  get path(): string {
    return `/lectures/${this.lecture}/forum`;
  }

  /** Whether that is another than before. */
  turnTo(lecture: string): boolean {
    if (lecture === this.lecture) return false;
    Object.assign(this, { lecture, forum: undefined, heard: this.asked + 1 });
    return true;
  }

  async refresh(): Promise<void> {
    if (this.lecture === undefined) return;
    const number = (this.asked += 1);
    const { status, body } = await this.line.ask(
      this.path + (this.forum ? `?since=${this.forum.revision}` : ""),
    );
    if (number < this.heard || status !== 200) return;
    this.heard = number;
    this.forum = JSON.parse(body) as Forum;
  }
}
