// The presenter's page: what the instructor does, and the state that follows.
import { element, sleep } from "../page/dom";
import { WakeLock } from "../page/wake_lock";
import { Broadcast, chooseScreen, findLack, openCamera, release } from "./broadcast";
import { Lecture } from "./lecture";
import type { View } from "./terms";
import { button, cameras, draw, listCameras, listMicrophones, microphones, views } from "./view";
import { endWarning, type State, warnings } from "./words";

const newsMs = 1000;
const confirmationMs = 8000;
const endWarningSeconds = 300;
const startWarningSeconds = 60;
// The hosts' clocks differ by less.
const clockSlackSeconds = 2;
// The hosts' news of the encoders may be so many seconds old.
const looksToBeVacant = 7;
// For fewer, the presenter whom they tell of may be this tab before it stopped.
const looksToBeAnothers = 4;
// A host has to ask control for the title of a lecture that is not open.
const looksForATitle = 5;

/** What outlasts a reload. */
interface Memory {
  fragment: string;
  isPresenting?: boolean;
  isMuted?: boolean;
  microphoneId?: string;
  cameraId?: string;
}

const senderUrl = new URL("sender.js", (document.currentScript as HTMLScriptElement).src);
const memory: Memory =
  location.hash || !history.state ? { fragment: location.hash } : (history.state as Memory);
const lecture = new Lecture(memory.fragment);
const wakeLock = new WakeLock();
const question = element("question", HTMLDialogElement);
let broadcast: Broadcast | undefined;
let offAir: State = memory.isPresenting ? "reloaded" : "ready";
let mishap = "";
let cameraChoices = 0;
let vacantLooks = 0;
let presentedLooks = 0;
/** When the presenter asked to start before the booked time. */
let startAskedAt: number | undefined;

/** It takes the key out of the address bar, which a shared screen would show to the class. */
function remember(change: Partial<Memory>): void {
  history.replaceState(Object.assign(memory, change), "", location.pathname);
}

function state(): State {
  const { news, trouble } = lecture;
  if (news?.cancelled) return "cancelled";
  const hasEnded = news?.state === "ended" || offAir === "ended";
  if ((hasEnded || news?.state === "planned") && lecture.secondsLeft < clockSlackSeconds) return "timed-out";
  if (hasEnded) return "ended";
  if (news?.state === "own-input") return news.state;
  if (!broadcast) return trouble ?? (news ? offAir : "loading");
  const { isLive, isSoundStalled } = broadcast.report;
  const pause = broadcast.hasPicture ? "paused" : broadcast.view === "alone" ? "no-camera" : "unshared";
  if (lecture.isEarly && !trouble) return broadcast.isPaused ? pause : startAskedAt ? "starting" : "early";
  if (isSoundStalled && !broadcast.isPaused && !trouble) return "silent";
  // A pause reaches the students only by way of an encoder.
  if (!isLive && (broadcast.wasLive || trouble)) return "reconnecting";
  if (broadcast.isPaused) return pause;
  return isLive ? (isSoundStalled ? "silent" : "live") : "starting";
}

function isAnotherPresenting(): boolean {
  if (state() === "ready") return presentedLooks > 0;
  return ["reloaded", "slept"].includes(state()) && presentedLooks >= looksToBeAnothers;
}

/** All that hold, since none may hide another. */
function activeWarnings(): string[] {
  const { isSlow, isLive } = broadcast?.report ?? {};
  const isStartLate = lecture.isEarly && performance.now() - (startAskedAt ?? Infinity) > confirmationMs;
  const isEndNear = lecture.news?.state === "open" && lecture.secondsLeft <= endWarningSeconds;
  return [
    mishap,
    isAnotherPresenting() && warnings.presented,
    broadcast?.lacksMicrophone && warnings.noMicrophone,
    broadcast?.camera && !broadcast.hasCamera && broadcast.view !== "alone" && warnings.cameraLost,
    state() === "early" && lecture.secondsToStart <= startWarningSeconds && warnings.startsSoon,
    isStartLate && warnings.notStarted,
    isEndNear && endWarning(lecture.secondsLeft),
    isSlow && isLive && warnings.slow,
  ].filter((text): text is string => Boolean(text));
}

function update(): void {
  const { refusal, fault, hasSlept } = broadcast?.report ?? {};
  const isOver = lecture.news?.state === "ended" || lecture.trouble === "revoked";
  if (broadcast && (refusal ?? fault ?? (hasSlept === true || isOver))) {
    broadcast.stop();
    broadcast = undefined;
    offAir = refusal && refusal !== "busy" ? refusal : hasSlept ? "slept" : "ready";
    vacantLooks = presentedLooks = 0;
    startAskedAt = undefined;
    mishap = fault ? `The browser stopped sending: ${fault}` : "";
    remember({ isPresenting: false });
  }
  wakeLock.want(broadcast !== undefined);
  draw(state(), broadcast, lecture, activeWarnings());
}

async function useMicrophone(id?: string): Promise<void> {
  // The page says so for as long as it has none.
  await broadcast?.setMicrophone(id).catch(() => undefined);
  await listMicrophones(broadcast?.microphoneId);
}

function goOnAir(script: string, takesOver: boolean): Broadcast {
  if (broadcast) return broadcast;
  broadcast = new Broadcast(script, lecture.nowMs, takesOver, update);
  broadcast.setHosts(lecture.hosts, lecture.query);
  broadcast.setMuted(memory.isMuted ?? false);
  remember({ isPresenting: true });
  void useMicrophone(memory.microphoneId);
  return broadcast;
}

async function share(script: string): Promise<void> {
  const takesOver = state() === "taken";
  const screen = await chooseScreen().catch(() => undefined);
  mishap = (screen ?? broadcast?.hasPicture) ? "" : top === self ? warnings.noScreen : warnings.framed;
  if (screen) goOnAir(script, takesOver).setScreen(screen);
  update();
}

/** The view changes at once, so that a screen is hidden while the browser still asks about the camera. */
async function useCamera(script: string, view: View, isAnother = false): Promise<void> {
  const [choice, takesOver, asker] = [++cameraChoices, state() === "taken", broadcast];
  const kept = view !== "off" && !isAnother && asker?.hasCamera ? asker.camera : undefined;
  asker?.setCamera(kept, view);
  mishap = "";
  if (kept ?? view === "off") {
    update();
    return;
  }
  const camera = await openCamera(memory.cameraId).catch(() => undefined);
  if (choice !== cameraChoices || asker !== broadcast) {
    release(camera);
    return;
  }
  // A screen that was shared meanwhile has moved the camera to a corner.
  if (camera) goOnAir(script, takesOver).setCamera(camera, asker?.view ?? view);
  else if (asker?.view !== "alone") asker?.setCamera(undefined, "off");
  mishap = camera ? "" : warnings.noCamera;
  await listCameras(camera);
  update();
}

async function end(): Promise<void> {
  // Whatever becomes of the request, the instructor now takes the screen and the room for private.
  broadcast?.setPaused(true);
  mishap = "";
  await lecture.askTo("end");
  await sleep(confirmationMs);
  if (lecture.news?.state !== "ended") mishap = warnings.notEnded;
}

function listen(script: string): void {
  button("share").onclick = button("change").onclick = () => void share(script);
  button("film").onclick = () => void useCamera(script, "alone");
  views.onchange = () => void useCamera(script, views.value as View);
  cameras.onchange = () => {
    remember({ cameraId: cameras.value });
    void useCamera(script, views.value as View, true);
  };
  button("start").onclick = () => {
    startAskedAt = performance.now();
    void lecture.askTo("start");
    update();
  };
  button("pause").onclick = () => {
    broadcast?.setPaused(!broadcast.isPaused);
    mishap = "";
  };
  button("mute").onclick = () => {
    broadcast?.setMuted(!broadcast.isMuted);
    remember({ isMuted: broadcast?.isMuted });
  };
  button("end").onclick = () => question.showModal();
  button("go-on").onclick = () => question.close();
  button("really-end").onclick = () => {
    question.close();
    void end();
  };
  microphones.onchange = () => {
    remember({ microphoneId: microphones.value });
    void useMicrophone(microphones.value);
  };
  navigator.mediaDevices.ondevicechange = () => {
    const id = broadcast?.microphoneId;
    void (id === undefined ? useMicrophone() : listMicrophones(id));
    void listCameras(broadcast?.camera);
  };
  addEventListener("beforeunload", (event) => {
    if (broadcast) event.preventDefault();
  });
}

/** It is fetched at once, since the relays may have another release by the time that the lecture begins. */
async function fetchSender(): Promise<string> {
  for (;;) {
    const response = await fetch(senderUrl).catch(() => undefined);
    if (response?.ok) return URL.createObjectURL(await response.blob());
    await sleep(newsMs);
    if (response?.status === 410) location.reload();
  }
}

async function main(): Promise<void> {
  addEventListener("hashchange", () => location.reload());
  const lack = await findLack();
  if (lack) {
    draw("unable", undefined, lecture, [lack]);
    return;
  }
  remember({});
  listen(await fetchSender());
  for (let looksSinceEnd = 0; looksSinceEnd < (lecture.title ? 1 : looksForATitle);) {
    await lecture.refresh();
    broadcast?.setHosts(lecture.hosts, lecture.query);
    vacantLooks = lecture.news?.presented === false ? vacantLooks + 1 : 0;
    presentedLooks = lecture.news?.presented ? presentedLooks + 1 : 0;
    if (lecture.news?.state === "ended") looksSinceEnd += 1;
    if (startAskedAt && lecture.news?.held) void lecture.askTo("start");
    if (offAir === "taken" && vacantLooks >= looksToBeVacant) offAir = "ready";
    update();
    await sleep(newsMs);
  }
}

void main();
