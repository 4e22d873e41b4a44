// Draws the presenter's page.
import { element, setText } from "../page/dom";
import type { Broadcast } from "./broadcast";
import type { Lecture } from "./lecture";
import { countdown, describeBooking, earlyAdvice, receptions, type State, states } from "./words";

const quietestDb = -60;
const statesBeforeSharing: State[] = ["ready", "reloaded", "slept", "taken"];
const statesOnAir: State[] = ["live", "silent", "paused", "unshared", "no-camera"];
const statesOfNoLecture: State[] = ["ended", "timed-out", "cancelled", "own-input", "bad-link", "revoked"];

const part = (id: string): HTMLElement => element(id, HTMLElement);
export const button = (id: string): HTMLButtonElement => element(id, HTMLButtonElement);
export const microphones = element("microphones", HTMLSelectElement);
export const views = element("views", HTMLSelectElement);
export const cameras = element("cameras", HTMLSelectElement);

function drawLecture(state: State, lecture: Lecture): void {
  const { news } = lecture;
  const isLive = statesOnAir.includes(state) && !lecture.isEarly;
  setText(part("title"), lecture.title ?? "Present a lecture");
  setText(part("until"), state === "cancelled" ? "" : describeBooking(lecture));
  setText(part("countdown"), state === "early" ? countdown(lecture.secondsToStart) : "");
  setText(part("viewers"), news?.viewers?.toLocaleString() ?? "–");
  setText(part("reception"), isLive && news?.viewers ? receptions[news.reception ?? "unknown"] : "");
  part("reception").dataset.level = news?.reception;
  part("recording").hidden = !news?.recording || statesOfNoLecture.includes(state);
  part("recording").dataset.tone = !isLive ? "over" : news?.recording === "on" ? "stop" : "warn";
  const recording = !isLive ? "Will be recorded" : news?.recording === "on" ? "Recording" : "No recorder";
  setText(part("recording"), part("recording").hidden ? "" : recording);
}

function drawControls(state: State, broadcast: Broadcast | undefined, { news, isEarly }: Lecture): void {
  const focused = document.activeElement;
  const mayShare = statesBeforeSharing.includes(state) || broadcast?.hasPicture === false;
  button("share").hidden = !mayShare;
  button("film").hidden = !mayShare || state === "taken";
  setText(
    button("share"),
    state === "taken" ? "Take over" : isEarly ? "Share screen" : "Share screen and go live",
  );
  button("start").hidden = state !== "early" || news?.held !== true || !broadcast?.report.hosts.length;
  part("desk").hidden = !mayShare && !broadcast;
  for (const id of ["pause", "change"]) button(id).disabled = !broadcast?.hasPicture;
  microphones.disabled = views.disabled = button("mute").disabled = !broadcast;
  if (views.value !== (broadcast?.view ?? "off")) views.value = broadcast?.view ?? "off";
  cameras.hidden = views.value === "off" || cameras.length < 2;
  setText(button("change"), broadcast?.view === "alone" ? "Share screen" : "Change screen");
  button("end").disabled = news?.state !== "open";
  setText(button("pause"), broadcast?.isPaused && broadcast.hasPicture ? "Resume" : "Pause");
  setText(button("mute"), broadcast?.isMuted ? "Unmute" : "Mute");
  setText(part("sound-name"), broadcast?.isMuted ? "Microphone muted" : "Sound");
  if (focused instanceof HTMLButtonElement && (focused.hidden || focused.disabled))
    button(mayShare ? "share" : "pause").focus();
}

function adviceFor(state: State, lecture: Lecture): string {
  const [, , , advice] = states[state];
  if (lecture.isEarly && (state === "early" || state === "ready"))
    return earlyAdvice(lecture, state === "early");
  if (lecture.isEarly && ["paused", "unshared", "no-camera"].includes(state))
    return "Students get nothing yet, and the lecture will start paused.";
  if (state !== "reloaded" && state !== "slept") return advice;
  if (lecture.isEarly) return `${advice} ${earlyAdvice(lecture, false)}`;
  const { presented, viewers } = lecture.news ?? {};
  return presented === false && viewers ? `${advice} Your students are waiting.` : advice;
}

/** A plain "Live" means that students can hear the presenter. */
function badgeFor(state: State, broadcast: Broadcast | undefined): [badge: string, tone: string] {
  if (state === "live" && broadcast?.lacksMicrophone) return ["Screen only", "warn"];
  if (state === "live" && broadcast?.isMuted) return ["Live, muted", "warn"];
  const [badge, tone] = states[state];
  return [badge, tone];
}

/** A line that stays is left alone, so that a screen reader does not read it again. */
function drawWarnings(warnings: string[]): void {
  const list = part("warning");
  const lines = [...list.children];
  for (const line of lines) if (!warnings.includes(line.textContent)) line.remove();
  for (const textContent of warnings.filter((text) => !lines.some((line) => line.textContent === text)))
    list.append(Object.assign(document.createElement("p"), { textContent }));
}

function drawPreview(broadcast: Broadcast | undefined): void {
  const view = broadcast?.view ?? "off";
  const camera = broadcast?.hasCamera ? broadcast.camera : undefined;
  const screen = broadcast?.hasScreen ? broadcast.screen : undefined;
  const [preview, corner] = [element("preview", HTMLVideoElement), element("corner", HTMLVideoElement)];
  const play = (video: HTMLVideoElement, stream: MediaStream | undefined): void => {
    if (video.srcObject !== (stream ?? null)) video.srcObject = stream ?? null;
  };
  play(preview, view === "alone" ? camera : screen);
  play(corner, view !== "alone" && screen ? camera : undefined);
  corner.hidden = !corner.srcObject;
  corner.dataset.view = view;
  part("picture").style.setProperty("--shape", String(preview.videoWidth / preview.videoHeight || 16 / 9));
}

export function draw(
  state: State,
  broadcast: Broadcast | undefined,
  lecture: Lecture,
  warnings: string[],
): void {
  const [badge, tone] = badgeFor(state, broadcast);
  const [, , headline] = states[state];
  const title = `${badge} · ${lecture.title ?? "Present a lecture"}`;
  if (document.title !== title) document.title = title;
  Object.assign(part("presenter").dataset, { state, hosts: broadcast?.report.hosts.join(" ") ?? "" });
  part("badge").dataset.tone = tone;
  setText(part("badge"), badge);
  part("card").hidden = !headline;
  setText(part("headline"), headline);
  setText(part("advice"), state === "unable" ? warnings.join(" ") : adviceFor(state, lecture));
  drawWarnings(state === "unable" || statesOfNoLecture.includes(state) ? [] : warnings);

  drawPreview(broadcast);
  const level = element("level", HTMLMeterElement);
  const loudness = 1 - (20 * Math.log10(broadcast?.report.peak ?? 0)) / quietestDb;
  level.value = broadcast ? Math.max(0, loudness, level.value - 0.06) : 0;
  drawLecture(state, lecture);
  drawControls(state, broadcast, lecture);
}

async function optionsOf(
  wanted: MediaDeviceKind,
  unnamed: string,
  chosen?: string,
): Promise<HTMLOptionElement[]> {
  return (await navigator.mediaDevices.enumerateDevices())
    .filter(({ kind }) => kind === wanted)
    .map(({ label, deviceId }) => new Option(label || unnamed, deviceId, false, deviceId === chosen));
}

export async function listMicrophones(chosen: string | undefined): Promise<void> {
  const options = await optionsOf("audioinput", "Default microphone", chosen);
  microphones.replaceChildren(...(chosen === undefined ? [new Option("No microphone", "")] : []), ...options);
}

export async function listCameras(chosen: MediaStream | undefined): Promise<void> {
  const id = chosen?.getVideoTracks()[0]?.getSettings().deviceId;
  cameras.replaceChildren(...(await optionsOf("videoinput", "Default camera", id)));
}
