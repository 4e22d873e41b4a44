// How close to the sound they appear is for bench/browser/captions.mjs to say.
import assert from "node:assert/strict";
import { postCaption, watchCaptions } from "./rig/captions.js";
import { scopedTest } from "./rig/checks.js";
import { openAsDevice, startEngine } from "./rig/device.js";
import { startLink } from "./rig/fleet.js";
import { freePort, holdfast, start } from "./rig/processes.js";
import { startStandbyFleet } from "./rig/standby_fleet.js";

const token = (process.env.HOLDFAST_ACCESS_CAPTION_TOKEN = "t".repeat(32));
const awkward = ['<img src=x onerror="seen.errors.push(1)"> &amp;', "שלום, עולם!", "👩‍🔬 a+b=%20"];

scopedTest("each browser shows each line once and in order while servers fail", async (scope, note) => {
  const [fleet, ...engines] = await Promise.all([
    startStandbyFleet(scope, {
      relays: 2,
      encoderArgs: () => ["--playout-ms", 500],
      async front(port, id) {
        const front = await freePort();
        await startLink(scope, front, port, ["--seed", id, "--rtt-ms", 40, "--loss-pct", 5]);
        return `127.0.0.1:${front}`;
      },
    }),
    ...["chromium", "firefox", "webkit"].map((name) => startEngine(scope, name)),
  ]);
  const leader = await fleet.leader();
  const open = (engine) => openAsDevice(scope, engine, fleet.url, { inPage: [watchCaptions] });
  const hasOtherRelay = async () => (await (await fetch(`${fleet.url}join`)).json()).contacts.length > 1;
  const tabs = await Promise.all(engines.map(open));
  for (const tab of tabs) await tab.until("a spare", async () => (await tab.status())?.hasSpare);
  for (const tab of tabs) await tab.watch(5);
  await tabs[0].until("the relays to know each other", hasOtherRelay);
  note(`carriers: ${await Promise.all(tabs.map(async (tab) => (await tab.status()).carrier))}`);

  const command = start(scope, holdfast, ["caption", "--url", fleet.url]);
  const said = [];
  const lines = (tab) => tab.page.evaluate(() => window.lines);
  const texts = async (tab) => (await lines(tab)).map(({ text }) => text);
  async function say(...more) {
    command.stdin.write(more.map((line) => `${line}\r\n`).join(""));
    said.push(...more);
    for (const tab of tabs) {
      await tab.until(said.at(-1), async () => (await texts(tab)).includes(said.at(-1)));
      assert.deepEqual(await texts(tab), said);
    }
  }

  assert.equal((await postCaption(fleet.url, "no token")).status, 401);
  const postedAt = Date.now();
  assert.equal((await postCaption(fleet.url, "first", { Authorization: `Bearer ${token}` })).status, 202);
  said.push("first");
  command.stdin.write(Buffer.from("caf\xe9\n\xef\xbb\xbf", "latin1"));
  await say(...awkward);
  for (const tab of tabs) assert.ok((await lines(tab))[0].at - postedAt > 150, "a line waits for its sound");

  await Promise.all([say("as", "the relay", "dies"), fleet.relays[0].kill()]);
  await fleet.relays[0].start();
  await Promise.all([say("as", "the leader", "fails"), leader.kill()]);
  await leader.start();
  await say("all", "is well");
  for (const tab of tabs) assert.deepEqual(await tab.seen("errors"), []);

  command.stdin.end();
  assert.deepEqual(await command.exited, [1, null]);
  assert.match(command.log, /^holdfast: line 1: .* 400: The text is not UTF-8, at byte 4.\n$/);

  const late = await open(engines[0]);
  await late.until("the last lines", async () => (await texts(late)).includes("is well"));
  const last = await texts(late);
  assert.ok(last.length >= 3);
  assert.deepEqual(last, said.slice(-last.length));

  const look = () => late.page.$eval("#captions", ({ hidden, dataset }) => [hidden, dataset.size]);
  assert.deepEqual(await look(), [false, "medium"]);
  for (const key of ["t", "c"]) await late.page.keyboard.press(key);
  await late.page.reload();
  assert.deepEqual(await look(), [true, "large"]);
  await late.page.waitForSelector("#caption-toggle:not([hidden])");
  await late.page.$eval("#caption-toggle", (button) => button.click());
  assert.deepEqual(await look(), [false, "large"]);
});
