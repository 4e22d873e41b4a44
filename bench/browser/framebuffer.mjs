// What an X display shows, read from outside its programs.
import { openSync, readFileSync, readSync } from "node:fs";

/** @typedef {{name: string, framebuffer: string, width: number, height: number}} Display */

/**
 * Gives a function that reads the 32 squares at the display's top left as a number. Xvfb keeps an XWD file.
 * @param {Display} display
 * @returns {() => number}
 */
export function clockReader(display) {
  const file = openSync(display.framebuffer, "r");
  const bytes = Buffer.alloc(32 * 16 * 4);
  readSync(file, bytes, 0, 100, 0);
  const middleRow = bytes.readUInt32BE(0) + 12 * bytes.readUInt32BE(76) + 8 * bytes.readUInt32BE(48);
  return () => {
    readSync(file, bytes, 0, bytes.length, middleRow);
    let clock = 0;
    for (let bit = 0; bit < 32; bit++) clock += bytes[(16 * bit + 8) * 4 + 1] > 128 ? 2 ** bit : 0;
    return clock;
  };
}

/**
 * The PSNR of the brightness of two displays' top left quarters, below the clock.
 * @param {[Display, Display]} displays
 * @returns {number}
 */
export function likenessDb(displays) {
  const [one, other] = displays.map(({ framebuffer }) => {
    const file = readFileSync(framebuffer);
    return file.subarray(file.readUInt32BE(0) + 12 * file.readUInt32BE(76));
  });
  const [{ width, height }] = displays;
  let [squares, count] = [0, 0];
  for (let y = 100; y < height / 2 - 100; y++) {
    for (let at = 4 * y * width, x = 0; x < width / 2; x++, at += 4, count++) {
      const [blue, green, red] = [
        one[at] - other[at],
        one[at + 1] - other[at + 1],
        one[at + 2] - other[at + 2],
      ];
      squares += (0.0722 * blue + 0.7152 * green + 0.2126 * red) ** 2;
    }
  }
  return 10 * Math.log10((255 ** 2 * count) / squares);
}
