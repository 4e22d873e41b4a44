// What the page and its Worker say to each other of questions and polls. Ids are 16 hexadecimal digits.

/** As the core's PostOutcome, by position. */
export const postOutcomes = [
  "pending",
  "stored",
  "closed",
  "tooLong",
  "badText",
  "tooFast",
  "tooMany",
  "full",
  "revoked",
  "unknown",
  "notOffered",
] as const;

export type PostOutcome = (typeof postOutcomes)[number];

/** With a text it is a question. Without, it is an upvote or an answer. */
export interface Post {
  /** Stands for the student on a shared link. */
  browser: string;
  topic: string;
  choice: number;
  text: string;
  ageMs: number;
}

export interface Receipt {
  topic: string;
  isQuestion: boolean;
  outcome: PostOutcome;
  /** The one that is stored, which may be from another device. */
  choice: number;
}

export interface ShownPoll {
  id: string;
  text: string;
  choices: string[];
  isOpen: boolean;
  /** Once the instructor has shared them. */
  counts?: number[];
}

export interface ShownQuestion {
  id: string;
  text: string;
  votes: number;
}

export interface Sheet {
  poll?: ShownPoll;
  /** Those with the most votes first. */
  questions: ShownQuestion[];
}

export type ForumNews = { type: "receipt"; receipt: Receipt } | { type: "sheet"; sheet: Sheet };
