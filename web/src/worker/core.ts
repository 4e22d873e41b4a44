// The C++ viewer core, as src/apps/wasm/bindings.cpp exposes it.
import { postOutcomes } from "../forum_terms";
import type { ForumNews, Post, Sheet } from "../forum_terms";
import { safeHere } from "../padded_frames";
import { carriers, codecs, frameKinds, frameNumbers, refusalReasons, viewerStates } from "../terms";
import type { Caption, Carrier, FrameNote, Invitation, Said, Seat, ViewerStatus } from "../terms";
import { download } from "./download";

/** ViewerHost in C++. No method may call the core, and bytes are valid only during the call. */
export interface Host {
  connect(connection: number, contact: string, carrier: Carrier): void;
  send(connection: number, message: Uint8Array): void;
  close(connection: number): void;
  decoderReady(): boolean;
  decode(frame: FrameNote, payload: Uint8Array): void;
  /** `playAt` is by performance.now(). */
  play(opus: Uint8Array, playAt: number): void;
  /** The lines that one message has brought, in order. */
  caption(captions: Caption[]): void;
  /** The lines that the transcript has gained, if any. */
  transcribe(lines: Said[]): void;
  forum(news: ForumNews): void;
}

interface Exports {
  memory: WebAssembly.Memory;
  _initialize(): void;
  mailbox(): number;
  mailboxSize(): number;
  setStream(size: number): void;
  gatherContact(size: number): void;
  start(
    now: number,
    id: bigint,
    holder: bigint,
    proof: bigint,
    seed: bigint,
    hasWebTransport: boolean,
    hasWebSocket: boolean,
    takesLongBatches: boolean,
    isHomeBusy: boolean,
  ): void;
  addContacts(): void;
  supportCode(): number;
  contact(now: number): number;
  passHolder(): bigint;
  passProof(): bigint;
  onOpened(now: number, connection: number): void;
  onMessage(now: number, connection: number, size: number): void;
  onClosed(now: number, connection: number): void;
  onDecoderLost(now: number): void;
  poll(now: number): number;
  setVisible(visible: boolean): void;
  setSoundOnly(soundOnly: boolean): void;
  wantTranscript(isWanted: boolean): void;
  post(now: number, browser: bigint, topic: bigint, choice: number, ageMs: number, size: number): void;
  leave(now: number): void;
  tellStatus(now: number): void;
}

type Decode = [number, bigint, bigint, bigint, number, bigint, number, number, number, number, number];

// Firefox queues only 10 datagrams. Chromium is the one browser that is known to queue as many as it is asked to.
const takesLongBatches = navigator.userAgent.includes("Chrome/");

const utf8 = { decoder: new TextDecoder(), encoder: new TextEncoder() };

function nameOf<Name>(names: readonly Name[], position: number): Name {
  const name = names[position];
  if (name === undefined) throw new RangeError(`${position} is not one of ${names.join()}`);
  return name;
}

function hex(value: bigint): string {
  return BigInt.asUintN(64, value).toString(16).padStart(16, "0");
}

export class Core {
  private wasm!: Exports;
  private readonly statusFields = new Map<string, number>();
  private readonly captions: Caption[] = [];
  private readonly said: Said[] = [];
  private sheet: Sheet = { questions: [] };

  private constructor(private readonly host: Host) {}

  static async load(host: Host): Promise<Core> {
    const core = new Core(host);
    const { instance } = await WebAssembly.instantiate(safeHere(await download("viewer.wasm")), {
      host: { ...core.hostImports(host), ...core.forumImports(host) },
      wasi_snapshot_preview1: core.libcImports(),
    });
    core.wasm = instance.exports as unknown as Exports;
    core.wasm._initialize();
    return core;
  }

  start(invitation: Invitation, former: Seat | undefined): void {
    const [id = 0n, seed = 0n] = crypto.getRandomValues(new BigUint64Array(2));
    const holder = BigInt(`0x${former?.holder ?? "0"}`);
    const proof = BigInt(`0x${former?.proof ?? "0"}`);
    const stream = utf8.encoder.encode(invitation.stream);
    if (this.mail(stream)) this.wasm.setStream(stream.length);
    if (former) this.gather([former.contact]);
    this.gather(invitation.contacts);
    const abilities = ["WebTransport" in self, "WebSocket" in self, takesLongBatches] as const;
    this.wasm.start(performance.now(), id, holder, proof, seed, ...abilities, invitation.isBusy === true);
  }

  addContacts(contacts: string[]): void {
    this.gather(contacts);
    this.wasm.addContacts();
  }

  onOpened(connection: number): void {
    this.wasm.onOpened(performance.now(), connection);
  }

  onMessage(connection: number, message: Uint8Array): void {
    if (this.mail(message)) this.wasm.onMessage(performance.now(), connection, message.length);
    if (this.captions.length > 0) this.host.caption(this.captions.splice(0));
  }

  onClosed(connection: number): void {
    this.wasm.onClosed(performance.now(), connection);
  }

  onDecoderLost(): void {
    this.wasm.onDecoderLost(performance.now());
  }

  /** Returns when to call it again, by performance.now(). */
  poll(): number {
    return this.wasm.poll(performance.now());
  }

  setVisible(visible: boolean): void {
    this.wasm.setVisible(visible);
  }

  setSoundOnly(soundOnly: boolean): void {
    this.wasm.setSoundOnly(soundOnly);
  }

  wantTranscript(isWanted: boolean): void {
    this.wasm.wantTranscript(isWanted);
  }

  post({ browser, topic, choice, text, ageMs }: Post): void {
    const bytes = utf8.encoder.encode(text);
    if (!this.mail(bytes)) return;
    this.wasm.post(
      performance.now(),
      BigInt(`0x${browser}`),
      BigInt(`0x${topic}`),
      choice,
      ageMs,
      bytes.length,
    );
  }

  leave(): void {
    this.wasm.leave(performance.now());
  }

  status(): ViewerStatus {
    this.wasm.tellStatus(performance.now());
    const fields = Object.fromEntries(this.statusFields) as Record<keyof ViewerStatus, number>;
    return {
      ...fields,
      state: nameOf(viewerStates, fields.state),
      refusal: nameOf(refusalReasons, fields.refusal),
      carrier: nameOf(carriers, fields.carrier),
      seated: fields.seated !== 0,
      member: fields.member !== 0,
      hasSpare: fields.hasSpare !== 0,
      starved: fields.starved !== 0,
      paused: fields.paused !== 0,
      isRecorded: fields.isRecorded < 0 ? undefined : fields.isRecorded !== 0,
      supportCode: this.text(this.wasm.mailbox(), this.wasm.supportCode()),
      seat: {
        holder: hex(this.wasm.passHolder()),
        proof: hex(this.wasm.passProof()),
        contact: this.text(this.wasm.mailbox(), this.wasm.contact(performance.now())),
      },
    };
  }

  private gather(contacts: string[]): void {
    for (const contact of contacts) {
      const bytes = utf8.encoder.encode(contact);
      if (this.mail(bytes)) this.wasm.gatherContact(bytes.length);
    }
  }

  /** False if the bytes are more than any valid message or text. */
  private mail(bytes: Uint8Array): boolean {
    if (bytes.length > this.wasm.mailboxSize()) return false;
    this.bytes(this.wasm.mailbox(), bytes.length).set(bytes);
    return true;
  }

  private bytes(address: number, size: number): Uint8Array {
    return new Uint8Array(this.wasm.memory.buffer, address, size);
  }

  private text(address: number, size: number): string {
    return utf8.decoder.decode(this.bytes(address, size));
  }

  private hostImports(host: Host): WebAssembly.ModuleImports {
    return {
      connect: (connection: number, address: number, size: number, carrier: number) => {
        host.connect(connection, this.text(address, size), nameOf(carriers, carrier));
      },
      send: (connection: number, address: number, size: number) => {
        host.send(connection, this.bytes(address, size));
      },
      close: (connection: number) => {
        host.close(connection);
      },
      decoderReady: () => host.decoderReady(),
      decode: (
        ...[codec, epoch, id, reference, kind, checksum, address, bytes, display, showAt, delayMs]: Decode
      ) => {
        const frame: FrameNote = {
          codec: nameOf(codecs, codec),
          epoch: hex(epoch),
          ...frameNumbers(id, reference),
          kind: nameOf(frameKinds, kind),
          checksum: hex(checksum),
          bytes,
          display: display !== 0,
          delayMs,
          orderedAt: performance.now(),
          showAt,
        };
        host.decode(frame, this.bytes(address, bytes));
      },
      play: (address: number, size: number, playAt: number) => {
        host.play(this.bytes(address, size), playAt);
      },
      caption: (id: bigint, address: number, size: number, showAt: number, ageMs: number) => {
        this.captions.push({ id: hex(id), text: this.text(address, size), showAt, ageMs });
      },
      said: (id: bigint, after: bigint, address: number, size: number, ageMs: number) => {
        this.said.push({ id: hex(id), after: hex(after), text: this.text(address, size), ageMs });
      },
      hasTranscript: () => {
        host.transcribe(this.said.splice(0));
      },
      statusField: (address: number, size: number, value: number) => {
        this.statusFields.set(this.text(address, size), value);
      },
    };
  }

  private forumImports(host: Host): WebAssembly.ModuleImports {
    return {
      receipt: (topic: bigint, isQuestion: number, position: number, choice: number) => {
        const outcome = nameOf(postOutcomes, position);
        host.forum({
          type: "receipt",
          receipt: { topic: hex(topic), isQuestion: isQuestion !== 0, outcome, choice },
        });
      },
      shownPoll: (topic: bigint, address: number, size: number, isOpen: number) => {
        this.sheet.poll = {
          id: hex(topic),
          text: this.text(address, size),
          choices: [],
          isOpen: isOpen !== 0,
        };
      },
      shownChoice: (address: number, size: number, count: number) => {
        const { poll } = this.sheet;
        poll?.choices.push(this.text(address, size));
        if (poll && count >= 0) (poll.counts ??= []).push(count);
      },
      shownQuestion: (topic: bigint, address: number, size: number, votes: number) => {
        this.sheet.questions.push({ id: hex(topic), text: this.text(address, size), votes });
      },
      hasSheet: () => {
        host.forum({ type: "sheet", sheet: this.sheet });
        this.sheet = { questions: [] };
      },
    };
  }

  /** The core's one use of the C library's I/O is to name a broken invariant before it traps. */
  private libcImports(): WebAssembly.ModuleImports {
    const notSupported = () => 58;
    return {
      fd_close: notSupported,
      fd_seek: notSupported,
      fd_write: (_file: number, vectors: number, count: number, writtenAt: number) => {
        const memory = new DataView(this.wasm.memory.buffer);
        let written = 0;
        for (let at = vectors; at < vectors + 8 * count; at += 8) {
          const size = memory.getUint32(at + 4, true);
          if (size > 0) console.error(this.text(memory.getUint32(at, true), size));
          written += size;
        }
        memory.setUint32(writtenAt, written, true);
        return 0;
      },
    };
  }
}
