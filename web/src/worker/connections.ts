// The core's connections, over WebTransport datagrams or WebSocket messages.
import { needsTls, queryOf } from "../terms";
import type { Carrier, Invitation } from "../terms";

/** Never called from inside a method of Connections. */
export interface ConnectionListener {
  opened(connection: number): void;
  message(connection: number, message: Uint8Array): void;
  closed(connection: number): void;
}

interface Wire {
  send(message: Uint8Array<ArrayBuffer>): void;
  close(): void;
}

interface WireEvents {
  opened: () => void;
  message: (message: Uint8Array) => void;
  closed: () => void;
}

/** Names from several drafts of the standard, which browsers follow in different mixes. */
interface Datagrams {
  readable: ReadableStream<Uint8Array>;
  writable: WritableStream<Uint8Array>;
  createWritable?: () => WritableStream<Uint8Array>;
  incomingHighWaterMark: number;
  incomingMaxBufferedDatagrams: number;
}

// Chromium drops what arrives beyond this while no read is pending, and its default is 1.
const maxUnreadDatagrams = 1024;
const maxUnsentDatagrams = 64;
const maxUnsentSocketBytes = 16 * 1024;
// Closing a session discards its unsent datagrams, and the last one is the goodbye.
const lingerMs = 100;

function ignore(): void {
  // A failure also closes the connection, which is where it is handled.
}

function fromBase64Url(text: string): Uint8Array<ArrayBuffer> {
  return Uint8Array.from(atob(text.replace(/-/g, "+").replace(/_/g, "/")), (byte) => byte.charCodeAt(0));
}

function openWebTransport(url: string, pins: string[], events: WireEvents): Wire {
  const serverCertificateHashes = pins.map((pin) => ({ algorithm: "sha-256", value: fromBase64Url(pin) }));
  const session = new WebTransport(url, pins.length > 0 ? { serverCertificateHashes } : {});
  let writer: WritableStreamDefaultWriter<Uint8Array> | undefined;
  let unsent = 0;

  async function receive(): Promise<void> {
    await session.ready;
    const datagrams = session.datagrams as unknown as Datagrams;
    datagrams.incomingHighWaterMark = datagrams.incomingMaxBufferedDatagrams = maxUnreadDatagrams;
    writer = (datagrams.createWritable?.() ?? datagrams.writable).getWriter();
    const reader = datagrams.readable.getReader();
    events.opened();
    for (let read = await reader.read(); !read.done; read = await reader.read()) events.message(read.value);
  }
  Promise.race([receive(), session.closed]).then(events.closed, events.closed);

  return {
    send(message) {
      if (!writer || unsent >= maxUnsentDatagrams) return;
      unsent += 1;
      writer.write(message).then(() => (unsent -= 1), ignore);
    },
    close() {
      setTimeout(session.close.bind(session), writer ? lingerMs : 0);
    },
  };
}

function openWebSocket(url: string, events: WireEvents): Wire {
  const socket = new WebSocket(url);
  socket.binaryType = "arraybuffer";
  socket.onopen = events.opened;
  socket.onclose = events.closed;
  socket.onmessage = ({ data }) => {
    if (data instanceof ArrayBuffer) events.message(new Uint8Array(data));
  };
  return {
    send(message) {
      if (socket.readyState === WebSocket.OPEN && socket.bufferedAmount < maxUnsentSocketBytes) {
        socket.send(message);
      }
    },
    close() {
      socket.close();
    },
  };
}

export class Connections {
  private readonly wires = new Map<number, Wire>();
  private path = "/watch";

  constructor(private readonly listener: ConnectionListener) {}

  useInvitation({ ticket, lecture, tab }: Invitation): void {
    this.path = `/watch${queryOf({ ticket, lecture, tab })}`;
  }

  connect(connection: number, contact: string, carrier: Carrier): void {
    const events = this.eventsOf(connection);
    const [address = "", pins] = contact.split("#");
    try {
      const socketScheme = needsTls(contact) ? "wss" : "ws";
      this.wires.set(
        connection,
        carrier === "WebTransport"
          ? openWebTransport(`https://${address}${this.path}`, pins ? pins.split(",") : [], events)
          : openWebSocket(`${socketScheme}://${address}${this.path}`, events),
      );
    } catch (error) {
      console.warn(`${carrier} to ${address} could not start`, error);
      this.wires.set(connection, { send: ignore, close: ignore });
      setTimeout(events.closed);
    }
  }

  send(connection: number, message: Uint8Array): void {
    this.wires.get(connection)?.send(message.slice());
  }

  close(connection: number): void {
    this.wires.get(connection)?.close();
    this.wires.delete(connection);
  }

  /** The core hears nothing more of a connection once either side has closed it. */
  private eventsOf(connection: number): WireEvents {
    return {
      opened: () => {
        if (this.wires.has(connection)) this.listener.opened(connection);
      },
      message: (message) => {
        if (this.wires.has(connection)) this.listener.message(connection, message);
      },
      closed: () => {
        if (!this.wires.has(connection)) return;
        this.close(connection);
        this.listener.closed(connection);
      },
    };
  }
}
