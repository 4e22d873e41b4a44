// Codes the sound, whose samples are also the lecture's clock.
import { sampleRate, soundConfig } from "../terms";

const steadiness = 0.98;
// Samples come in bunches, but a longer wait for them is a stall, which the sound's stamps will not show.
const longestBunchMs = 300;

export class SoundCoder {
  private readonly encoder: AudioEncoder;
  private samples = 0;
  private peak = 0;
  /** When the first sample came, if they came evenly. */
  private originMs: number | undefined;

  constructor(output: (chunk: EncodedAudioChunk) => void, error: (cause: Error) => void) {
    this.encoder = new AudioEncoder({ output, error });
    this.encoder.configure(soundConfig);
  }

  get clockMs(): number {
    const evenMs = Math.max(0, performance.now() - (this.originMs ?? Infinity));
    return Math.min(evenMs, (1000 * this.samples) / sampleRate + longestBunchMs);
  }

  takePeak(): number {
    const { peak } = this;
    this.peak = 0;
    return peak;
  }

  put(heard: AudioData): void {
    const { numberOfFrames } = heard;
    const data = new Float32Array(numberOfFrames);
    heard.copyTo(data, { planeIndex: 0, format: "f32-planar" });
    heard.close();
    for (const sample of data) this.peak = Math.max(this.peak, Math.abs(sample));
    const timestamp = Math.round((1e6 * this.samples) / sampleRate);
    const originMs = performance.now() - timestamp / 1000;
    this.originMs = originMs + steadiness * ((this.originMs ?? originMs) - originMs);
    const stamped = new AudioData({
      format: "f32",
      numberOfChannels: 1,
      numberOfFrames,
      sampleRate,
      timestamp,
      data,
    });
    this.samples += numberOfFrames;
    this.encoder.encode(stamped);
    stamped.close();
  }
}
