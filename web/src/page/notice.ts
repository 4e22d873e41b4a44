// Says what is happening, in a student's words.
import type { ViewerState } from "../terms";
import { element, setText } from "./dom";
import type { Denial } from "./join";

export type PlayerState =
  | Exclude<ViewerState, "refused">
  | Denial
  | "listening"
  | "paused"
  | "full"
  | "unavailable"
  | "unknownStream"
  | "offline"
  | "unreachable"
  | "turnedAway"
  | "signIn"
  | "encoderLost"
  | "noKey"
  | "blocked"
  | "slowDevice"
  | "sandboxed"
  | "cannotStart"
  | "updating"
  | "replay"
  | "replayPaused"
  | "replayEnded"
  | "replayLost"
  | "unsupported";

export interface Situation {
  state: PlayerState;
  /** Truer words than the state's usual ones. */
  variant?: keyof typeof variants;
  /** A countdown, or the relay's own words. */
  aside?: string;
  /** The lecture has ended, and the link is for the next one too. */
  hasNext?: boolean;
  /** By which a lecture that plays well is late. */
  shiftMs?: number;
  /** The presenter's pause has just ended. */
  hasResumed?: boolean;
  /** It follows the advice. Unlike the aside, it is read out. */
  note?: string;
  /** The title and the date of the past lecture that is being played. */
  recording?: string;
}

type Tone = "live" | "wait" | "idle" | "trouble" | "warn" | "stop" | "over";
type Wording = [tone: Tone, badge: string, headline: string, advice: string];

const newLink = "Open the lecture again from your course page to get a new one.";
const keepOpen = "Keep this page open:";

export const wordings: Record<PlayerState, Wording> = {
  live: ["live", "Live", "The lecture is live", ""],
  listening: [
    "live",
    "Sound only",
    "You are listening with no picture",
    "Press the headphones to see it again.",
  ],
  paused: ["idle", "Paused", "The instructor has paused the lecture", `${keepOpen} it will go on by itself.`],
  joining: ["wait", "Joining", "Joining the lecture", "This takes a moment."],
  notStarted: [
    "idle",
    "Not started",
    "The lecture has not started yet",
    `${keepOpen} it will start by itself.`,
  ],
  reconnecting: [
    "trouble",
    "Reconnecting",
    "Reconnecting",
    "The picture has stopped. It will come back by itself.",
  ],
  sourceDisconnected: [
    "warn",
    "Paused",
    "The instructor is disconnected",
    `Your connection is fine. ${keepOpen} the lecture will go on by itself.`,
  ],
  tooSlow: [
    "warn",
    "Slow connection",
    "Your connection is too slow",
    "Move closer to the Wi-Fi, stop other downloads, or choose sound only.",
  ],
  slowDevice: [
    "warn",
    "Slow device",
    "Your device cannot keep up",
    "Close other tabs and programs, or try another device.",
  ],
  noKey: [
    "warn",
    "Waiting",
    "The lecture cannot let anyone in just now",
    `The fault is on the lecture's side, and its operator has been alerted. ${keepOpen} it keeps trying.`,
  ],
  blocked: [
    "warn",
    "Blocked",
    "The lecture cannot get through this network",
    "A firewall or proxy may be stopping UDP and WebSocket. Try another network, or tell your help desk.",
  ],
  sandboxed: [
    "stop",
    "Not allowed",
    "The course page does not let the player run",
    'Tell its owner that the frame\'s sandbox needs "allow-same-origin".',
  ],
  cannotStart: [
    "warn",
    "Cannot start",
    "The player cannot start",
    "A proxy or an extension may be blocking one of its files. This page keeps trying.",
  ],
  replay: ["over", "Not live", "You are watching the recording", ""],
  replayPaused: ["over", "Paused", "You have paused the lecture", ""],
  replayEnded: ["over", "Ended", "The recording has ended", "Press Play to watch it again."],
  replayLost: ["trouble", "Not live", "The recording cannot be reached", "This page keeps trying."],
  ended: ["over", "Ended", "The lecture has ended", "You can close this page."],
  full: ["idle", "Full", "The lecture is full", `${keepOpen} you will be let in when there is room.`],
  stranded: [
    "warn",
    "No other server",
    "The picture is late or stands still",
    `Your server or your connection is failing, and no other server has room. ${keepOpen} it keeps trying.`,
  ],
  unavailable: [
    "trouble",
    "Waiting",
    "The lecture cannot be reached right now",
    `${keepOpen} it keeps trying.`,
  ],
  offline: [
    "trouble",
    "Offline",
    "Your device is offline",
    "Connect to a network. The lecture will come back by itself.",
  ],
  unreachable: [
    "trouble",
    "No connection",
    "Nothing is getting through to you",
    "Check your network. If other sites work, the fault is on the lecture's side. This page keeps trying.",
  ],
  turnedAway: [
    "warn",
    "Cannot connect",
    "The lecture's servers cannot be reached",
    "Open another site, in case your network wants a sign-in. If that works, the servers are down. This page keeps trying.",
  ],
  signIn: [
    "warn",
    "Sign in",
    "Your network seems to want a sign-in",
    "Open another site in a new tab, and sign in there. The lecture will come back by itself.",
  ],
  encoderLost: [
    "warn",
    "Interrupted",
    "The broadcast has stopped on the lecture's side",
    `Your connection is fine, but nothing reaches your server from the encoder. ${keepOpen} it will go on by itself.`,
  ],
  unknownStream: [
    "stop",
    "Not found",
    "This lecture is not on this server",
    "Open it again from your course page.",
  ],
  updating: ["wait", "Updating", "Updating the player", "This page will reload in a moment."],
  outdated: [
    "stop",
    "Out of date",
    "This player does not match the server",
    "The service may be in the middle of an update. Reload in a minute.",
  ],
  unsupported: [
    "stop",
    "Unsupported",
    "This browser cannot play the lecture",
    "Open the link in a recent Chrome, Edge, Firefox or Safari.",
  ],
  ticketMissing: [
    "stop",
    "No ticket",
    "This link has no ticket",
    "Open the lecture from your course page, which gives you a personal link.",
  ],
  ticketEarly: ["idle", "Too early", "Your link does not work yet", `${keepOpen} it will start by itself.`],
  ticketExpired: ["stop", "Link expired", "Your link has expired", newLink],
  ticketInvalid: ["stop", "Link not valid", "Your link is not valid", ""],
  ticketRevoked: [
    "stop",
    "Access withdrawn",
    "Your access has been withdrawn",
    "Whoever runs this course has ended your link or your access. Ask them if that is a mistake.",
  ],
  ticketBusy: [
    "warn",
    "Link in use",
    "Your link is open in too many places",
    "Close it in your other tabs or devices. This page keeps trying.",
  ],
};

const variants = {
  noLecture: ["idle", "No lecture", "No lecture is on now", `${keepOpen} if one begins, you will see it.`],
  endedWithMore: ["over", "Ended", "The lecture has ended", ""],
  muted: ["warn", "Muted", "The sound is off", "Turn it on, or press the headphones to see the picture."],
  silent: [
    "warn",
    "No sound",
    "There is no sound to play just now",
    "Press the headphones to see the picture.",
  ],
  choosing: ["live", "Live", "Earlier lectures", ""],
} satisfies Record<string, Wording>;

/** Whether pictures arrive in that state, however late. */
export function isPlaying(state: PlayerState): boolean {
  return ["live", "listening", "paused", "tooSlow", "slowDevice", "stranded"].includes(state);
}

export class Notice {
  private readonly player = element("player", HTMLElement);
  private readonly reload = element("reload", HTMLButtonElement);

  constructor() {
    this.reload.onclick = () => {
      location.reload();
    };
  }

  show(situation: Situation, stream: string, supportCode: string): void {
    const { state, variant, aside = "", hasNext = false, shiftMs = 0, recording = "" } = situation;
    const [tone, usualBadge, usualHeadline, usualAdvice] = variant ? variants[variant] : wordings[state];
    const headline = situation.hasResumed ? "The lecture goes on" : usualHeadline;
    const advice = [usualAdvice, situation.note].filter(Boolean).join(" ");
    const badge = state === "live" && shiftMs > 0 ? `${Math.round(shiftMs / 1000)} s behind` : usualBadge;
    Object.assign(this.player.dataset, { state, tone });
    this.player.classList.toggle("choosing", variant === "choosing");
    const name = recording || stream;
    const texts = {
      badge,
      headline,
      advice,
      aside,
      stream: name,
      recording: name,
      "support-code": supportCode,
    };
    for (const [id, text] of Object.entries(texts)) setText(element(id, HTMLElement), text);
    element("support", HTMLElement).hidden =
      supportCode === "" || state === "live" || state === "paused" || state.startsWith("replay");
    this.reload.hidden = state !== "outdated" && !hasNext;
    setText(this.reload, hasNext ? "Go to the next lecture" : "Reload the page");
    const title = `${badge} · ${name || "Holdfast"}`;
    if (document.title !== title) document.title = title;
  }
}
