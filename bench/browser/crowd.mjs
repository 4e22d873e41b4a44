// Real browsers among a trial's simulated viewers, all on one AV1 stream of a real X desktop, or of a file.
//   node bench/browser/crowd.mjs SCENARIO [INPUT [TRIAL_OPTION...]]
// Prints the trial's table, then a line for each browser. Exits 1 if a browser showed a wrong picture.
// RECORDS names a folder that keeps the records and the servers' logs.
import { launch, Tab } from "../../web/tests/rig/browser.js";
import { assertFaithful, longestGapMs } from "../../web/tests/rig/checks.js";
import { startDesktop } from "../../web/tests/rig/desktop.js";
import { readEvents } from "../../web/tests/rig/fleet.js";
import { hashPictures, takeHashes } from "../../web/tests/rig/pixels.js";
import { holdfast, makeFolder, sleep, start, until, withScope } from "../../web/tests/rig/processes.js";

// Each joins on its own key frame, so two of a kind agree only if both are right.
const names = ["chromium", "firefox", "chromium", "firefox"];
const joinGapMs = 6000;

/** Runs in the page. Firefox turns a picture into RGB to copy it, which takes longer than the picture lasts. */
function hashFew() {
  window.hashEvery = 15;
}

/**
 * @param {Map<string, string>} mine
 * @param {Map<string, string>} twins
 * @returns {{compared: number, differing: number}}
 */
function compare(mine, twins) {
  const shared = [...mine.keys()].filter((id) => twins.has(id));
  return { compared: shared.length, differing: shared.filter((id) => mine.get(id) !== twins.get(id)).length };
}

await withScope(async (scope) => {
  const records = process.env.RECORDS ?? makeFolder(scope);
  const input = process.argv[3] ? ["--input", process.argv[3]] : (await startDesktop(scope)).encoderArgs;
  const browsers = [];
  for (const name of names) browsers.push(await launch(scope, name));
  const args = ["trial", process.argv[2], "--records", records, ...input, ...process.argv.slice(4)];
  const trial = start(scope, holdfast, args, { stopSignal: "SIGINT" });
  trial.lines.on("line", console.log);
  const url = await until(
    "the trial's page",
    () => /watch at (\S+)/.exec(trial.log)?.[1],
    () => trial.log,
  );

  const tabs = [];
  for (const browser of browsers) {
    tabs.push(await Tab.open(browser, url, { inPage: [hashFew, hashPictures] }));
    await sleep(joinGapMs);
  }
  await trial.exited;
  const byVersion = (shown) => new Map(shown.map(({ checksum, hash }) => [checksum, hash]));
  const hashes = (await Promise.all(tabs.map(takeHashes))).map(byVersion);
  const made = await readEvents(scope, records, "made");
  const keys = made
    .filter((each) => each.frame_kind === "join_key")
    .map(({ bytes }) => Math.round(bytes / 1000));
  console.log(JSON.stringify({ join_keys_kb: keys }));
  for (const [index, tab] of tabs.entries()) {
    await assertFaithful({ events: () => made }, tab);
    const pictures = await tab.pictures();
    const { compared, differing } = compare(hashes[index], hashes[(index + 2) % names.length]);
    const seconds = (pictures.at(-1).at - pictures[0].at) / 1000;
    const fps = Math.round((10 * pictures.length) / seconds) / 10;
    const figures = {
      pictures: pictures.length,
      fps,
      gap_max_ms: longestGapMs(pictures),
      compared,
      differing,
    };
    console.log(JSON.stringify({ browser: names[index], ...figures }));
    if (compared === 0 || differing > 0) process.exitCode = 1;
  }
});
