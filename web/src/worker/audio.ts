// Turns the core's Opus packets into samples.
import type { Sound } from "../terms";
import { NotFound } from "./download";
import { loadOpus } from "./opus_decoder";
import type { DecodeOpus } from "./opus_decoder";

export interface AudioListener {
  decoded(sound: Sound): void;
  unsupported(): void;
}

type Note = Pick<Sound, "playAt" | "concealed">;

const opus: AudioDecoderConfig = { codec: "opus", sampleRate: 48000, numberOfChannels: 2 };
const maxUnfinished = 32;
// In a packet's first byte, all but the count of its frames (RFC 6716, section 3.1).
const modeBits = 0xfc;
const refetchMs = 3000;

export class Audio {
  private decoder: AudioDecoder | undefined;
  // Decoders make up their own timestamps across a lost packet, so the times wait here.
  private unfinished: Note[] = [];
  private mode: number | undefined;
  private browserDecodes = "AudioDecoder" in self;
  private hasGivenSound = false;
  private ownDecoder: DecodeOpus | undefined;
  private isFetching = false;

  constructor(private readonly listener: AudioListener) {}

  /** `playAt` is by performance.now(). `bytes` is empty for a packet that was lost. */
  decode(bytes: Uint8Array, playAt: number): void {
    if (bytes[0] !== undefined) this.mode = bytes[0] & modeBits;
    if (this.mode === undefined) return;
    const note = { playAt, concealed: bytes.length === 0 };
    if (this.browserDecodes) {
      // WebCodecs cannot be told of a loss. Given a frame of no bytes, it carries on the sound and fades it.
      this.submit(note.concealed ? Uint8Array.of(this.mode) : bytes, note);
    } else if (this.ownDecoder) {
      const channels = this.ownDecoder(bytes);
      if (channels.length > 0) this.listener.decoded({ channels, sampleRate: opus.sampleRate, ...note });
    } else if (!this.isFetching) {
      void this.fetchOwnDecoder();
    }
  }

  private submit(packet: Uint8Array, note: Note): void {
    // What it holds is too late to play by now, and one that has hung would never make room.
    if (this.unfinished.length >= maxUnfinished && this.decoder?.state === "configured") {
      this.decoder.close();
      this.browserDecodes = this.hasGivenSound;
    }
    if (this.decoder?.state !== "configured") this.decoder = this.open();
    this.unfinished.push(note);
    const timestamp = Math.round(performance.now() * 1000);
    this.decoder.decode(new EncodedAudioChunk({ type: "key", timestamp, data: packet }));
  }

  private open(): AudioDecoder {
    this.unfinished = [];
    const decoder = new AudioDecoder({
      output: (samples) => {
        this.finish(samples);
      },
      error: () => {
        this.unfinished = [];
        this.browserDecodes = this.hasGivenSound;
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
    this.hasGivenSound = true;
    const note = this.unfinished.shift();
    if (note) this.listener.decoded({ channels, sampleRate: samples.sampleRate, ...note });
    samples.close();
  }

  private async fetchOwnDecoder(): Promise<void> {
    this.isFetching = true;
    try {
      this.ownDecoder = await loadOpus();
    } catch (error) {
      if (error instanceof NotFound) this.listener.unsupported();
      else setTimeout(() => (this.isFetching = false), refetchMs);
    }
  }
}
