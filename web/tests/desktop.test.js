// PICTURES sets how many pictures are watched between one fault and the next.
import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { assertFaithful, scopedTest } from "./rig/checks.js";
import { startDesktop } from "./rig/desktop.js";
import { lossyLink, startFleet } from "./rig/fleet.js";
import { hashPictures, keepStream, takeHashes, wrongPictures } from "./rig/pixels.js";
import { sleep, until } from "./rig/processes.js";

const pictures = Number(process.env.PICTURES ?? 30);

for (const name of ["chromium", "firefox"]) {
  scopedTest(
    `${name} shows a real desktop exactly, through loss, a late join, an outage and a relay kill`,
    async (scope, note) => {
      const stream = keepStream(scope);
      const desktop = await startDesktop(scope);
      const encoderArgs = [...desktop.encoderArgs, ...stream.args()];
      const fleet = await startFleet(scope, { relays: 2, link: lossyLink, encoderArgs });
      const browser = await launch(scope, name);
      await until(
        "the lecture to be under way",
        async () => (await fleet.events("made")).at(-1)?.frame > 150,
      );

      const tab = await Tab.open(browser, fleet.url, { inPage: [hashPictures] });
      await tab.watch(pictures);
      await tab.screenshot(`desktop-${name}`);
      assert.match(await tab.text("figures"), /2560 × 1440/);
      const [slide, editor] = [await tab.pixel(40, 700), await tab.pixel(2550, 700)];
      assert.ok(slide[0] > 200 && editor[0] < 60, "the slide and the editor are on the screen");
      fleet.links("outage 1000");
      await sleep(1000);
      const before = await tab.watch(pictures);
      await fleet.relays[before.relay].stop("SIGKILL");
      await tab.until("another relay", async () => (await tab.status()).relay !== before.relay);
      const after = await tab.watch(pictures);
      await assertFaithful(fleet, tab);

      const displayed = await takeHashes(tab);
      await fleet.encoder.stop("SIGINT");
      const hashes = displayed.map(({ hash }) => hash);
      assert.ok(new Set(hashes).size > hashes.length / 4, "the desktop moves");
      assert.equal(hashes[0].startsWith("I420"), name === "chromium");
      assert.deepEqual(await wrongPictures(tab, displayed, stream), []);
      note(`${hashes.length} pictures are exact, after ${after.keys} key frames`);
    },
  );
}
