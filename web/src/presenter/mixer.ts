// Makes one stream of the microphone and the screen's sound.
import { sampleRate } from "./terms";

export declare class MediaStreamTrackProcessor<Item> {
  constructor(options: { track: MediaStreamTrack | undefined; maxBufferSize?: number });
  readonly readable: ReadableStream<Item>;
}

export class Mixer {
  /** It has silence when there is nothing to hear, since encoders keep time by the sound. */
  readonly samples: ReadableStream<AudioData>;
  private readonly context: AudioContext;
  private readonly all: GainNode;
  private readonly voice: GainNode;
  private readonly track: MediaStreamTrack | undefined;

  /** It plays nothing. But a loudspeaker's thread keeps better time on a busy computer than any other. */
  constructor(clock: "loudspeaker" | "own") {
    const options = { sampleRate, ...(clock === "own" && { sinkId: { type: "none" } }) };
    this.context = new AudioContext(options);
    this.all = new GainNode(this.context, { channelCount: 1, channelCountMode: "explicit" });
    this.voice = new GainNode(this.context);
    const mixed = new MediaStreamAudioDestinationNode(this.context);
    const silence = new ConstantSourceNode(this.context, { offset: 0 });
    silence.connect(this.voice).connect(this.all).connect(mixed);
    silence.start();
    [this.track] = mixed.stream.getAudioTracks();
    this.samples = new MediaStreamTrackProcessor<AudioData>({
      track: this.track,
      maxBufferSize: 100,
    }).readable;
  }

  setGates(isPaused: boolean, isMuted: boolean): void {
    this.all.gain.value = isPaused ? 0 : 1;
    this.voice.gain.value = isMuted ? 0 : 1;
  }

  add(part: "voice" | "all", stream: MediaStream | undefined): void {
    if (stream?.getAudioTracks().length) this.context.createMediaStreamSource(stream).connect(this[part]);
  }

  close(): void {
    this.track?.stop();
    void this.context.close();
  }
}
