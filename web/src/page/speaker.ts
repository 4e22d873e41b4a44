// Plays the lecture's sound in step with its picture. Messages drive it, not timers, so a background tab
// plays as well as any other.
import type { Sound } from "../terms";

// Packets run on without a seam while they are within this much of where they belong.
// The core already sets sound 40 ms behind its picture, so there is more room before than after.
const maxEarlyS = 0.035;
const maxLateS = 0.02;
// The least notice that the audio thread needs.
const noticeS = 0.015;
// Sound that waited this long for a blocked page is history.
const maxOverdueMs = 150;
const maxHoldS = 0.3;
const fadeS = 0.004;

// Asked for its output's latency, Firefox on Linux can deadlock, and the page is frozen for good.
const mayAskLatency = !/Linux.*Firefox/.test(navigator.userAgent);
const usualLatencyMs = 40;

function outputTimestamp(context: AudioContext): AudioTimestamp {
  if (mayAskLatency) return context.getOutputTimestamp();
  return { contextTime: context.currentTime, performanceTime: performance.now() + usualLatencyMs };
}

function fadeIn(samples: Float32Array, count: number): void {
  samples.subarray(0, count).forEach((sample, index) => (samples[index] = (sample * index) / count));
}

export class Speaker {
  private context: AudioContext | undefined;
  private muted = false;
  private volume = 1;
  /** The context's time at which the sound queued so far runs out. */
  private end = 0;
  private holdS = 0;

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

  /** How long pictures must wait, if sound is to get through the loudspeaker or the earphones in time. */
  pictureHoldMs(): number {
    return this.muted || this.needsGesture() ? 0 : 1000 * this.holdS;
  }

  wake(): void {
    if (this.needsGesture()) void this.context?.resume();
  }

  setVolume(gain: number): void {
    this.volume = gain;
  }

  setMuted(muted: boolean): void {
    this.muted = muted;
    this.wake();
    this.onChange();
  }

  /** `pictureLagMs` is how long a picture takes from the core to the screen. */
  play(sound: Sound, pictureLagMs: number): void {
    const context = (this.context ??= this.open(sound.sampleRate));
    const dueInMs = sound.playAt + pictureLagMs - performance.now();
    if (this.muted || context.state !== "running" || dueInMs < -maxOverdueMs) return;

    const { contextTime = 0, performanceTime = 0 } = outputTimestamp(context);
    if (contextTime === 0) return;
    const unheld = contextTime + (performance.now() - performanceTime + dueInMs) / 1000;
    const earliest = context.currentTime + noticeS;
    // It rises fast and falls slowly, and so follows the later packets.
    const neededS = Math.min(Math.max(earliest - unheld, 0), maxHoldS);
    this.holdS += (neededS - this.holdS) / (neededS > this.holdS ? 8 : 256);
    const ideal = unheld + this.holdS;
    if (this.end > Math.max(ideal, earliest) + maxLateS) return;

    const seamless = this.end > context.currentTime && this.end >= ideal - maxEarlyS;
    this.schedule(context, sound, seamless ? this.end : Math.max(ideal, earliest, this.end), seamless);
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
    source.connect(new GainNode(context, { gain: this.volume })).connect(context.destination);
    source.start(onSample);
    this.end = onSample + buffer.duration;
  }
}
