import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { describe, test } from "node:test";
import { withScope } from "./processes.js";

/** A test whose processes end with it. `note` reports a time without judging it. */
export function scopedTest(name, body) {
  test(name, (context) => withScope((scope) => body(scope, (text) => context.diagnostic(text))));
}

/** Gives a `scopedTest` that runs up to `most` cases at once, since they mostly wait. A small machine runs fewer. */
export function sideBySide(most) {
  const cases = [];
  const concurrency = Math.min(most, Math.ceil(availableParallelism() / 4));
  describe(`${concurrency} at a time`, { concurrency }, async () => {
    // By then the file has declared them all.
    await Promise.resolve();
    for (const each of cases) scopedTest(...each);
  });
  return (...each) => cases.push(each);
}

/** Every picture is a frame that the encoder made, by the encoder's own record, and none goes back in time. */
export async function assertFaithful(fleet, tab) {
  const pictures = await tab.pictures();
  const made = new Set(
    (await fleet.events("made")).map(
      ({ epoch, term, frame, checksum }) => `${epoch}/${term * 2 ** 32 + frame}/${checksum}`,
    ),
  );
  assert.ok(pictures.length > 0);
  pictures.forEach(({ epoch, id, checksum }, index) => {
    assert.ok(made.has(`${epoch}/${id}/${checksum}`), `the checksum of frame ${id}`);
    const before = pictures[index - 1];
    if (before?.epoch === epoch) assert.ok(id > before.id, `frame ${id} came after ${before.id}`);
  });
  assert.equal((await tab.status()).checksumFailures, 0);
  assert.deepEqual(await tab.seen("errors"), []);
}

export function longestGapMs(pictures, since = 0) {
  const gaps = pictures.slice(1).map(({ at }, index) => (at > since ? at - pictures[index].at : 0));
  return Math.max(...gaps);
}
