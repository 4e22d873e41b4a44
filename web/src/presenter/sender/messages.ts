// The messages of src/transport/srt/page_messages.h.
import { type Refusal, refusals } from "../terms";

const headerBytes = 14;
const pieceBytes = 1180 - headerBytes;
export const maxPictureBytes = 4096 * pieceBytes;

export interface Receipt {
  encoder: number;
  /** The newest that it can decode, or 0. */
  picture: number;
}

export interface Answer {
  acked?: number;
  receipt?: Receipt;
  refusal?: Refusal;
}

export function cut(
  chunk: EncodedAudioChunk | EncodedVideoChunk,
  number: number,
  stampMs: number,
  isPaused = false,
): Uint8Array[] {
  const whole = new Uint8Array(chunk.byteLength);
  chunk.copyTo(whole);
  const count = Math.ceil(whole.length / pieceBytes);
  return Array.from({ length: count }, (_, index) => {
    const bytes = whole.subarray(index * pieceBytes, (index + 1) * pieceBytes);
    const message = new Uint8Array(headerBytes + bytes.length);
    const header = new DataView(message.buffer);
    header.setUint8(0, "P".charCodeAt(0));
    header.setUint8(
      1,
      (isPaused ? 4 : 0) | (chunk.type === "key" ? 2 : 0) | (chunk instanceof EncodedAudioChunk ? 1 : 0),
    );
    header.setUint32(2, number, true);
    header.setUint16(6, index, true);
    header.setUint16(8, count, true);
    header.setUint32(10, stampMs, true);
    message.set(bytes, headerBytes);
    return message;
  });
}

export function readAnswer(message: ArrayBuffer): Answer {
  const view = new DataView(message);
  switch (String.fromCharCode(view.getUint8(0))) {
    case "A":
      return { acked: view.getUint32(1, true) };
    case "E":
      return { receipt: { encoder: view.getUint32(1, true), picture: view.getUint32(5, true) } };
    case "R":
      return { refusal: refusals[view.getUint8(1)] };
    default:
      return {};
  }
}
