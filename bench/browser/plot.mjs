// Draws frozen time against delay, one mark a sample, from lines like those of freezes.mjs.
//   node bench/browser/plot.mjs < bench/browser/webrtc.jsonl > journal/webrtc.svg
import { readFileSync } from "node:fs";

/** @typedef {{system: string, case: string, frozen_ms: number, delay_p50_ms: number}} Sample */

const colours = { Holdfast: "#0b8575", Janus: "#c2570c" };
const plot = { left: 70, right: 700, top: 60, bottom: 350, maxDelayMs: 650, maxFrozenS: 36 };

/**
 * @param {number} delayMs
 * @returns {number}
 */
function xOf(delayMs) {
  return Math.round(plot.left + ((plot.right - plot.left) * delayMs) / plot.maxDelayMs);
}

/**
 * A square-root scale, so that one short freeze shows beside half a minute of them.
 * @param {number} frozenS
 * @returns {number}
 */
function yOf(frozenS) {
  return Math.round(plot.bottom - (plot.bottom - plot.top) * Math.sqrt(frozenS / plot.maxFrozenS));
}

/**
 * @param {number} x
 * @param {number} y
 * @param {string} colour
 * @param {boolean} filled
 * @returns {string}
 */
function mark(x, y, colour, filled) {
  const fill = filled ? colour : "none";
  return `<circle cx="${x}" cy="${y}" r="6" fill="${fill}" fill-opacity="0.6" stroke="${colour}" stroke-width="2"/>`;
}

/**
 * @param {number} x
 * @param {number} y
 * @param {string | number} words
 * @param {string} anchor
 * @returns {string}
 */
function label(x, y, words, anchor = "start") {
  return `<text x="${x}" y="${y}" text-anchor="${anchor}">${words}</text>`;
}

/** @type {Sample[]} */
const samples = readFileSync(0, "utf8")
  .trim()
  .split("\n")
  .map((line) => JSON.parse(line));
const legend = [
  ...Object.entries(colours).map(([name, colour]) => [name, colour, true]),
  ["20 ms round trip", "#555", false],
  ["100 ms round trip", "#555", true],
];
const parts = [
  `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 730 410" font-family="sans-serif" font-size="14" fill="#222">`,
  `<rect width="730" height="410" fill="#fff"/>`,
  label(plot.left - 40, 32, "Seconds frozen in a minute, at 8% loss each way (square-root scale)"),
  ...[0, 1, 4, 9, 16, 25, 36].flatMap((seconds) => [
    `<path d="M${plot.left} ${yOf(seconds)}H${plot.right}" stroke="#ddd"/>`,
    label(plot.left - 14, yOf(seconds) + 5, seconds, "end"),
  ]),
  ...[0, 100, 200, 300, 400, 500, 600].map((ms) => label(xOf(ms), plot.bottom + 26, ms, "middle")),
  label(xOf(plot.maxDelayMs / 2), plot.bottom + 48, "Median delay to the screen, ms", "middle"),
  `<rect x="495" y="66" width="200" height="102" fill="#fff" stroke="#ddd"/>`,
  ...legend.flatMap(([name, colour, filled], row) => [
    mark(513, 83 + 22 * row, colour, filled),
    label(528, 88 + 22 * row, name),
  ]),
  ...samples
    .filter((sample) => /^\d+:8$/.test(sample.case))
    .map((sample) =>
      mark(
        xOf(sample.delay_p50_ms),
        yOf(sample.frozen_ms / 1000),
        colours[sample.system.split(",")[0]],
        sample.case === "100:8",
      ),
    ),
  "</svg>",
];
console.log(parts.join("\n"));
