// What the page and its Worker say to each other. The lists follow the core's enumerations, by position.
// Times are by performance.now(): the Worker's until they reach the page, and the page's from then on.
import type { ForumNews, Post } from "./forum_terms";

export const viewerStates = [
  "joining",
  "notStarted",
  "live",
  "reconnecting",
  "sourceDisconnected",
  "refused",
  "tooSlow",
  "ended",
  "outdated",
  "stranded",
] as const;
export const refusalReasons = [
  "version",
  "unknownStream",
  "seats",
  "egress",
  "cpu",
  "unavailable",
  "noKey",
] as const;
export const frameKinds = ["inner", "spine", "anchor", "sharedKey", "joinKey"] as const;
export const carriers = ["WebTransport", "WebSocket"] as const;
export const codecs = ["synthetic", "AV1"] as const;

export type ViewerState = (typeof viewerStates)[number];
export type RefusalReason = (typeof refusalReasons)[number];
export type FrameKind = (typeof frameKinds)[number];
export type Carrier = (typeof carriers)[number];
export type DecoderName = "WebCodecs" | "WebAssembly";
export type Codec = (typeof codecs)[number];

export function isKey(kind: FrameKind): boolean {
  return kind === "sharedKey" || kind === "joinKey";
}

export interface ViewerStatus {
  state: ViewerState;
  refusal: RefusalReason;
  retryInMs: number;
  seated: boolean;
  member: boolean;
  /** A second relay is ready to send it frames. */
  hasSpare: boolean;
  /** Its relay says that nothing reaches it from the encoder. */
  starved: boolean;
  /** Its relay says that the presenter has paused the lecture. */
  paused: boolean;
  /** Only a campus's relay says. */
  isRecorded?: boolean;
  relay: number;
  carrier: Carrier;
  roundTripMs: number;
  delayMs: number;
  /** By which it plays late, on a link that cannot be live. It is part of the delay. */
  shiftMs: number;
  loss: number;
  framesVerified: number;
  framesDisplayed: number;
  checksumFailures: number;
  receivedBytes: number;
  keys: number;
  freezes: number;
  longestGapMs: number;
  supportCode: string;
  seat: Seat;
}

/** What a page needs to get its seat back after a reload. */
export interface Seat {
  holder: string;
  proof: string;
  contact: string;
}

/** A verified frame that the core had decoded. */
export interface FrameNote {
  codec: Codec;
  epoch: string;
  /** The frame's whole id is `term * 2 ** 32 + capture`, which soon passes what a number can hold. */
  term: number;
  capture: number;
  /** The low 53 bits of that id, and of its reference's. */
  id: number;
  reference: number;
  kind: FrameKind;
  checksum: string;
  bytes: number;
  display: boolean;
  delayMs: number;
  orderedAt: number;
  /** When its picture belongs on the screen. */
  showAt: number;
}

export function frameNumbers(
  id: bigint,
  reference: bigint,
): Pick<FrameNote, "term" | "capture" | "id" | "reference"> {
  return {
    term: Number(BigInt.asUintN(32, id >> 32n)),
    capture: Number(BigInt.asUintN(32, id)),
    id: Number(BigInt.asUintN(53, id)),
    reference: Number(BigInt.asUintN(53, reference)),
  };
}

/** A picture in I420, from a browser that has no VideoFrame. */
export interface Planes {
  displayWidth: number;
  displayHeight: number;
  bytes: Uint8Array<ArrayBuffer>;
}

/** Where Y, U and V lie in the bytes of Planes. */
export function planeLayout(fullWidth: number, fullHeight: number) {
  let bytes = 0;
  const planes = [1, 2, 2].map((shrink) => {
    const plane = {
      offset: bytes,
      width: Math.ceil(fullWidth / shrink),
      height: Math.ceil(fullHeight / shrink),
    };
    bytes += plane.width * plane.height;
    return plane;
  });
  return { planes, bytes };
}

export type Image = VideoFrame | Planes;

export function release(image: Image | undefined): void {
  if (image && "close" in image) image.close();
}

export function transferable(image: Image | undefined): Transferable[] {
  if (!image) return [];
  return ["bytes" in image ? image.bytes.buffer : image];
}

export interface Picture {
  frame: FrameNote;
  /** The frames decoded since the last picture, this one included. */
  decoded: FrameNote[];
  /** The synthetic codec has none. */
  image?: Image;
  /** When the decoder finished it. */
  readyAt: number;
}

export interface Sound {
  channels: Float32Array<ArrayBuffer>[];
  sampleRate: number;
  playAt: number;
  /** The decoder made it up, in place of a packet that was lost. */
  concealed: boolean;
}

export interface Caption {
  id: string;
  text: string;
  /** When the sound plays that was captured as it was posted. */
  showAt: number;
  ageMs: number;
}

/** A line of the transcript. */
export interface Said {
  id: string;
  /** The id of the line that it follows. */
  after: string;
  text: string;
  ageMs: number;
}

/** The answer of the join endpoint. */
export interface Invitation {
  stream: string;
  /** The lecture's, if it has one. */
  title?: string;
  lecture?: string;
  tab?: string;
  contacts: string[];
  /** To show at each connection. An open fleet needs none. */
  ticket: string | null;
  /** Handshakes wait at that relay. */
  isBusy?: boolean;
}

/** Requests carry the ticket, so only a plain page may do without TLS, and only on loopback. */
export function needsTls(contact: string): boolean {
  // The origin holds also in a Worker that runs from a blob, whose own protocol is "blob:".
  const isPagePlain = location.origin.startsWith("http:");
  return !isPagePlain || !/^(localhost|127(\.\d+){3}|\[::1\])(:\d+)?(#|$)/.test(contact);
}

/** Leaves out what is not set. */
export function queryOf(values: Record<string, string | null | undefined>): string {
  const pairs = Object.entries(values).flatMap(([name, value]) =>
    typeof value === "string" ? [`${name}=${encodeURIComponent(value)}`] : [],
  );
  return pairs.length === 0 ? "" : `?${pairs.join("&")}`;
}

/** Where a relay serves `path`, which has no leading slash. */
export function urlAt(contact: string, path: string): string {
  return `${needsTls(contact) ? "https" : "http"}://${contact.replace(/#.*/, "")}/${path}`;
}

export type ToWorker =
  | { type: "start"; invitation: Invitation; visible: boolean; formerSeat: Seat | undefined }
  | { type: "renew"; invitation: Invitation }
  | { type: "visible"; visible: boolean }
  | { type: "soundOnly"; soundOnly: boolean }
  | { type: "wantTranscript"; isWanted: boolean }
  | { type: "post"; post: Post }
  | { type: "taken"; what: "picture" | "sound" | "status" }
  | { type: "leave" };

export type FromWorker =
  | { type: "picture"; picture: Picture }
  | { type: "sound"; sound: Sound }
  | { type: "captions"; captions: Caption[] }
  | { type: "transcript"; lines: Said[] }
  | ForumNews
  | { type: "status"; status: ViewerStatus; decoder: DecoderName }
  | { type: "unsupported"; what: "video" | "sound" };

export type Stamped = FromWorker & { sentAt: number };
