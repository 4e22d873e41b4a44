// Frame ids of a fleet that has run for so long that they pass what a number can hold.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runInNewContext } from "node:vm";

const script = execFileSync("esbuild", ["--bundle", "--global-name=exported", "--log-level=error"], {
  cwd: fileURLToPath(new URL("../src", import.meta.url)),
  input: 'export { frameNumbers } from "./terms"; export { TestCard } from "./page/test_card";',
});
const termAfter60Days = 60n * 24n * 3600n * 20n;
const firstId = (termAfter60Days << 32n) + 1000n;

test("each frame of an old fleet has its own id, and its exact term and capture", () => {
  const { frameNumbers } = runInNewContext(`${script}; exported`);
  const frames = Array.from({ length: 100 }, (_, at) => frameNumbers(firstId + BigInt(at), firstId));
  assert.equal(new Set(frames.map(({ id }) => id)).size, 100);
  assert.equal((BigInt(frames[7].term) << 32n) | BigInt(frames[7].capture), firstId + 7n);
  assert.equal(frames[7].id - frames[7].reference, 7);
});

test("the test picture of an old fleet is drawn", () => {
  const written = [];
  const canvas = new Proxy(
    { fillText: (text) => written.push(text) },
    { get: (own, name) => own[name] ?? Array },
  );
  const draw = `${script};
    const frame = { ...exported.frameNumbers(firstId, firstId - 12n), kind: "spine", delayMs: 1, bytes: 1 };
    new exported.TestCard().draw(canvas, { frame, decoded: [frame] });`;
  runInNewContext(draw, { canvas, firstId }, { timeout: 10_000 });
  assert.ok(written.includes("Frame 1000"));
});
