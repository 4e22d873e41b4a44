// Pages, Workers and decoders that stop. LONG=1 adds the cases that take minutes.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { launch, Tab } from "./rig/browser.js";
import { assertFaithful, sideBySide } from "./rig/checks.js";
import { startDesktop } from "./rig/desktop.js";
import { cleanLink, startFleet } from "./rig/fleet.js";
import { hashPictures, keepStream, takeHashes, wrongPictures } from "./rig/pixels.js";
import { sleep } from "./rig/processes.js";

const scopedTest = sideBySide(2);

const long = process.env.LONG === "1";

async function startSmallDesktop(scope) {
  const stream = keepStream(scope);
  const desktop = await startDesktop(scope, 640, 360);
  const encoderArgs = [...desktop.encoderArgs, ...stream.args()];
  return { stream, desktop, fleet: await startFleet(scope, { link: cleanLink, encoderArgs }) };
}

async function rendererIds(browser) {
  const { processInfo } = await (await browser.target().createCDPSession()).send("SystemInfo.getProcessInfo");
  return processInfo.filter(({ type }) => type === "renderer").map(({ id }) => id);
}

function residentMegabytes(ids) {
  const pages = ids.map((id) => Number(readFileSync(`/proc/${id}/statm`, "utf8").split(" ")[1]));
  return (pages.reduce((sum, count) => sum + count) * 4096) / 1e6;
}

for (const seconds of long ? [2, 30, 300] : [2, 30]) {
  scopedTest(
    `a page frozen for ${seconds} s resumes at the live edge, with no fast-forward`,
    async (scope, note) => {
      const fleet = await startFleet(scope, { link: ["--rtt-ms", 100] });
      const browser = await launch(scope);
      const tab = await Tab.open(browser, fleet.url);
      await tab.watch(90);
      // The browser's network process runs on, and acknowledges packets that no script reads.
      const renderers = await rendererIds(browser);
      const megabytes = residentMegabytes(renderers);
      renderers.forEach((id) => process.kill(id, "SIGSTOP"));
      const frozenAt = (await fleet.events("made")).at(-1).frame;
      await sleep(1000 * seconds);
      const liveEdge = (await fleet.events("made")).at(-1).frame;
      const wokeAt = Date.now();
      renderers.forEach((id) => process.kill(id, "SIGCONT"));

      await tab.watch(60);
      const later = (await tab.pictures()).filter(({ at }) => at >= wokeAt);
      const replayed = later.filter(({ id }) => id > frozenAt && id < liveEdge - 30).map(({ id }) => id);
      assert.deepEqual(replayed, [], "frames shown from over a second before it woke");
      assert.ok(residentMegabytes(renderers) < megabytes + 100);
      await assertFaithful(fleet, tab);
      note(`it was live ${later.find(({ id }) => id >= liveEdge - 30).at - wokeAt} ms after it woke`);
    },
  );
}

scopedTest("packets that a blocked Worker has not read are never taken for holdings", async (scope) => {
  const fleet = await startFleet(scope);
  const tab = await Tab.open(await launch(scope), fleet.url);
  await tab.watch(90);
  const newest = async (kind) => Math.max(...(await fleet.events(kind)).map(({ frame }) => frame));
  const blocked = tab.inWorker(() => {
    for (const end = Date.now() + 4000; Date.now() < end;);
  });
  await sleep(1500);
  const [heard, sent] = [await newest("heard"), await newest("sent")];
  assert.ok(sent > heard, "frames were sent to the blocked Worker");
  await sleep(500);
  assert.equal(await newest("heard"), heard);
  assert.deepEqual(await tab.look(), { state: "reconnecting", tone: "trouble", picture: "stale" });
  await blocked;
  await tab.watch();
  await assertFaithful(fleet, tab);
});

function breakableDecoder() {
  self.VideoDecoder = class extends VideoDecoder {
    constructor(callbacks) {
      super(callbacks);
      self.reclaim = () => {
        this.close();
        callbacks.error(new DOMException("Codec reclaimed due to inactivity.", "QuotaExceededError"));
      };
    }
    decode(chunk) {
      const { type, timestamp } = chunk;
      super.decode(
        self.spoil ? new EncodedVideoChunk({ type, timestamp, data: new Uint8Array(99).fill(0xff) }) : chunk,
      );
      self.spoil = false;
    }
  };
}

scopedTest("a viewer whose decoder fails or is reclaimed withdraws, and comes back exact", async (scope) => {
  const { stream, fleet } = await startSmallDesktop(scope);
  const browser = await launch(scope);
  const tab = await Tab.open(browser, fleet.url, { inPage: [hashPictures], inWorker: breakableDecoder });
  const withdrawn = (count) =>
    tab.until("a withdrawal", async () => (await fleet.events("heard_withdrawal")).length >= count);
  const { keys } = await tab.watch();

  await tab.inWorker(() => (self.spoil = true));
  await withdrawn(1);
  await tab.watch();

  await browser.newPage();
  await tab.until("the tab to be hidden", () => tab.page.evaluate(() => document.hidden));
  await tab.inWorker(() => self.reclaim());
  await withdrawn(2);
  await tab.page.bringToFront();
  assert.ok((await tab.watch()).keys >= keys + 2);
  await assertFaithful(fleet, tab);
  const displayed = await takeHashes(tab);
  await fleet.encoder.stop("SIGINT");
  assert.deepEqual(await wrongPictures(tab, displayed, stream), []);
});

scopedTest("a Worker that crashes is replaced, and the new one has its seat", async (scope) => {
  const fleet = await startFleet(scope, { relayArgs: ["--max-viewers", 1] });
  const tab = await Tab.open(await launch(scope), fleet.url);
  await tab.watch();
  const [crashed] = tab.page.workers();
  await tab.inWorker(
    () => void setTimeout(() => reportError(new WebAssembly.RuntimeError("unreachable")), 100),
  );
  await tab.until("a new Worker", () => tab.page.workers().some((worker) => worker !== crashed));
  await tab.watch();
  assert.ok(!(await tab.seen("states")).includes("full"));
});

scopedTest(
  "a still screen looks live, is joined, and ends on the right picture though its last change is lost",
  async (scope, note) => {
    const { stream, desktop, fleet } = await startSmallDesktop(scope);
    const tab = await Tab.open(await launch(scope), fleet.url, { inPage: [hashPictures] });
    const before = await tab.watch(90);
    fleet.links("outage 400");
    await desktop.page.evaluate(() => {
      window.still = true;
      document.getElementById("slide").style.background = "#f00";
    });
    const red = async (viewer) => (await viewer.pixel(20, 40))[1] < 60;
    await tab.until("the last change", () => red(tab));
    await sleep(long ? 60_000 : 5000);
    const after = await tab.watch();
    assert.deepEqual([after.member, after.keys], [true, before.keys]);

    const browser = await launch(scope);
    const askedAt = Date.now();
    const late = await Tab.open(browser, fleet.url);
    await late.watch(1);
    await late.until("the still picture", () => red(late));
    note(`the joiner had a picture after ${(await late.pictures())[0].at - askedAt} ms`);
    const displayed = await takeHashes(tab);
    await fleet.encoder.stop("SIGINT");
    assert.deepEqual(await wrongPictures(tab, displayed, stream), []);
  },
);
