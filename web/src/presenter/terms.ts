// What the presenter's page and its Worker tell each other.

export type Source = "screen" | "camera";
/** Where the camera is. */
export type View = "off" | "right" | "left" | "alone";

export type Order =
  | { kind: "hosts"; urls: string[] }
  | { kind: Source; frames?: ReadableStream<VideoFrame> }
  | { kind: "view"; view: View }
  | { kind: "sound"; samples: ReadableStream<AudioData> }
  | { kind: "pause"; isPaused: boolean };

/** In the order of the ingest host's numbers. */
export const refusals = ["ended", "own-input", "busy", "taken"] as const;
export type Refusal = (typeof refusals)[number];

export interface Report {
  /** Those that take its pieces now. */
  hosts: string[];
  /** An encoder has the picture. */
  isLive: boolean;
  isSlow: boolean;
  /** The mixer gives no samples, not even silent ones. */
  isSoundStalled: boolean;
  /** The loudest sample since the last report, from 0 to 1. */
  peak: number;
  refusal?: Refusal;
  fault?: string;
  /** The computer has been asleep, and nothing has been sent since. */
  hasSlept?: boolean;
}

export const largest = { width: 2560, height: 1440 };
export const framesPerSecond = 30;
export const sampleRate = 48_000;

export const soundConfig: AudioEncoderConfig = {
  codec: "opus",
  sampleRate,
  numberOfChannels: 1,
  bitrate: 64_000,
};

export function pictureConfig(width: number, height: number): VideoEncoderConfig {
  return {
    codec: "av01.0.12M.08",
    width,
    height,
    framerate: framesPerSecond,
    latencyMode: "realtime",
    contentHint: "text",
    bitrateMode: "quantizer",
    // Graphics cards lack AV1's tools for text.
    hardwareAcceleration: "prefer-software",
  };
}
