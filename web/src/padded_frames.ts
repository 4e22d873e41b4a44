// After each call, the code of WebKit's first compiler on x86-64 leaves the caller's frame below the stack
// pointer for one instruction. On Linux, WebKit sends its threads a signal whenever it has compiled a function,
// and one that comes just then overwrites the top of that frame. So there the top is filled with unused locals.
// See journal/bugs/webkit-decoder-trap.md.

const isAffected = (agent: string) => /Linux x86_64.*AppleWebKit\/6/.test(agent);

// Of 8 bytes each. The kernel saves up to 4 kB for a signal, and a second comes within the first.
const paddingLocals = 1280;
const i64 = 0x7e;
const section = { types: 1, functions: 3, code: 10 };

class Reader {
  at = 0;
  constructor(readonly bytes: Uint8Array) {}

  get isAtEnd(): boolean {
    return this.at >= this.bytes.length;
  }
  byte(): number {
    return this.bytes[this.at++] ?? 0;
  }
  number(): number {
    for (let value = 0, scale = 1; ; scale *= 128) {
      const byte = this.byte();
      value += (byte & 127) * scale;
      if (byte < 128) return value;
    }
  }
  list<Item>(item: () => Item): Item[] {
    return Array.from({ length: this.number() }, item);
  }
  sized(): Uint8Array {
    const size = this.number();
    return this.bytes.subarray(this.at, (this.at += size));
  }
  skip(numbers: number, bytes = 0): void {
    for (let done = 0; done < numbers; ++done) this.number();
    this.at += bytes;
  }
}

class Writer {
  readonly bytes: number[] = [];

  number(value: number): void {
    for (; value >= 128; value >>>= 7) this.bytes.push((value & 127) | 128);
    this.bytes.push(value);
  }
  copy(bytes: Iterable<number>): void {
    for (const byte of bytes) this.bytes.push(byte);
  }
  sized(bytes: Uint8Array | number[]): void {
    this.number(bytes.length);
    this.copy(bytes);
  }
}

function skipOperands(code: Reader, opcode: number): void {
  const within = (first: number, last: number) => opcode >= first && opcode <= last;
  if (opcode === 0xfd) {
    opcode = code.number();
    if (within(0, 11) || within(92, 93)) code.skip(2);
    else if (within(12, 13)) code.skip(0, 16);
    else if (within(21, 34)) code.skip(0, 1);
    else if (within(84, 91)) code.skip(2, 1);
  } else if (opcode === 0xfc) {
    opcode = code.number();
    if (opcode >= 8) code.skip(opcode <= 14 && opcode % 2 === 0 ? 2 : 1);
  } else if (opcode === 0x0e) code.skip(code.number() + 1);
  else if (opcode === 0x1c) code.sized();
  else if (opcode === 0x11 || within(0x28, 0x3e)) code.skip(2);
  else if (within(2, 4) || within(0x0c, 0x0d) || opcode === 0x10) code.skip(1);
  else if (within(0x23, 0x26) || within(0x3f, 0x42)) code.skip(1);
  else if (within(0x43, 0x44)) code.skip(0, opcode === 0x43 ? 4 : 8);
}

function padFunction(body: Uint8Array, parameters: number): Uint8Array | number[] {
  const [code, padded] = [new Reader(body), new Writer()];
  const groups = code.number();
  let copied = code.at;
  padded.number(groups + 1);
  padded.number(paddingLocals);
  padded.copy([i64]);
  code.skip(2 * groups);
  let calls = false;
  while (!code.isAtEnd) {
    const opcode = code.byte();
    calls ||= opcode === 0x10 || opcode === 0x11;
    const namesLocal = opcode >= 0x20 && opcode <= 0x22;
    if (!namesLocal) {
      skipOperands(code, opcode);
      continue;
    }
    padded.copy(body.subarray(copied, code.at));
    const local = code.number();
    padded.number(local < parameters ? local : local + paddingLocals);
    copied = code.at;
  }
  padded.copy(body.subarray(copied));
  return calls ? padded.bytes : body;
}

/** The same module, in which each function that calls another has unused locals before its own. */
export function padFrames(code: BufferSource): Uint8Array<ArrayBuffer> {
  const module = new Reader(
    "buffer" in code ? new Uint8Array(code.buffer, code.byteOffset, code.byteLength) : new Uint8Array(code),
  );
  const padded = new Writer();
  padded.copy(module.bytes.subarray(0, (module.at = 8)));
  let parametersByType: number[] = [];
  let parametersByFunction: number[] = [];
  while (!module.isAtEnd) {
    const id = module.byte();
    const content = new Reader(module.sized());
    const bodies = new Writer();
    if (id === section.types) {
      parametersByType = content.list(() => {
        content.byte();
        const [parameters] = [content.sized(), content.sized()];
        return parameters.length;
      });
    } else if (id === section.functions) {
      parametersByFunction = content.list(() => parametersByType[content.number()] ?? 0);
    } else if (id === section.code) {
      bodies.number(content.number());
      for (const parameters of parametersByFunction) bodies.sized(padFunction(content.sized(), parameters));
    }
    padded.number(id);
    padded.sized(id === section.code ? bodies.bytes : content.bytes);
  }
  return Uint8Array.from(padded.bytes);
}

/** Every module passes through this before it is compiled. */
export function safeHere(code: BufferSource): BufferSource {
  return typeof navigator !== "undefined" && isAffected(navigator.userAgent) ? padFrames(code) : code;
}
