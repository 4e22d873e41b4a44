// The fleet page calls nothing good that it does not know, and no students who freeze.
import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { sideBySide } from "./rig/checks.js";
import { startViewers } from "./rig/crowd.js";
import { cleanLink, readEvents, startEncoder, startFleet, startRelay } from "./rig/fleet.js";
import { FleetPage, runStatus } from "./rig/fleet_page.js";
import { makeClapper } from "./rig/media.js";
import { freePort, makeFolder, sleep, start, until } from "./rig/processes.js";
import { startStandbyFleet } from "./rig/standby_fleet.js";

const scopedTest = sideBySide(3);
const phone = { width: 390, height: 780, isMobile: true, hasTouch: true, deviceScaleFactor: 2 };
const laptop = { width: 1280, height: 900 };
const freezeUs = 250_000;

/** Whether the viewers' own records hold a freeze that began after `sinceUs`. */
async function hasFrozen(scope, records, sinceUs) {
  const shownAt = new Map();
  for (const { viewer, at_us } of await readEvents(scope, records, "displayed")) {
    if (at_us - (shownAt.get(viewer) ?? at_us) > freezeUs) return true;
    if (at_us >= sinceUs) shownAt.set(viewer, at_us);
  }
  return false;
}

scopedTest("students who freeze behind a relay's thin link are not good, and count once", async (scope) => {
  const { encoder, relays, links } = await startFleet(scope, { relays: 3, link: cleanLink });
  const fronts = relays.map(({ url }) => ({ viewer_port: new URL(url).port }));
  const records = makeFolder(scope);
  startViewers(scope, fronts, 6, 0, { args: ["--records", records] });
  const admin = `127.0.0.1:${encoder.admin_port}`;
  const page = await FleetPage.show(scope, admin, laptop);
  await page.expect("students-finding", "18 viewers");
  await sleep(10_000);
  const cards = () => page.page.$eval("#findings", (all) => all.innerText);
  await until("six good cards", async () => (await page.page.$$("#findings > .good")).length === 6, cards);
  const thinnedAtUs = Date.now() * 1000;
  relays[1].link("rate 5");
  // Now and then all six get away in time. Nobody gets away from an outage of every link.
  const makeSure = async () => (await hasFrozen(scope, records, thinnedAtUs)) || links("outage 1000");
  await Promise.all([
    page.expect("students-finding", "(warning|bad) .*fr(oze|eeze)"),
    sleep(3000).then(makeSure),
  ]);
  const counts = new Set();
  for (let second = 0; second < 30; second++) {
    await sleep(1000);
    const { students, fleet } = await (await fetch(`http://${admin}/status`)).json();
    assert.notEqual(students.level, "good");
    counts.add(fleet.viewers);
    if (second === 15) await page.screenshot("fleet-thin-relay");
  }
  assert.deepEqual([...counts], [18]);
});

scopedTest("the loss of both encoders is on show once they are back", async (scope) => {
  const fleet = await startStandbyFleet(scope);
  const fronts = fleet.relays.map(({ ports }) => ({ viewer_port: ports.viewer }));
  startViewers(scope, fronts, 3);
  const leader = await fleet.leader();
  const page = await FleetPage.show(scope, `127.0.0.1:${leader.ports.admin}`, phone);
  await page.expect("students-finding", "9 viewers");
  await page.screenshot("fleet-phone");
  await page.page.evaluate(() => scrollTo(0, document.body.scrollHeight));
  await Promise.all(fleet.encoders.map((each) => each.kill()));
  await page.expect("freshness", "does not answer");
  const top = await page.page.$eval("#freshness", (notice) => notice.getBoundingClientRect().top);
  assert.ok(top > 0 && top < phone.height, `the notice is at ${top} px`);
  assert.equal(await page.page.$("#findings .good"), null);
  await page.screenshot("fleet-phone-lost");
  await sleep(6000);
  await Promise.all(fleet.encoders.map((each) => each.start()));
  await page.expectFinding("encoder", "warning", "No encoder served the class");
  await page.expect("students-finding", "warning .*9 viewers.*The picture stood for \\d+ s");
  await Promise.all(fleet.relays.map((each) => each.kill()));
  await page.expectFinding("capacity", "unknown", "No relay is heard");
  assert.equal((await runStatus(scope, "--config", fleet.config)).code, 1);
});

scopedTest("a leader that wakes replaced never says that it leads", async (scope) => {
  const fleet = await startStandbyFleet(scope);
  const leader = await fleet.leader();
  const other = fleet.encoders.find((each) => each !== leader);
  leader.pause();
  await until("a takeover", async () => (await other.status()).encoder.leads);
  await sleep(500);
  leader.resume();
  for (const end = Date.now() + 3000; Date.now() < end; await sleep(20))
    assert.equal((await leader.status()).encoder.leads, false);
});

scopedTest("students are told of the presenter, and not of an encoder that runs", async (scope) => {
  const inputs = [await freePort(), await freePort()].map((port) => `srt://127.0.0.1:${port}`);
  const unused = [...inputs];
  const fleet = await startStandbyFleet(scope, {
    encoderArgs: () => ["--input", `${unused.shift()}?mode=listener`],
  });
  const clip = [
    "-re",
    "-stream_loop",
    -1,
    "-i",
    await makeClapper(scope, 12),
    "-c:v",
    "copy",
    "-f",
    "mpegts",
  ];
  const presenters = inputs.map((input) => start(scope, "ffmpeg", [...clip, input]));
  const leader = await fleet.leader();
  const tab = await Tab.open(await launch(scope), fleet.url);
  await tab.watch();
  await Promise.all([fleet.encoders.find((each) => each !== leader).kill(), fleet.relays[2].kill()]);
  await sleep(4000);
  await Promise.all(presenters.map((each) => each.stop()));
  await tab.untilState("sourceDisconnected");
  await sleep(5000);
  assert.equal((await tab.look()).state, "sourceDisconnected");
  await leader.kill();
  await tab.untilState("encoderLost");
});

/** Runs in the page. The words of the table that lie on more than one line. */
function findBrokenWords() {
  const texts = document.createTreeWalker(document.querySelector("table"), NodeFilter.SHOW_TEXT);
  const broken = [];
  while (texts.nextNode()) {
    for (const { 0: word, index } of texts.currentNode.data.matchAll(/[^\s-]+/g)) {
      const range = new Range();
      range.setStart(texts.currentNode, index);
      range.setEnd(texts.currentNode, index + word.length);
      if (new Set([...range.getClientRects()].map(({ top }) => top)).size > 1) broken.push(word);
    }
  }
  return broken;
}

scopedTest("no word breaks in the table of relays", async (scope) => {
  const encoder = await startEncoder(scope);
  await startRelay(scope, encoder.fleet_port, 12, { relayArgs: ["--site", "engineering"] });
  const dead = await startRelay(scope, encoder.fleet_port, 13, {
    relayArgs: ["--site", "natural-sciences-building-north"],
  });
  const page = await FleetPage.show(scope, `127.0.0.1:${encoder.admin_port}`, laptop);
  await page.expect("relay-13", "Good .*encoder");
  await dead.stop("SIGKILL");
  await page.expect("relay-13", "Down");
  for (const width of [1200, 1280]) {
    await page.page.setViewport({ ...laptop, width });
    assert.deepEqual(await page.page.evaluate(findBrokenWords), [], `at ${width} px`);
    assert.equal(await page.page.$eval("#fleet", (table) => table.scrollWidth - table.clientWidth), 0);
  }
  await page.screenshot("fleet-words");
});
