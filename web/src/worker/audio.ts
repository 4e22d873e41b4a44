// Turns the core's Opus packets into samples.
import type { Sound } from "../terms";

export interface AudioListener {
  decoded(sound: Sound): void;
  unsupported(): void;
}

const opus: AudioDecoderConfig = { codec: "opus", sampleRate: 48000, numberOfChannels: 2 };
const maxUnfinished = 32;

export class Audio {
  private decoder: AudioDecoder | undefined;
  // Decoders make up their own timestamps across a lost packet, so the times wait here.
  private unfinished: number[] = [];
  private supported = true;

  constructor(private readonly listener: AudioListener) {}

  /** `playAt` is by performance.now(). */
  decode(packet: Uint8Array, playAt: number): void {
    if (!("AudioDecoder" in self)) this.giveUp();
    if (!this.supported || packet.length === 0) return;
    // What it holds is too late to play by now, and one that has hung would never make room.
    if (this.unfinished.length >= maxUnfinished && this.decoder?.state === "configured") this.decoder.close();
    if (this.decoder?.state !== "configured") this.decoder = this.open();
    this.unfinished.push(playAt);
    const timestamp = Math.round(performance.now() * 1000);
    this.decoder.decode(new EncodedAudioChunk({ type: "key", timestamp, data: packet }));
  }

  private open(): AudioDecoder {
    this.unfinished = [];
    const decoder = new AudioDecoder({
      output: (samples) => {
        this.finish(samples);
      },
      error: (error) => {
        this.unfinished = [];
        if (error.name === "NotSupportedError") this.giveUp();
      },
    });
    decoder.configure(opus);
    return decoder;
  }

  private finish(samples: AudioData): void {
    const channels = Array.from({ length: samples.numberOfChannels }, (_, planeIndex) => {
      const channel = new Float32Array(samples.numberOfFrames);
      samples.copyTo(channel, { planeIndex, format: "f32-planar" });
      return channel;
    });
    const playAt = this.unfinished.shift();
    if (playAt !== undefined) this.listener.decoded({ channels, sampleRate: samples.sampleRate, playAt });
    samples.close();
  }

  private giveUp(): void {
    if (this.supported) this.listener.unsupported();
    this.supported = false;
  }
}
