// Several lectures on one campus, as students and its operator see them.
import assert from "node:assert/strict";
import { launch, Tab } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { assertFaithful, sideBySide } from "./rig/checks.js";
import { startViewers } from "./rig/crowd.js";
import { readLectureEvents } from "./rig/fleet.js";
import { FleetPage } from "./rig/fleet_page.js";
import { until } from "./rig/processes.js";

const scopedTest = sideBySide(2);
const phone = { width: 390, height: 780, isMobile: true, hasTouch: true, deviceScaleFactor: 2 };

scopedTest("each link shows its own lecture, and the end of one leaves the other on", async (scope) => {
  const campus = await startCampus(scope);
  const lectures = [await campus.book("physics"), await campus.book("law")];
  for (const lecture of lectures) lecture.tab = await Tab.open(await launch(scope), lecture.link);
  const epochs = new Set();
  for (const { id, tab } of lectures) {
    await tab.watch(60);
    await assertFaithful({ events: (kind) => readLectureEvents(scope, campus.records, id, kind) }, tab);
    for (const { epoch } of await tab.pictures()) epochs.add(epoch);
  }
  assert.equal(epochs.size, 2);
  const [physics, law] = lectures;
  assert.match(await physics.tab.page.title(), /physics/);
  assert.match(await law.tab.page.title(), /law/);
  await campus.run("lecture", "end", physics.id);
  await physics.tab.untilState("ended");
  await law.tab.watch(60);
  assert.equal((await physics.tab.look()).state, "ended");
});

scopedTest("the fleet page shows lectures and hosts, and leads down to one lecture", async (scope) => {
  const campus = await startCampus(scope);
  const title = "<img src=x><b>Forces</b>";
  const physics = await campus.book("physics", { title });
  const later = await campus.book("law", { from: 120 });
  const page = await FleetPage.show(scope, campus.page, phone);
  await page.expect(`lecture-${physics.id}`, "Live");
  startViewers(scope, campus.fronts, 2, 0, { args: ["--ticket", physics.link.split("=")[1]] });
  await page.expect(`lecture-${physics.id}`, "^good .* Live .* 6 30 1, 2, 3");
  await page.expect(`lecture-${later.id}`, "Planned");
  await page.expect("relay-1", "^good .* 10 of \\d+ seats");
  const cards = () => page.page.$eval("#findings", (all) => all.innerText);
  await until("six good cards", async () => (await page.page.$$("#findings > .good")).length === 6, cards);
  assert.ok((await page.text("now")).includes(title));
  await campus.run("room", "add", title);
  await page.expect("rooms", "Forces.* No call");
  assert.equal(await page.page.$("main img, main b"), null);
  assert.equal(await page.page.evaluate(() => document.documentElement.scrollWidth), phone.width);
  await page.screenshot("campus-phone");

  await campus.relays[1].run.stop();
  await page.expect("relay-2", "^warning .*Down");
  await page.expect(`lecture-${physics.id}`, "^warning .*Relay 2 .down");
  await page.page.type("#filter", "Relay 3");
  await page.expect("hosts", "^ relay-3 (?!.*relay-)");
  await page.expect("now", "physics");
  await page.page.locator("#filter").fill("law");
  await page.expect("now-foot", "None");
  await page.page.reload();
  await page.page.locator("#now a").click();
  await page.page.waitForSelector("#campus:not([hidden])");
  await page.expect("relay-2", "Down");
  assert.equal(await page.text("stream"), `physics: ${title}`);
  await campus.run("lecture", "end", physics.id);
  await page.expect("freshness", "no open lecture");
  await Promise.all([page.page.waitForNavigation(), page.page.click("#campus")]);
  await page.expect(`lecture-${physics.id}`, "^neutral .*Ended");
  await page.expect("ended", "physics .* It was ended early");
  assert.doesNotMatch(await page.text("next"), /physics/);

  await campus.control.run.stop();
  await page.expect("freshness", "control service does not answer");
  assert.equal(await page.page.$("#findings .good"), null);
  assert.deepEqual(await page.seen("errors"), []);
});

scopedTest(
  "the page of a lecture whose input cannot be opened has its name and the reason",
  async (scope) => {
    const campus = await startCampus(scope);
    const art = await campus.book("art", { title: "Fresco", input: "/nonexistent/fresco.mkv" });
    const page = await FleetPage.show(scope, campus.page);
    await page.expect(`lecture-${art.id}`, "^bad ");
    await page.expectFinding(
      "lectures",
      "warning",
      "Cannot begin: art.*fresco.mkv: No such file or directory.$",
    );
    await page.screenshot("campus-cannot-begin");
    await page.page.goto(`http://${campus.page}/lecture?stream=art`);
    await page.expect("freshness", "Fresco.* has no running encoder.*fresco.mkv");
    assert.equal(await page.text("stream"), "art");
  },
);
