// Plays the lecture's sound in step with its picture. Messages drive it, not timers, so a background tab
// plays as well as any other.
import type { Sound } from "../terms";
import { fadeEnds, join, stretch } from "./samples";

// The core hands over a packet that it has waited for, or its stand-in, only this long before its time.
const coreNoticeMs = 15;
// The packet must then be decoded, and reach the page.
const transitMs = 10;
// The least notice that the audio thread needs.
const noticeS = 0.015;
const seamS = 0.004;
const maxHoldMs = 300;
// Opus looks so far ahead, and what it decodes is that much later than its packet says.
const codecDelayMs = 6.5;

// Sound that has drifted from its place is stretched back to it. Only past `maxDriftS` does it wait or skip.
const unnoticedDriftS = 0.005;
const maxDriftS = 0.06;
const maxStretch = 0.02;

// Asked for its output's latency, Firefox on Linux can deadlock, and the page is frozen for good.
const mayAskLatency = !/Linux.*Firefox/.test(navigator.userAgent);
const usualLatencyMs = 40;

/** How long it takes until what is at the context's current time is heard. */
function latencyMs(context: AudioContext, currentTime: number): number {
  if (!mayAskLatency) return usualLatencyMs;
  const { contextTime = 0, performanceTime = 0 } = context.getOutputTimestamp();
  const ms = performanceTime + 1000 * (currentTime - contextTime) - performance.now();
  // As its output starts, Chromium gives one half of the timestamp before the other.
  return ms > 0 ? ms : usualLatencyMs;
}

/** The mean of all values at first, and then of about the last `memory`. */
class Average {
  value = 0;
  private count = 0;

  constructor(private readonly memory: number) {}

  add(value: number): number {
    this.count = Math.min(this.count + 1, this.memory);
    return (this.value += (value - this.value) / this.count);
  }

  reset(): void {
    this.value = this.count = 0;
  }
}

export class Speaker {
  private output: GainNode | undefined;
  private context: AudioContext | undefined;
  private recording: HTMLMediaElement | undefined;
  private muted = false;
  private volume = 1;
  /** The sample of the context at which the sound queued so far runs out. */
  private end = 0;
  /** Each channel's last samples before `end`, which are fading out. */
  private tails: Float32Array<ArrayBuffer>[] = [];
  private nextPlayAt = -Infinity;
  private holdMs = 0;
  // Both clocks move in steps, and one slow picture says little of the next.
  private readonly latency = new Average(32);
  private readonly pictureLag = new Average(128);
  private readonly drift = new Average(8);
  private readonly lateness = new Average(16);

  constructor(private readonly onChange: () => void) {}

  hasSound(): boolean {
    return this.context !== undefined || this.recording !== undefined;
  }

  isMuted(): boolean {
    return this.muted;
  }

  /** Browsers keep a page silent until it has been touched. */
  needsGesture(): boolean {
    return !this.muted && !this.recording && this.context !== undefined && this.context.state !== "running";
  }

  /** How long pictures must wait, if sound is to get through the loudspeaker or the earphones in time. */
  pictureHoldMs(): number {
    return this.muted || this.needsGesture() ? 0 : this.holdMs;
  }

  wake(): void {
    if (this.needsGesture()) void this.context?.resume();
  }

  setMuted(muted: boolean): void {
    this.muted = muted;
    this.applyGain();
    this.wake();
    if (this.hasSound()) this.onChange();
  }

  /** The live sound is silent while a recording has the volume. */
  yieldTo(recording: HTMLMediaElement | undefined): void {
    this.recording = recording;
    this.applyGain();
    this.wake();
  }

  /** From 0 to 1. */
  setVolume(gain: number): void {
    this.volume = gain;
    this.applyGain();
  }

  /** `pictureLagMs` is how long a picture takes from the core to the screen. */
  play(sound: Sound, pictureLagMs: number): void {
    const context = (this.context ??= this.open(sound.sampleRate));
    const now = context.currentTime;
    if (this.muted || this.recording || context.state !== "running" || now === 0) return;
    const latency = latencyMs(context, now);

    const leastLagMs = this.latency.add(latency) + 1000 * (noticeS + seamS) + transitMs - coreNoticeMs;
    const lagMs = Math.max(this.pictureLag.add(pictureLagMs), leastLagMs);
    this.place(context, sound, now, now + (sound.playAt + lagMs - performance.now() - latency) / 1000);
    // Sound can move only slowly, so the picture waits for it wherever it is.
    const heardAfterMs = lagMs + this.lateness.add(1000 * this.drift.value) + codecDelayMs;
    this.holdMs = Math.min(Math.max(heardAfterMs - pictureLagMs, 0), maxHoldMs);
  }

  /** `ideal` is the context's time at which the packet would be exactly in step. */
  private place(context: AudioContext, sound: Sound, now: number, ideal: number): void {
    const { sampleRate, playAt } = sound;
    const length = sound.channels[0]?.length ?? 0;
    const packetMs = (1000 * length) / sampleRate;
    const endS = this.end / sampleRate;
    const followsOn = Math.abs(playAt - this.nextPlayAt) < packetMs / 2 && endS - seamS > now;
    this.nextPlayAt = playAt + packetMs;

    const driftS = followsOn ? this.drift.add(endS - ideal) : Infinity;
    if (Math.abs(driftS) < maxDriftS) {
      const excessS = Math.sign(driftS) * Math.max(Math.abs(driftS) - unnoticedDriftS, 0);
      const change = Math.min(Math.max(-excessS, -maxStretch), maxStretch);
      this.queue(context, sound, this.end, Math.round(length * (1 + change)));
      return;
    }
    this.drift.reset();
    this.tails = [];
    const start = Math.max(ideal, now + noticeS, endS);
    // Between two samples the browser would interpolate, and each seam would tick.
    if (start - ideal < maxDriftS / 2) this.queue(context, sound, Math.round(start * sampleRate), length);
    else this.nextPlayAt = -Infinity;
  }

  private queue(context: AudioContext, { channels, sampleRate }: Sound, start: number, length: number): void {
    const seam = Math.round(seamS * sampleRate);
    const overlap = this.tails[0]?.length ?? 0;
    const buffer = context.createBuffer(channels.length, overlap + length, sampleRate);
    this.tails = channels.map((channel, index) => {
      const samples = join(this.tails[index] ?? new Float32Array(overlap), stretch(channel, length));
      buffer.copyToChannel(fadeEnds(samples, seam), index);
      return samples.slice(-seam);
    });
    const source = new AudioBufferSourceNode(context, { buffer });
    if (this.output) source.connect(this.output);
    source.start((start - overlap) / sampleRate);
    this.end = start + length;
  }

  private open(sampleRate: number): AudioContext {
    const context = new AudioContext({ sampleRate });
    context.onstatechange = this.onChange;
    this.output = new GainNode(context, { gain: this.muted ? 0 : this.volume });
    this.output.connect(context.destination);
    return context;
  }

  private applyGain(): void {
    if (this.recording) Object.assign(this.recording, { muted: this.muted, volume: this.volume });
    const gain = this.muted || this.recording ? 0 : this.volume;
    this.output?.gain.setTargetAtTime(gain, this.output.context.currentTime, seamS);
  }
}
