// The presenter's mixer in a made-up browser.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runInNewContext } from "node:vm";

const source = fileURLToPath(new URL("../src/presenter/broadcast.ts", import.meta.url));
const script = `${execFileSync("esbuild", [source, "--bundle", "--global-name=page"])}; page.Broadcast`;

test("the mixer keeps time by the loudspeaker, and goes on without one that is unplugged", async () => {
  const mixers = [];
  class AudioContext {
    state = "running";
    constructor({ sinkId }) {
      this.sink = sinkId?.type ?? "loudspeaker";
      mixers.push(this);
    }
    async setSinkId({ type }) {
      this.sink = type;
    }
    async resume() {
      if (this.sink === "none") this.state = "running";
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
  const [mixer] = mixers;
  await mixer.onstatechange?.();
  assert.equal(mixer.sink, "loudspeaker");
  mixer.state = "suspended";
  await mixer.onstatechange?.();
  assert.deepEqual([mixer.sink, mixer.state], ["none", "running"]);
});
