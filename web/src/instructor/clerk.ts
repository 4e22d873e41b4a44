// Gives one kind of order, one at a time, and says how it stands. None is called done before it is stored.
import { element, setText, sleep } from "../page/dom";
import { part, stamp } from "../page/keyed_list";
import { hourOf } from "./course";
import type { Answer, Line } from "./line";

export interface Order {
  target: string;
  fields?: object;
  /** Such as "Turning recording off". */
  doing: string;
  done: string;
}

const repeatMs = 1500;
const clerks: Clerk[] = [];

export function isAnyOrderPending(): boolean {
  return clerks.some(({ isBusy }) => isBusy);
}

/** So that no old outcome passes for that of a new order, or of another lecture. */
export function forgetOutcomes(): void {
  for (const clerk of clerks) clerk.note("", "");
}

addEventListener("beforeunload", (event) => {
  if (isAnyOrderPending()) event.preventDefault();
});

/** Control's refusals are written for an operator, with fields' names, ids and times in UTC. */
function asSentence(line: string): string {
  const text = line
    .trim()
    .replace(/^\w+: /, "")
    .replace(/lecture [0-9a-f]{16}/g, "a lecture")
    .replace(/\d{4}-\d\d-\d\dT[\d:]+Z/g, hourOf);
  return text.charAt(0).toUpperCase() + text.slice(1) + (/[.?]$/.test(text) ? "" : ".");
}

export function isStored(status: number): boolean {
  return status === 200 || status === 202;
}

export function reasonOf({ status, body }: Answer): string {
  return status === 0 ? "The service does not answer." : asSentence(body);
}

export class Clerk {
  isBusy = false;
  private readonly box = stamp(element("outcome", HTMLTemplateElement));
  private readonly giveUp = part(this.box, "give-up");
  private isGivenUp = false;

  /** `refresh` reads what is stored, and draws it. */
  constructor(
    place: HTMLElement,
    private readonly line: Line,
    private readonly refresh: () => Promise<void>,
    private readonly draw: () => void,
  ) {
    place.append(this.box);
    clerks.push(this);
    this.giveUp.onclick = () => (this.isGivenUp = true);
  }

  /** Gives the last answer's status. While another is pending it does nothing, and gives 0. */
  async give({ target, fields = {}, doing, done }: Order): Promise<number> {
    if (this.isBusy) return 0;
    forgetOutcomes();
    this.setBusy(true);
    this.say("wait", `Pending: ${doing}…`);
    const name = crypto.getRandomValues(new BigUint64Array(1)).toString();
    let answer = await this.line.order(target, fields, name);
    const mayYetBeDone = () => answer.status === 0 || answer.status >= 500;
    while (mayYetBeDone()) {
      this.say("warn", `Pending: ${doing}. ${reasonOf(answer)} This page keeps trying.`);
      this.giveUp.hidden = false;
      await sleep(repeatMs);
      if (this.isGivenUp) break;
      answer = await this.line.order(target, fields, name);
    }
    await this.refresh();
    const late = answer.status === 202 ? " One recorder does not answer, and follows when it is back." : "";
    if (isStored(answer.status)) this.say(late ? "warn" : "live", done + late);
    else if (mayYetBeDone()) this.say("stop", `Not confirmed: ${doing}. It may have been stored even so.`);
    else this.say("stop", `Refused: ${doing}. ${reasonOf(answer)}`);
    this.setBusy(false);
    return answer.status;
  }

  /** Of what is no order. One that is pending keeps its place. */
  note(tone: string, words: string): void {
    if (!this.isBusy) this.say(tone, words);
  }

  private say(tone: string, words: string): void {
    this.box.dataset.tone = tone;
    setText(part(this.box, "words"), words);
  }

  private setBusy(isBusy: boolean): void {
    Object.assign(this, { isBusy, isGivenUp: false });
    if (document.activeElement === this.giveUp) this.box.focus();
    this.giveUp.hidden = true;
    this.draw();
  }
}
