// The build makes this file from src/apps/colour_wasm.
declare module "colour.wasm" {
  const code: Uint8Array<ArrayBuffer>;
  export default code;
}
