// The page's choice of a refresh for each picture, on a display and a decoder that are played in made-up time.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runInNewContext } from "node:vm";

const source = fileURLToPath(new URL("../src/page/picture_queue.ts", import.meta.url));
const script = execFileSync("esbuild", [source, "--bundle", "--global-name=exported", "--log-level=error"]);
const frameMs = 1000 / 30;
const aheadMs = 60;

/** Plays 300 pictures. Gives those shown, each with its time, and checks that every image was closed. */
function play({ hertz = 60, phaseMs = 3, decodeMs = () => 5, jitterMs = () => 0, extraMs = 0 }) {
  let [now, onRefresh, open] = [0, undefined, 0];
  const { PictureQueue } = runInNewContext(`${script}; exported`, {
    performance: { now: () => now },
    requestAnimationFrame: (call) => (onRefresh = call) && 1,
    cancelAnimationFrame: () => (onRefresh = undefined),
  });
  const shown = [];
  const queue = new PictureQueue(({ frame, decoded }) => shown.push({ ...frame, decoded, at: now }));
  const events = [];
  for (let id = 0, readyAt = 0; id < 300; id++) {
    const frame = { id, showAt: 100 + id * frameMs + jitterMs(id) };
    readyAt = Math.max(readyAt, frame.showAt - aheadMs) + decodeMs(id);
    const add = () => queue.add({ frame, decoded: [id], image: { close: () => open-- } }, extraMs);
    events.push([readyAt, () => ++open && add()]);
  }
  for (let count = 0; count < 12 * hertz; count++) {
    const refresh = () => {
      const call = onRefresh;
      onRefresh = undefined;
      call?.(now);
    };
    events.push([phaseMs + (1000 * count) / hertz, refresh]);
  }
  for (const [at, happen] of events.sort(([a], [b]) => a - b)) {
    now = at;
    happen();
    assert.ok(open <= 16);
  }
  if (hertz > 0) assert.equal(open, 0);
  return shown;
}

function gapsOf(shown) {
  return shown.slice(1).map(({ at }, index) => Math.round(at - shown[index].at));
}

test("a picture that takes long to decode leaves no gap", () => {
  for (const hertz of [30, 60, 90, 120]) {
    const shown = play({ hertz, decodeMs: (id) => (id % 10 === 0 ? 50 : 5) });
    assert.equal(shown.length, 300);
    assert.deepEqual(new Set(gapsOf(shown)), new Set([33]), `${hertz} Hz`);
  }
});

test("pictures stay even when their moments waver between two refreshes", () => {
  for (let phaseMs = 0; phaseMs < 17; phaseMs++) {
    const shown = play({ phaseMs, jitterMs: (id) => ((id * 7) % 5) - 2 });
    const uneven = gapsOf(shown).filter((gap) => gap !== 33);
    assert.ok(uneven.length <= 1, `${uneven.length} uneven gaps at a phase of ${phaseMs} ms`);
    assert.ok(shown.every(({ at, showAt }) => Math.abs(at - showAt) < 17));
  }
});

test("pictures wait for slow earphones", () => {
  const shown = play({ extraMs: 300 });
  assert.equal(shown.length, 300);
  assert.ok(shown.every(({ at, showAt }) => Math.abs(at - showAt - 300) < 17));
});

test("a backlog is passed over, and the next picture tells what was decoded meanwhile", () => {
  const shown = play({ decodeMs: (id) => (id === 100 ? 400 : 1) });
  assert.ok(shown.length < 300);
  assert.ok(shown.every(({ id, at, showAt }) => id < 115 || Math.abs(at - showAt) < 17));
  assert.deepEqual(
    shown.flatMap(({ decoded }) => decoded),
    [...Array(300).keys()],
  );
});

test("a frame that gets no refreshes still shows pictures", () => {
  assert.ok(Math.max(...gapsOf(play({ hertz: 0 }))) <= 100);
});
