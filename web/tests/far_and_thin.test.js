import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { assertFaithful, sideBySide } from "./rig/checks.js";
import { lossyLink, startFleet } from "./rig/fleet.js";
import { clapOffsets, makeClapper, percentile, watchClaps } from "./rig/media.js";
import { hashPictures, keepStream, takeHashes, wrongPictures } from "./rig/pixels.js";
import { sleep } from "./rig/processes.js";

const scopedTest = sideBySide(3);
const satellite = ["--loss-pct", 0.5, "--rtt-ms", 600];

async function watch(scope, link) {
  const encoderArgs = ["--input", await makeClapper(scope, 120)];
  const [fleet, browser] = await Promise.all([startFleet(scope, { link, encoderArgs }), launch(scope)]);
  const tab = await Tab.open(browser, fleet.url, { inPage: [watchClaps] });
  const claps = () => tab.page.evaluate(() => window.claps);
  async function hear(count) {
    const goal = (await claps()).heard.length + count;
    await tab.until(`${count} more claps`, async () => (await claps()).heard.length >= goal);
  }
  return { fleet, tab, claps, hear };
}

scopedTest(
  "sound only takes no frame, says what it costs, and gives the picture back",
  async (scope, note) => {
    const { fleet, tab, hear } = await watch(scope, lossyLink);
    await tab.watch();
    await tab.page.waitForSelector("#sound-only:not([hidden])");
    await tab.page.keyboard.press("a");
    await tab.untilState("listening");
    await tab.until("the relay to stop counting it", async () => !(await tab.status()).member);
    // The next clap comes within a second, but may come before the frames that were on their way.
    await Promise.all([hear(1), sleep(1000)]);
    const before = await tab.status();
    const from = Date.now();
    await hear(3);
    const after = await tab.status();
    note(
      `${((3.6 * (after.receivedBytes - before.receivedBytes)) / (Date.now() - from)).toFixed(0)} MB an hour`,
    );
    assert.equal(after.framesVerified, before.framesVerified);
    await tab.until("the costs", async () =>
      /MB an hour, or .* MB with the picture/.test(await tab.text("aside")),
    );
    await tab.screenshot("listening");

    await tab.page.keyboard.press("a");
    await tab.watch();
    await assertFaithful(fleet, tab);
  },
);

scopedTest(
  "600 ms away, the picture moves and is in step with its sound, a few seconds late",
  async (scope, note) => {
    const { fleet, tab, claps, hear } = await watch(scope, satellite);
    await tab.until("the bar to say so", async () => /^\d s behind$/.test(await tab.text("badge")));
    await tab.until("100 pictures of 120 captures in a row", async () => {
      const last = (await tab.pictures()).slice(-100);
      return last.length === 100 && last.at(-1).capture - last[0].capture < 120;
    });
    await hear(8);
    const offsetMs = percentile(clapOffsets(await claps()).slice(-8), 0.5);
    note(`the sound is ${offsetMs.toFixed(0)} ms after the picture`);
    assert.ok(Math.abs(offsetMs) <= 200, `the median offset is ${offsetMs} ms`);
    await tab.screenshot("behind");
    await assertFaithful(fleet, tab);
  },
);

scopedTest("pictures that are filled in between join keys are exact", async (scope, note) => {
  const stream = keepStream(scope);
  const encoderArgs = ["--input", "lavfi:testsrc2=s=320x180:r=30", ...stream.args()];
  const [fleet, browser] = await Promise.all([
    startFleet(scope, { link: satellite, encoderArgs }),
    launch(scope),
  ]);
  const tab = await Tab.open(browser, fleet.url, { inPage: [hashPictures] });
  for (let keys = 1; keys <= 4; keys++)
    await tab.until(`key ${keys}`, async () => (await tab.status())?.keys >= keys);
  await tab.watch(150);
  const displayed = await takeHashes(tab);
  assert.deepEqual(await wrongPictures(tab, displayed, stream), []);
  note(`${displayed.length} pictures are exact`);
});
