// Fills the display. An iPhone lets only a video element do that, so there the picture is fed to one.
import { element } from "./dom";
import type { Surface } from "./surface";

interface AppleVideo extends HTMLVideoElement {
  webkitEnterFullscreen?(): void;
  webkitExitFullscreen?(): void;
}

export class FullScreen {
  private readonly player = element("player", HTMLElement);
  private readonly video: AppleVideo = element("system-video", HTMLVideoElement);
  private readonly recording: AppleVideo = element("replay", HTMLVideoElement);
  /** Where a browser has the standard way and forbids it, the course page has said no. */
  private readonly needsVideo = !("fullscreenEnabled" in document) && "webkitEnterFullscreen" in this.video;

  constructor(private readonly surface: Surface) {
    this.video.addEventListener("webkitendfullscreen", this.stopVideo.bind(this));
    // The system's player has a button for it, and a paused picture must not pass for live.
    this.video.onpause = () => {
      if (this.video.srcObject) this.video.play().catch(console.warn);
    };
  }

  isOffered(): boolean {
    return this.needsVideo || document.fullscreenEnabled;
  }

  isOn(): boolean {
    return Boolean(document.fullscreenElement ?? this.video.srcObject);
  }

  toggle(): void {
    if (this.needsVideo && !this.recording.hidden) this.recording.webkitEnterFullscreen?.();
    else if (this.needsVideo && this.isOn()) this.stopVideo();
    else if (this.needsVideo) this.startVideo().catch(this.stopVideo.bind(this));
    else if (this.isOn()) void document.exitFullscreen();
    else if (this.isOffered()) this.player.requestFullscreen().catch(console.warn);
  }

  /** The system's player would hide the notice that says why the picture has stopped. */
  uncoverNotice(): void {
    if (this.video.srcObject) this.stopVideo();
  }

  private async startVideo(): Promise<void> {
    this.surface.keepsFullSize = true;
    this.video.srcObject = this.surface.capture();
    await this.video.play();
    this.video.webkitEnterFullscreen?.();
  }

  private stopVideo(): void {
    const stream = this.video.srcObject as MediaStream | null;
    if (!stream) return;
    this.video.srcObject = null;
    this.surface.keepsFullSize = false;
    stream.getTracks().forEach((track) => track.stop());
    this.video.webkitExitFullscreen?.();
  }
}
