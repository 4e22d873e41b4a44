// Times seeks and returns to live in a lecture that is being recorded, and how soon its moments can be played.
// Usage: HOLDFAST=build/holdfast node bench/browser/replay.mjs BROWSER CLIP SECONDS [FOLDER-TO-KEEP-THE-ARCHIVE]
import { cpSync, readdirSync, readFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { launch } from "../../web/tests/rig/browser.js";
import { startCampus } from "../../web/tests/rig/campus.js";
import { percentile } from "../../web/tests/rig/media.js";
import { until, withScope } from "../../web/tests/rig/processes.js";
import { Rewinder } from "../../web/tests/rig/replay.js";

const [name, clip, length, keep] = process.argv.slice(2);
const seconds = Number(length);
const summary = (values) => ({ p50: percentile(values, 0.5), most: Math.max(...values) });

/** When the recording's first moment was live. Its first entries come late, so the promptest entry dates it. */
function startMs(folder) {
  const [FILE_HEAD, ENTRY_HEAD, CAPTION] = [20, 38, 3];
  let [first, offset] = [Infinity, Infinity];
  for (const file of readdirSync(folder).filter((each) => each.endsWith(".hfa"))) {
    const bytes = readFileSync(join(folder, file));
    for (let at = FILE_HEAD; at + ENTRY_HEAD <= bytes.length; at += ENTRY_HEAD + bytes.readUInt32LE(at + 2)) {
      if (bytes[at + 1] === CAPTION) continue;
      const [captured, received] = [10, 18].map((field) => Number(bytes.readBigInt64LE(at + field)) / 1000);
      [first, offset] = [Math.min(first, captured), Math.min(offset, received - captured)];
    }
  }
  return first + offset;
}

await withScope(async (scope) => {
  const [campus, browser] = await Promise.all([startCampus(scope, { recorders: 2 }), launch(scope, name)]);
  const { id, link } = await campus.book("lecture", { input: resolve(clip), record: true });
  const tab = await Rewinder.open(browser, link);
  await tab.watch();
  await tab.untilLength(seconds);
  const began = startMs(join(campus.recorders[0].dir, id));
  const anywhere = () => Math.random() * (seconds - 20);
  const [fromLiveMs, seekMs, toLiveMs, newestS] = [[], [], [], []];
  for (let round = 0; round < 10; round++) {
    fromLiveMs.push(await tab.seek(anywhere()));
    seekMs.push(await tab.seek(anywhere()));
    toLiveMs.push(await tab.goLive());
    await tab.watch(10);
  }
  await tab.seek(anywhere());
  await until(
    "samples",
    async () => newestS.push((Date.now() - began) / 1000 - (await tab.video("duration"))) > 200,
  );
  for (const key of ["p", "k"]) await tab.page.keyboard.press(key);
  await tab.screenshot("replay");

  await campus.run("lecture", "end", id);
  const ended = Date.now();
  await until("the whole", async () => (await tab.video("duration")) > (ended - began) / 1000 - 1);
  const wholeS = (Date.now() - ended) / 1000;
  const spreads = Object.entries({ fromLiveMs, seekMs, toLiveMs, newestS }).map(([key, all]) => [
    key,
    summary(all),
  ]);
  console.log(JSON.stringify({ ...Object.fromEntries(spreads), wholeS }));
  if (keep)
    cpSync(join(campus.recorders[0].dir, id), keep, {
      recursive: true,
      filter: (path) => !path.endsWith(".draft"),
    });
});
