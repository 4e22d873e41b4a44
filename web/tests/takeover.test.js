// How long the gaps are is for bench/browser/faults.mjs to say.
import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { assertFaithful, longestGapMs, scopedTest } from "./rig/checks.js";
import { startLink } from "./rig/fleet.js";
import { watchSound } from "./rig/media.js";
import { hashPictures, keepStream, takeHashes, termOf, wrongPictures } from "./rig/pixels.js";
import { freePort } from "./rig/processes.js";
import { startStandbyFleet } from "./rig/standby_fleet.js";

const input = ["--input", "lavfi:testsrc2=s=640x360:r=30", "--audio-input", "lavfi:sine"];

for (const name of ["chromium", "firefox"]) {
  scopedTest(`${name} keeps right pictures and sound through takeovers, with no key`, async (scope, note) => {
    const stream = keepStream(scope);
    const fleet = await startStandbyFleet(scope, {
      encoderArgs: () => [...input, ...stream.args()],
      async front(port, id) {
        const front = await freePort();
        await startLink(scope, front, port, ["--seed", id, "--rtt-ms", 100, "--loss-pct", 2]);
        return `127.0.0.1:${front}`;
      },
    });
    const tab = await Tab.open(await launch(scope, name), fleet.url, { inPage: [hashPictures, watchSound] });
    await tab.watch();
    const term = async () => termOf((await tab.pictures()).at(-1).id);
    const packets = () => tab.page.evaluate(() => window.sounds.filter(({ peak }) => peak > 0.05).length);

    for (const [fail, mend] of [
      ["kill", "start"],
      ["pause", "resume"],
    ]) {
      const leader = await fleet.leader();
      const before = await term();
      await leader[fail]();
      await tab.until("a picture from the standby", async () => (await term()) > before);
      const heard = await packets();
      await tab.until("sound from the standby", async () => (await packets()) > heard + 25);
      await leader[mend]();
      await tab.watch();
    }
    await assertFaithful(fleet, tab);

    const displayed = await takeHashes(tab);
    assert.equal(new Set(displayed.map(({ epoch }) => epoch)).size, 1);
    const keys = (await fleet.events("made")).filter(({ frame_kind }) => frame_kind === "shared_key");
    assert.equal(keys.length, 1, "only the stream's start is a shared key");
    assert.deepEqual(await wrongPictures(tab, displayed, stream), []);
    note(
      `${displayed.length} pictures are exact; the longest gap was ${longestGapMs(await tab.pictures())} ms`,
    );
  });
}
