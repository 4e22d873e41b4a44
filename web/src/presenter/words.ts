// All that the page says of its state.
import type { Lecture } from "./lecture";

type Tone = "live" | "wait" | "warn" | "stop" | "over";

const nextLink =
  "Each lecture has its own link. Open the next from your course's page, or ask the operator for one.";

/** The badge, its tone, and the headline and the advice that stand in place of the preview. */
export const states = {
  loading: ["Connecting", "wait", "Finding your lecture", ""],
  ready: [
    "Not live",
    "over",
    "Ready when you are",
    "Choose a screen, a window or a tab. Students see it, and hear your microphone, as soon as you share.",
  ],
  reloaded: [
    "Not live",
    "warn",
    "Share your screen again",
    "The page was reloaded, so the browser must ask you again.",
  ],
  slept: [
    "Not live",
    "warn",
    "Share your screen again",
    "This computer was asleep, so the page has stopped sending.",
  ],
  early: ["Waiting", "wait", "Your lecture has not started yet", ""],
  starting: ["Going live", "wait", "", ""],
  live: ["Live", "live", "", ""],
  silent: [
    "No sound",
    "warn",
    "Students cannot hear you",
    "This computer's sound has stopped, and students may still see your screen. Unplug or change the loudspeaker. The page keeps trying by itself.",
  ],
  reconnecting: [
    "Reconnecting",
    "warn",
    "Reconnecting",
    "Students do not hear you, and may still see your last picture. The page keeps trying by itself.",
  ],
  paused: ["Paused", "warn", "Paused", "Students are told so, and get neither your screen nor your voice."],
  unshared: [
    "Paused",
    "warn",
    "You have stopped sharing",
    "Students are told that the lecture is paused, and get neither your screen nor your voice.",
  ],
  "no-camera": [
    "Paused",
    "warn",
    "The camera is not on",
    "Students are told that the lecture is paused, and get neither your screen nor your voice.",
  ],
  taken: [
    "Not live",
    "warn",
    "Someone else is presenting",
    "If you take over, students see your screen in place of theirs.",
  ],
  ended: ["Ended", "over", "The lecture has ended", `You can close this page. ${nextLink}`],
  "timed-out": [
    "Ended",
    "over",
    "The booked time is over",
    `Students no longer see or hear you. ${nextLink}`,
  ],
  cancelled: [
    "Not live",
    "stop",
    "This lecture was cancelled or moved",
    "Open it from your course's page, or ask the operator for its new link.",
  ],
  "own-input": [
    "Not live",
    "stop",
    "This lecture takes no presenter",
    "It was booked with an input of its own. Ask the operator to book it without one.",
  ],
  "bad-link": [
    "Not live",
    "stop",
    "This is not a presenter's link",
    "Open the whole link that you were given for this lecture. A student's link cannot present.",
  ],
  revoked: ["Not live", "stop", "Your access has been withdrawn", "Ask whoever runs the course."],
  "no-host": [
    "Not live",
    "stop",
    "Presenting from a browser is not set up",
    "Ask the operator to run an ingest host with a certificate.",
  ],
  unreachable: [
    "Not live",
    "warn",
    "The lecture's servers do not answer",
    "Check your connection. The page keeps trying by itself.",
  ],
  unable: ["Not live", "stop", "This browser cannot present", ""],
} satisfies Record<string, [string, Tone, string, string]>;

export type State = keyof typeof states;

/** With its date, unless that is today's. */
function nameTime(seconds: number): string {
  const time = new Date(1000 * seconds);
  const isToday = time.toDateString() === new Date().toDateString();
  return time.toLocaleString([], { dateStyle: isToday ? undefined : "medium", timeStyle: "short" });
}

export function describeBooking({ news, isEarly, nowMs }: Lecture): string {
  const { opens, starts, until, follows } = news ?? {};
  const booked =
    isEarly && starts ? `Starts ${nameTime(starts)}` : until ? `Booked until ${nameTime(until)}` : "";
  if (!opens) return booked;
  const opening = `Opens ${nameTime(opens)}${follows ? ", when the lecture before it ends" : ""}`;
  return [1000 * opens < nowMs ? "Due to open now" : opening, booked].filter(Boolean).join(" · ");
}

export function earlyAdvice({ news }: Lecture, isSharing: boolean): string {
  const { starts, opens, follows, held } = news ?? {};
  const shown = `Students see and hear nothing ${starts ? `until ${nameTime(starts)}` : "yet"}.`;
  if (!starts) return `${shown} A shared screen may go live by itself once the lecture opens.`;
  const then = `${isSharing ? "You" : "If you share now, you"} go live at that time, with no further step.`;
  if (held) return `${shown} ${then}`;
  if (follows) return `${shown} ${then} This lecture waits for the one before it.`;
  return `${shown} ${then} Once the lecture opens${opens ? `, at ${nameTime(opens)}` : ""}, you can start sooner.`;
}

export function countdown(seconds: number): string {
  if (seconds <= 0 || seconds >= 3600) return "";
  const whole = Math.ceil(seconds);
  return `Live in ${Math.floor(whole / 60)}:${String(whole % 60).padStart(2, "0")}`;
}

export const receptions = {
  good: "Their picture is smooth.",
  unknown: "",
  warning: "Some had trouble in the last minute.",
  bad: "Many are having trouble.",
};

export function endWarning(secondsLeft: number): string {
  const minutes = Math.ceil(secondsLeft / 60);
  const when = minutes > 1 ? `in ${minutes} minutes` : "within a minute";
  return `The lecture will be cut off ${when}, at its booked end. Until then you can extend it on the instructor's page.`;
}

export const warnings = {
  noScreen:
    "No screen was shared. If you did not cancel, allow screen recording for this browser in your system's settings.",
  framed: "A page inside another cannot share a screen. Open this link in a window of its own.",
  noMicrophone:
    "Students cannot hear you. Allow the microphone beside the address bar, and choose one below.",
  noCamera:
    "The camera did not open. Allow it beside the address bar, and close any other program that uses it.",
  cameraLost: "The camera has stopped. Students see only your screen.",
  presented: "Someone else is presenting now. Once you have shared, you can choose to take over.",
  slow: "Your connection is slow, so the picture is late. Your voice goes first.",
  startsSoon: "Students will see your screen and hear you within a minute.",
  notStarted: "The start has not been confirmed yet. It may take effect at any moment.",
  notEnded:
    "The end has not been confirmed, and may still take effect. The lecture is paused. Try again, or close this page.",
};
