// Draws the presenter's page.
import { element, setText } from "../page/dom";
import type { Broadcast } from "./broadcast";
import type { News } from "./lecture";
import { earlyAdvice, receptions, type State, states } from "./words";

const quietestDb = -60;

const part = (id: string): HTMLElement => element(id, HTMLElement);
export const button = (id: string): HTMLButtonElement => element(id, HTMLButtonElement);
export const microphones = element("microphones", HTMLSelectElement);

function drawLecture(news: News | undefined, isLive: boolean): void {
  setText(part("title"), news?.title ?? "Present a lecture");
  const until = news?.until && new Date(1000 * news.until).toLocaleTimeString([], { timeStyle: "short" });
  const opens =
    news?.opens &&
    new Date(1000 * news.opens).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  setText(part("until"), opens ? `Opens ${opens}` : until ? `Booked until ${until}` : "");
  setText(part("viewers"), news?.viewers?.toLocaleString() ?? "–");
  setText(part("reception"), isLive && news?.viewers ? receptions[news.reception ?? "unknown"] : "");
  part("reception").dataset.level = news?.reception;
  part("recording").hidden = !news?.recording;
  part("recording").dataset.tone = !isLive ? "over" : news?.recording === "on" ? "stop" : "warn";
  setText(
    part("recording"),
    !isLive ? "Will be recorded" : news?.recording === "on" ? "Recording" : "No recorder",
  );
}

function drawControls(state: State, broadcast: Broadcast | undefined, news: News | undefined): void {
  const focused = document.activeElement;
  const mayShare = ["ready", "reloaded", "slept", "taken"].includes(state) || broadcast?.hasScreen === false;
  button("share").hidden = !mayShare;
  setText(button("share"), state === "taken" ? "Take over" : "Share screen and go live");
  part("desk").hidden = !mayShare && !broadcast;
  for (const id of ["pause", "change"]) button(id).disabled = !broadcast?.hasScreen;
  microphones.disabled = button("mute").disabled = !broadcast;
  button("end").disabled = news?.state !== "open";
  setText(button("pause"), broadcast?.isPaused && broadcast.hasScreen ? "Resume" : "Pause");
  setText(button("mute"), broadcast?.isMuted ? "Unmute" : "Mute");
  setText(part("sound-name"), broadcast?.isMuted ? "Microphone muted" : "Sound");
  if (focused instanceof HTMLButtonElement && (focused.hidden || focused.disabled))
    button(mayShare ? "share" : "pause").focus();
}

export function draw(
  state: State,
  broadcast: Broadcast | undefined,
  news: News | undefined,
  warning: string,
): void {
  const [badge, tone, headline, advice] = states[state];
  const title = `${badge} · ${news?.title ?? "Present a lecture"}`;
  if (document.title !== title) document.title = title;
  Object.assign(part("presenter").dataset, { state, hosts: broadcast?.report.hosts.join(" ") ?? "" });
  part("badge").dataset.tone = tone;
  setText(part("badge"), badge);
  part("card").hidden = !headline;
  setText(part("headline"), headline);
  const isEarly = state === "ready" && news?.state === "planned";
  setText(part("advice"), state === "unable" ? warning : isEarly ? earlyAdvice : advice);
  setText(part("warning"), state === "unable" ? "" : warning);

  const preview = element("preview", HTMLVideoElement);
  const screen = broadcast?.hasScreen ? (broadcast.screen ?? null) : null;
  if (preview.srcObject !== screen) preview.srcObject = screen;
  const level = element("level", HTMLMeterElement);
  const loudness = 1 - (20 * Math.log10(broadcast?.report.peak ?? 0)) / quietestDb;
  level.value = broadcast ? Math.max(0, loudness, level.value - 0.06) : 0;
  drawLecture(news, broadcast?.report.isLive ?? false);
  drawControls(state, broadcast, news);
}

export async function listMicrophones(chosen: string | undefined): Promise<void> {
  const devices = await navigator.mediaDevices.enumerateDevices();
  const options = devices
    .filter(({ kind }) => kind === "audioinput")
    .map(
      ({ label, deviceId }) =>
        new Option(label || "Default microphone", deviceId, false, deviceId === chosen),
    );
  microphones.replaceChildren(...(chosen === undefined ? [new Option("No microphone", "")] : []), ...options);
}
