// All that the page says of its state.

type Tone = "live" | "wait" | "warn" | "stop" | "over";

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
    "The page was reloaded, so the browser must ask you again. Your students are waiting.",
  ],
  slept: [
    "Not live",
    "warn",
    "Share your screen again",
    "This computer was asleep, so the page has stopped sending.",
  ],
  early: [
    "Waiting",
    "wait",
    "Your lecture has not opened yet",
    "Nobody sees your screen. It goes live by itself when the lecture opens, 15 minutes before its booked start.",
  ],
  starting: ["Going live", "wait", "", ""],
  live: ["Live", "live", "", ""],
  reconnecting: [
    "Reconnecting",
    "warn",
    "Reconnecting",
    "Students do not hear you, and may still see your last picture. The page keeps trying by itself.",
  ],
  paused: ["Paused", "warn", "Paused", "Students see a notice in place of your screen, and hear nothing."],
  unshared: [
    "Paused",
    "warn",
    "You have stopped sharing",
    "Students see a notice in place of your screen, and hear nothing.",
  ],
  taken: [
    "Not live",
    "warn",
    "Someone else is presenting",
    "If you take over, students see your screen in place of theirs.",
  ],
  ended: ["Ended", "over", "The lecture has ended", "You can close this page."],
  "timed-out": [
    "Ended",
    "over",
    "The booked time is over",
    "Students no longer see or hear you. To go on, ask the operator to book another lecture.",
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

export const earlyAdvice =
  "The lecture opens 15 minutes before its booked start. If you share now, students see and hear you from then on.";

export const receptions = {
  good: "Their picture is smooth.",
  unknown: "",
  warning: "Some had trouble in the last minute.",
  bad: "Many are having trouble.",
};

export function endWarning(secondsLeft: number): string {
  const minutes = Math.ceil(secondsLeft / 60);
  const when = minutes > 1 ? `in ${minutes} minutes` : "within a minute";
  return `The lecture will be cut off ${when}, at its booked end. The operator can extend it until then.`;
}

export const warnings = {
  noScreen:
    "No screen was shared. If you did not cancel, allow screen recording for this browser in your system's settings.",
  framed: "A page inside another cannot share a screen. Open this link in a window of its own.",
  noMicrophone:
    "Students cannot hear you. Allow the microphone beside the address bar, and choose one below.",
  presented: "Someone else is presenting now. Once you have shared, you can choose to take over.",
  slow: "Your connection is slow, so the picture is late. Your voice goes first.",
  notEnded:
    "The end has not been confirmed, and may still take effect. The lecture is paused. Try again, or close this page.",
};
