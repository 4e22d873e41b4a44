// The instructor's page: a course's lectures, and what can be done to the chosen one.
import { element, setText, sleep } from "../page/dom";
import { KeyedList, part, setIdle } from "../page/keyed_list";
import { useFolder } from "../worker/download";
import { BookingCard } from "./booking_card";
import { forgetOutcomes, isAnyOrderPending } from "./clerk";
import { Course, isOver, stateWords, timesOf } from "./course";
import type { Lecture } from "./course";
import { ForumFeed } from "./forum_feed";
import { Line } from "./line";
import { PollsCard } from "./polls_card";
import { QuestionsCard } from "./questions_card";
import { RecordingCard } from "./recording_card";

interface Memory {
  key?: string;
  chosen?: string;
}

const refreshMs = 3000;
const forumRefreshMs = 1000;

useFolder(new URL(".", (document.currentScript as HTMLScriptElement).src).href);

// A link that was copied from a sentence may have its full stop.
const keyInLink = /^#ticket=([\w-]+(?:\.[\w-]+){0,2})/.exec(location.hash)?.[1];
const memory: Memory = location.hash ? { key: keyInLink } : ((history.state as Memory | null) ?? {});
const line = new Line(memory.key ?? "");
const course = new Course(line);
const feed = new ForumFeed(line);
const cards = {
  questions: new QuestionsCard(line, course, feed, draw),
  polls: new PollsCard(line, course, feed, draw),
  booking: new BookingCard(line, course, draw),
  recording: new RecordingCard(line, course, draw),
};
const lists = ["coming", "past"].map(
  (id) => new KeyedList(element(id, HTMLElement), element("lecture-row", HTMLTemplateElement), idOf, fillRow),
);
let hasAsked = false;

function idOf({ lecture }: Lecture): string {
  return lecture;
}

/** The address bar may be on a shared screen, so the key is kept out of it. */
function remember(change: Memory): void {
  history.replaceState(Object.assign(memory, change), "", location.pathname);
}

function fillRow(row: HTMLElement, lecture: Lecture): void {
  const [tone, word] = stateWords[lecture.state];
  setText(part(row, "name"), course.titleOf(lecture));
  setText(part(row, "when"), timesOf(lecture));
  setText(part(row, "state"), ["open", "live", "removed"].includes(lecture.state) ? word : "");
  part(row, "state").dataset.tone = tone;
  const button = part(row, "choose");
  button.setAttribute("aria-current", String(lecture.lecture === memory.chosen));
  // Its outcome would be shown as another lecture's.
  setIdle(button, isAnyOrderPending() && lecture.lecture !== memory.chosen);
  button.onclick = () => {
    if (isAnyOrderPending()) return;
    forgetOutcomes();
    remember({ chosen: lecture.lecture });
    draw();
    element("title", HTMLElement).focus();
  };
}

/** What stands in place of the lectures, if anything does. */
function obstacle(): [headline: string, advice: string] | undefined {
  const again = "Open it again from your course's page, or ask the operator for a new link.";
  if (!memory.key) return ["This page needs an instructor's link", again];
  if (line.refusal !== undefined) return ["This link does not open the page", `${line.refusal} ${again}`];
  if (!hasAsked) return ["Finding your course", ""];
  if (!course.stream) return ["The service does not answer", "This page keeps trying."];
  if (course.lectures.length === 0) return ["No lecture is booked", "Ask the operator to book one."];
  return undefined;
}

function draw(): void {
  const [headline, advice] = obstacle() ?? ["", ""];
  setText(element("headline", HTMLElement), headline);
  setText(element("advice", HTMLElement), advice);
  element("obstacle", HTMLElement).hidden = headline === "";
  element("work", HTMLElement).hidden = headline !== "";
  const isStale = !course.isFresh && headline === "";
  setText(
    element("stale", HTMLElement),
    isStale ? "The service does not answer, so this may be out of date." : "",
  );
  setText(element("course", HTMLElement), course.stream || "Your course");
  document.title = `${course.stream || "Your course"} · Instructor's page`;

  const groups = [course.lectures.filter((each) => !isOver(each)), course.lectures.filter(isOver).reverse()];
  const lecture = course.find(memory.chosen) ?? groups.flat()[0];
  if (!lecture) return;
  if (lecture.lecture !== memory.chosen) remember({ chosen: lecture.lecture });
  lists.forEach((list, index) => list.show(groups[index] ?? []));
  if (feed.turnTo(lecture.lecture)) void feed.refresh().then(draw);
  for (const card of Object.values(cards)) card.show(lecture);
}

async function keepAsking(everyMs: number, refresh: () => Promise<void>): Promise<void> {
  while (memory.key && line.refusal === undefined) {
    if (!document.hidden || !hasAsked) await refresh().then(draw);
    await sleep(everyMs);
  }
}

remember({});
addEventListener("hashchange", () => location.reload());
draw();
void keepAsking(refreshMs, () => course.refresh().finally(() => (hasAsked = true)));
void keepAsking(refreshMs, () => cards.recording.refresh());
void keepAsking(forumRefreshMs, () => feed.refresh());
