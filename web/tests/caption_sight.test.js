// Judges captions by what is inside their box, and not by what the page has been given.
import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { postCaption, watchCaptions } from "./rig/captions.js";
import { scopedTest } from "./rig/checks.js";
import { openAsDevice, startEngine } from "./rig/device.js";
import { startFleet } from "./rig/fleet.js";

/** Runs in the page: time passes ten times as fast for the rows, and those whose end has been in sight are noted. */
function watchSight() {
  window.inSight = new Set();
  window.hurry = () => {
    const [now, wait, from] = [performance.now.bind(performance), setTimeout, performance.now()];
    performance.now = () => from + 10 * (now() - from);
    window.setTimeout = (job, ms = 0) =>
      wait(() => {
        look();
        job();
      }, ms / 10);
  };
  function look() {
    const log = document.getElementById("captions");
    for (const row of log.children) {
      if (row.getBoundingClientRect().bottom <= log.getBoundingClientRect().bottom + 2)
        window.inSight.add(row.textContent);
    }
  }
}

scopedTest("every line of a backlog comes into sight, to its end", async (scope) => {
  const [fleet, engine] = await Promise.all([startFleet(scope), startEngine(scope, "chromium")]);
  const tab = await openAsDevice(scope, engine, fleet.url, { inPage: [watchCaptions, watchSight] });
  await tab.page.setViewport({ width: 400, height: 400 });
  await tab.watch(5);
  await postCaption(fleet.url, "first");
  await tab.until("a line", () => tab.page.evaluate(() => window.lines.length > 0));
  for (const key of ["t", "t"]) await tab.page.keyboard.press(key);
  await tab.page.evaluate(() => window.hurry());
  const lines = Array.from(
    { length: 9 },
    (_, index) => `${index} and so the total energy of the system is conserved`,
  );
  lines.push("a row that is taller than the box ".repeat(5).trim());
  await postCaption(fleet.url, lines.join("\n"));
  const isOver = () => window.lines.length === 11 && !document.querySelector("#captions p");
  await tab.until("the rows to go", () => tab.page.evaluate(isOver));
  const seen = await tab.page.evaluate(() => [...window.inSight]);
  assert.deepEqual(seen.slice(-lines.length), lines);
});

scopedTest("a student who has waited for a seat gets only the last three lines", async (scope) => {
  const [fleet, engine] = await Promise.all([
    startFleet(scope, { relayArgs: ["--max-viewers", 1] }),
    startEngine(scope, "chromium"),
  ]);
  const open = () => openAsDevice(scope, engine, fleet.url, { inPage: [watchCaptions] });
  const first = await open();
  await first.watch(5);
  const late = await open();
  await late.until("a refusal", async () => (await late.status())?.state === "refused");
  await postCaption(fleet.url, "1\n2\n3\n4\n5\n6");
  await first.until("the lines", () => first.page.evaluate(() => window.lines.length === 6));
  await first.page.close();
  const texts = () => late.page.evaluate(() => window.lines.map(({ text }) => text));
  await late.until("the last line", async () => (await texts()).includes("6"));
  assert.deepEqual(await texts(), ["4", "5", "6"]);
});

scopedTest("a student who comes late reads all that was said, in order and as text", async (scope) => {
  const [fleet, browser] = await Promise.all([startFleet(scope), launch(scope)]);
  const said = [
    "<b>one</b> &amp;",
    "שלום, עולם!",
    ...Array.from({ length: 18 }, (_, index) => `line ${index}`),
  ];
  for (const lines of [said.slice(0, 10), said.slice(10)])
    assert.equal((await postCaption(fleet.url, lines.join("\n"))).status, 202);
  // It plays one who comes when the relay no longer passes those lines on as captions.
  const inWorker = () => {
    const { read } = ReadableStreamDefaultReader.prototype;
    ReadableStreamDefaultReader.prototype.read = async function () {
      const part = await read.call(this);
      return part.value?.[0] === 9 ? this.read() : part;
    };
  };
  const tab = await Tab.open(browser, fleet.url, { inWorker });
  await tab.watch(5);
  await tab.page.waitForSelector("#transcript-toggle", { visible: true });
  await tab.page.keyboard.press("r");
  const rows = () => tab.page.$$eval("#transcript span", (all) => all.map((row) => row.textContent));
  await tab.until("the transcript", async () => (await rows()).length === said.length);
  await postCaption(fleet.url, "and one more");
  await tab.until("a new line", async () => (await rows()).length > said.length);
  await tab.screenshot("transcript");
  assert.deepEqual(await rows(), [...said, "and one more"]);
  await tab.page.keyboard.press("Escape");
  await tab.page.waitForSelector("#transcript", { hidden: true });
  assert.deepEqual(await tab.seen("errors"), []);
});
