// Plays the lecture's sound in step with its picture. Messages drive it, not timers, so a background tab
// plays as well as any other.
import type { Sound } from "../terms";

// Packets run on without a seam while they are within this much of where they belong.
const maxEarlyS = 0.015;
const maxLateS = 0.04;
// The least notice that the audio thread needs.
const noticeS = 0.012;
// Sound that waited this long for a blocked page is history.
const maxOverdueMs = 150;
const fadeS = 0.004;

function fadeIn(samples: Float32Array, count: number): void {
  samples.subarray(0, count).forEach((sample, index) => (samples[index] = (sample * index) / count));
}

export class Speaker {
  private context: AudioContext | undefined;
  private muted = false;
  /** The context's time at which the sound queued so far runs out. */
  private end = 0;
  /** How long after its picture the last sound is heard. */
  offsetMs: number | undefined;

  constructor(private readonly onChange: () => void) {}

  hasSound(): boolean {
    return this.context !== undefined;
  }

  isMuted(): boolean {
    return this.muted;
  }

  /** Browsers keep a page silent until it has been touched. */
  needsGesture(): boolean {
    return !this.muted && this.context !== undefined && this.context.state !== "running";
  }

  wake(): void {
    if (this.needsGesture()) void this.context?.resume();
  }

  setMuted(muted: boolean): void {
    this.muted = muted;
    this.wake();
    this.onChange();
  }

  /** `pictureLagMs` is how long a picture takes from the core to the screen. */
  play(sound: Sound, pictureLagMs: number): void {
    const context = (this.context ??= this.open(sound.sampleRate));
    const dueInMs = sound.playAt + pictureLagMs - Date.now();
    if (this.muted || context.state !== "running" || dueInMs < -maxOverdueMs) return;

    const { contextTime = 0, performanceTime = 0 } = context.getOutputTimestamp();
    if (contextTime === 0) return;
    const ideal = contextTime + (performance.now() - performanceTime + dueInMs) / 1000;
    const earliest = context.currentTime + noticeS;
    const best = Math.max(ideal, earliest);
    if (this.end > best + maxLateS) return;

    const seamless = this.end > context.currentTime && this.end >= ideal - maxEarlyS;
    // After a break, a little slack lets the packets that follow come unevenly.
    const start = seamless ? this.end : Math.max(ideal, earliest + noticeS, this.end);
    this.schedule(context, sound, start, seamless);
    this.offsetMs = (start - ideal) * 1000;
  }

  private open(sampleRate: number): AudioContext {
    const context = new AudioContext({ sampleRate });
    context.onstatechange = this.onChange;
    return context;
  }

  private schedule(
    context: AudioContext,
    { channels, sampleRate }: Sound,
    start: number,
    seamless: boolean,
  ): void {
    const buffer = context.createBuffer(channels.length, channels[0]?.length ?? 1, sampleRate);
    channels.forEach((samples, index) => {
      if (!seamless) fadeIn(samples, fadeS * sampleRate);
      buffer.copyToChannel(samples, index);
    });
    const source = new AudioBufferSourceNode(context, { buffer });
    // Between two samples the browser would interpolate, and each seam would tick.
    const onSample = Math.round(start * sampleRate) / sampleRate;
    source.connect(context.destination);
    source.start(onSample);
    this.end = onSample + buffer.duration;
  }
}
