// The presenter's mixer in a made-up browser.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runInNewContext } from "node:vm";

const source = fileURLToPath(new URL("../src/presenter/broadcast.ts", import.meta.url));
const script = `${execFileSync("esbuild", [source, "--bundle", "--global-name=page"])}; page.Broadcast`;

test("the mixer needs no loudspeaker, which may be unplugged", () => {
  const sinks = [];
  class AudioContext {
    constructor({ sinkId }) {
      sinks.push(sinkId?.type ?? "loudspeaker");
    }
  }
  class Worker {
    postMessage() {}
  }
  class Node {
    stream = { getAudioTracks: () => [] };
    connect(next) {
      return next;
    }
    start() {}
  }
  const Broadcast = runInNewContext(script, {
    AudioContext,
    ConstantSourceNode: Node,
    GainNode: Node,
    MediaStreamAudioDestinationNode: Node,
    MediaStreamTrackProcessor: Node,
    Worker,
    crypto: { getRandomValues: (numbers) => numbers },
  });
  new Broadcast("", 0, false, () => {});
  assert.deepEqual(sinks, ["none"]);
});
