import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { sideBySide } from "./rig/checks.js";
import { startFleet } from "./rig/fleet.js";
import { makePageTurn } from "./rig/media.js";
import { hashPictures, keepStream, takeHashes, wrongPictures } from "./rig/pixels.js";
import { until } from "./rig/processes.js";

const scopedTest = sideBySide(2);

for (const name of ["chromium", "firefox"]) {
  scopedTest(
    `${name} joins a still page through its own frames, and shows only exact pictures`,
    async (scope, note) => {
      const stream = keepStream(scope);
      const browser = await launch(scope, name);
      const encoderArgs = ["--input", await makePageTurn(scope, 60), ...stream.args()];
      const fleet = await startFleet(scope, { relays: 1, encoderArgs });
      await until("the page to be sharp", async () => (await fleet.events("made")).length > 400);

      const tab = await Tab.open(browser, fleet.url, { inPage: [hashPictures] });
      await tab.watch(30);
      const displayed = await takeHashes(tab);
      const made = await fleet.events("made");
      await fleet.encoder.stop("SIGINT");
      assert.deepEqual(await wrongPictures(tab, displayed, stream), []);

      const key = made.find((frame) => frame.frame_kind === "join_key");
      const flip = Math.max(
        ...made.filter((frame) => !frame.frame_kind.endsWith("key")).map(({ bytes }) => bytes),
      );
      // A lossless key takes 3.3 times the bytes of the flip.
      assert.ok(
        key.bytes < 2.7 * flip,
        `a key of ${key.bytes} bytes for a page of ${flip} is a lossless one`,
      );
      note(`${key.bytes} bytes to join a page of ${flip}`);
    },
  );
}
