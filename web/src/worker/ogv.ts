// Runs a decoder of the package ogv without that package's script, which copies each picture twice.
// The one-letter names are those of the build that cmake/decoders.cmake pins.
import { download, NotFound } from "./download";

/** The relay was built without this decoder. */
export { NotFound as AbsentDecoder };

export interface Layout {
  /** The names of the C library's imports. */
  imports: Record<"copy" | "grow" | "abort" | "write" | "seek" | "close", string>;
  exports: Record<"memory" | "construct" | "init" | "header" | "decode" | "malloc" | "free", string>;
}

type Call = (...args: number[]) => number;

const pageBytes = 65536;

export class OgvDecoder {
  private memory!: WebAssembly.Memory;
  private call!: (name: keyof Layout["exports"], ...args: number[]) => number;

  /** `callbacks` are the imports through which it hands over what it has decoded. */
  static async load(url: string, layout: Layout, callbacks: WebAssembly.ModuleImports): Promise<OgvDecoder> {
    return OgvDecoder.start(await download(url), layout, callbacks);
  }

  static async start(
    code: ArrayBuffer,
    layout: Layout,
    callbacks: WebAssembly.ModuleImports,
  ): Promise<OgvDecoder> {
    const decoder = new OgvDecoder();
    const imports = { a: { ...decoder.libc(layout.imports), ...callbacks } };
    const { exports } = (await WebAssembly.instantiate(code, imports)).instance;
    decoder.memory = exports[layout.exports.memory] as WebAssembly.Memory;
    decoder.call = (name, ...args) => (exports[layout.exports[name]] as Call)(...args);
    decoder.call("construct");
    decoder.call("init");
    return decoder;
  }

  /** A view of it is valid until the decoder is next called. */
  get heap(): ArrayBuffer {
    return this.memory.buffer;
  }

  give(what: "header" | "decode", bytes: Uint8Array): void {
    const address = this.call("malloc", bytes.length);
    if (address === 0) throw new RangeError("the decoder is out of memory");
    new Uint8Array(this.heap).set(bytes, address);
    this.call(what, address, bytes.length);
    this.call("free", address);
  }

  private libc(names: Layout["imports"]): WebAssembly.ModuleImports {
    const notSupported = () => 58;
    return {
      [names.copy]: (to: number, from: number, size: number) => {
        new Uint8Array(this.heap).copyWithin(to, from, from + size);
      },
      [names.grow]: (size: number) => {
        this.memory.grow(Math.ceil((size - this.heap.byteLength) / pageBytes));
        return 1;
      },
      [names.abort]: () => {
        throw new Error("the decoder gave up");
      },
      [names.write]: notSupported,
      [names.seek]: notSupported,
      [names.close]: notSupported,
    };
  }
}
