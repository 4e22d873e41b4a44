// The build makes this file with src/media/decoder_trial.
declare module "decoder-trial.json" {
  /** `luma` is the hash of the right picture's luma. */
  const frames: { isKey: boolean; bytes: number[]; luma: number }[];
  export default frames;
}
