// Starts a C library that was built for WebAssembly and uses no files.
import { safeHere } from "./padded_frames";

export interface Library {
  memory: WebAssembly.Memory;
  _initialize(): void;
}

export async function startLibrary<Exports extends Library>(code: BufferSource): Promise<Exports> {
  const notSupported = () => 58;
  const files = { fd_close: notSupported, fd_seek: notSupported, fd_write: notSupported };
  const { instance } = await WebAssembly.instantiate(safeHere(code), { wasi_snapshot_preview1: files });
  const module = instance.exports as unknown as Exports;
  module._initialize();
  return module;
}
