// One spell of presenting: the screen, the camera, the microphone, and the Worker that sends them.
import { type MediaStreamTrackProcessor as Processor, Mixer } from "./mixer";
import {
  framesPerSecond,
  largest,
  type Order,
  pictureConfig,
  type Report,
  soundConfig,
  type Source,
  type View,
} from "./terms";

declare const MediaStreamTrackProcessor: typeof Processor;

declare class CaptureController {
  setFocusBehavior(behavior: "no-focus-change"): void;
}

// A new mixer may take so long to give its first samples.
const mixerStartsMs = 2000;

/** Why this browser cannot present, if it cannot. */
export async function findLack(): Promise<string | undefined> {
  if (!isSecureContext) return "A browser shares a screen only with a page that was opened over https://.";
  const cure = "Open this link in Chrome or Edge, on a computer.";
  if (!("mediaDevices" in navigator && "getDisplayMedia" in navigator.mediaDevices))
    return `It cannot share a screen. ${cure}`;
  if (
    !["CaptureController", "MediaStreamTrackProcessor", "VideoEncoder", "AudioEncoder"].every(
      (name) => name in window,
    )
  )
    return `It cannot encode a shared screen. ${cure}`;
  const answers = await Promise.all([
    VideoEncoder.isConfigSupported(pictureConfig(largest.width, largest.height)),
    AudioEncoder.isConfigSupported(soundConfig),
  ]).catch(() => [{ supported: false }]);
  return answers.every(({ supported }) => supported) ? undefined : `It cannot encode AV1 and Opus. ${cure}`;
}

export function chooseScreen(): Promise<MediaStream> {
  // The browser would turn to what is shared, and so hide its own question about the microphone.
  const controller = new CaptureController();
  controller.setFocusBehavior("no-focus-change");
  const options = {
    controller,
    video: { width: { max: largest.width }, height: { max: largest.height }, frameRate: framesPerSecond },
    // What is meant for a voice takes a film's music for noise.
    audio: { echoCancellation: false, noiseSuppression: false, autoGainControl: false },
    selfBrowserSurface: "exclude",
  };
  return navigator.mediaDevices.getDisplayMedia(options);
}

export function openCamera(id?: string): Promise<MediaStream> {
  // A camera that has gone since it was chosen gives way to another.
  const video = { width: 1280, height: 720, frameRate: framesPerSecond, ...(id && { deviceId: id }) };
  return navigator.mediaDevices.getUserMedia({ video });
}

function isOn(stream: MediaStream | undefined): boolean {
  return stream?.getVideoTracks()[0]?.readyState === "live";
}

export function release(stream: MediaStream | undefined): void {
  for (const track of stream?.getTracks() ?? []) track.stop();
}

export class Broadcast {
  report: Report = { hosts: [], isLive: false, isSlow: false, isSoundStalled: false, peak: 0 };
  wasLive = false;
  isPaused = false;
  isMuted = false;
  screen: MediaStream | undefined;
  camera: MediaStream | undefined;
  view: View = "off";
  private microphone: MediaStream | undefined;
  private isPauseChosen = false;
  private isMicrophoneAnswered = false;
  private readonly worker: Worker;
  private mixer = new Mixer("loudspeaker");
  private mixerMadeAt = performance.now();
  private isStopped = false;
  private readonly name: string;

  constructor(script: string, nowMs: number, takesOver: boolean, onChange: () => void) {
    const [run = 0n] = crypto.getRandomValues(new BigUint64Array(1));
    const hex = (number: number | bigint): string => number.toString(16).padStart(16, "0");
    const claim = nowMs - (nowMs % 2) + Number(takesOver);
    this.name = `&run=${hex(run)}&claim=${hex(claim)}`;
    this.worker = new Worker(script);
    this.worker.onmessage = ({ data }: MessageEvent<Report>) => {
      this.report = data;
      this.wasLive ||= data.isLive;
      if (data.isSoundStalled && performance.now() - this.mixerMadeAt > mixerStartsMs) this.replaceMixer();
      onChange();
    };
    this.worker.onerror = ({ message }) => {
      this.report.fault = message;
      onChange();
    };
    this.order({ kind: "sound", samples: this.mixer.samples }, [this.mixer.samples]);
  }

  get hasScreen(): boolean {
    return isOn(this.screen);
  }

  get hasCamera(): boolean {
    return isOn(this.camera);
  }

  /** Without it the lecture is paused. Nothing else takes its place, since the instructor did not choose that. */
  get hasPicture(): boolean {
    return this.view === "alone" ? this.hasCamera : this.hasScreen;
  }

  /** Undefined if none is heard. */
  get microphoneId(): string | undefined {
    return this.microphone?.active
      ? (this.microphone.getAudioTracks()[0]?.getSettings().deviceId ?? "")
      : undefined;
  }

  /** While nobody listens, the browser's question may still be open. */
  get lacksMicrophone(): boolean {
    const isHeard = this.microphoneId !== undefined && !this.microphone?.getAudioTracks()[0]?.muted;
    return !isHeard && (this.wasLive || this.isMicrophoneAnswered);
  }

  setHosts(hosts: string[], query: string): void {
    this.order({
      kind: "hosts",
      urls: hosts.map((host) => `${host.replace("http", "ws")}/send${query}${this.name}`),
    });
  }

  /** Who shares a screen means it to be seen. But a pause that they chose outlasts a change of screen. */
  setScreen(screen: MediaStream): void {
    this.isPauseChosen &&= this.hasPicture;
    release(this.screen);
    this.screen = screen;
    this.send("screen", screen);
    this.mixer.add("all", screen);
    this.setView(this.view === "alone" ? "right" : this.view);
  }

  setCamera(camera: MediaStream | undefined, view: View): void {
    if (camera !== this.camera) {
      release(this.camera);
      this.camera = camera;
      this.send("camera", camera);
    }
    this.setView(view);
  }

  async setMicrophone(id?: string): Promise<void> {
    const audio = { echoCancellation: false, ...(id && { deviceId: { exact: id } }) };
    const microphone = await navigator.mediaDevices
      .getUserMedia({ audio })
      .finally(() => (this.isMicrophoneAnswered = true));
    release(this.microphone);
    this.microphone = microphone;
    if (this.isStopped) release(microphone);
    else this.mixer.add("voice", microphone);
  }

  setPaused(isChosen: boolean): void {
    this.isPauseChosen = isChosen;
    this.isPaused = isChosen || !this.hasPicture;
    this.mixer.setGates(this.isPaused, this.isMuted);
    this.order({ kind: "pause", isPaused: this.isPaused });
  }

  setMuted(isMuted: boolean): void {
    this.isMuted = isMuted;
    this.mixer.setGates(this.isPaused, isMuted);
  }

  stop(): void {
    this.worker.terminate();
    release(this.screen);
    release(this.camera);
    release(this.microphone);
    this.mixer.close();
    this.isStopped = true;
  }

  private setView(view: View): void {
    this.view = view;
    for (const track of this.screen?.getAudioTracks() ?? []) track.enabled = view !== "alone";
    this.order({ kind: "view", view });
    this.setPaused(this.isPauseChosen);
  }

  private send(source: Source, stream: MediaStream | undefined): void {
    const [track] = stream?.getVideoTracks() ?? [];
    if (!track) {
      this.order({ kind: source });
      return;
    }
    if (source === "screen") track.contentHint = "text";
    track.onended = () => {
      this.order({ kind: source });
      this.setPaused(this.isPauseChosen);
    };
    const frames = new MediaStreamTrackProcessor<VideoFrame>({ track }).readable;
    this.order({ kind: source, frames }, [frames]);
  }

  /** Its clock stops with a loudspeaker that hangs or goes away, and the browser reports only the latter. */
  private replaceMixer(): void {
    this.mixer.close();
    this.mixer = new Mixer("own");
    this.mixerMadeAt = performance.now();
    this.mixer.setGates(this.isPaused, this.isMuted);
    this.mixer.add("voice", this.microphone);
    this.mixer.add("all", this.screen);
    this.order({ kind: "sound", samples: this.mixer.samples }, [this.mixer.samples]);
  }

  private order(order: Order, transfer: Transferable[] = []): void {
    this.worker.postMessage(order, transfer);
  }
}
