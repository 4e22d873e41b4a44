// A course's link over two lectures: the way to a recording, to the next lecture, and to the sound alone.
import assert from "node:assert/strict";
import { audit, auditSizes, spoken } from "./rig/audit.js";
import { launch, Tab } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { postCaption } from "./rig/captions.js";
import { scopedTest } from "./rig/checks.js";
import { makeClapper } from "./rig/media.js";
import { until } from "./rig/processes.js";
import { Rewinder } from "./rig/replay.js";

const phone = { width: 360, height: 640 };
// It stays on for 17 s.
const line = "The force is the mass times the acceleration. ".repeat(5).trim();

async function listenAndReload(tab) {
  await tab.page.waitForSelector("#sound-only:not([hidden])");
  for (const key of ["m", "a"]) await tab.page.keyboard.press(key);
  await tab.untilText("headline", /sound is off/);
  await tab.page.reload();
  await tab.untilState("listening");
  await tab.page.keyboard.press("a");
  await tab.watch(1);
}

async function pauseUnderACaption(tab, post) {
  await post(line);
  await tab.untilText("captions", /force/);
  const [live, paused] = await tab.page.evaluate(() =>
    ["pause", "go-live"].map((id) => {
      const { textContent } = document.getElementById("captions");
      document.getElementById(id).click();
      return textContent;
    }),
  );
  assert.equal(paused, live);
  await tab.untilText("captions", /force/);
}

async function checkPhone(tab) {
  // The bar fades after 3 s. The audit would then judge half-faded colours, or pass the bar over.
  await tab.page.hover("#recorded");
  await tab.page.waitForFunction(() => getComputedStyle(document.getElementById("bar")).opacity === "1");
  await tab.page.hover("#badge");
  await tab.screenshot("phone-bar");
  await audit(tab, "on a phone");
  assert.equal(await tab.page.$("#player.idle"), null);
  const widths = await tab.page.$$eval("#bar button:not([hidden]), #time", (all) =>
    all.map((each) => [each.id, each.offsetWidth]),
  );
  assert.deepEqual(
    widths.filter(([id, width]) => width < (id === "time" ? 1 : 44)),
    [],
  );
}

async function watchThePastLecture(tab) {
  await tab.page.keyboard.press("l");
  await tab.untilText("recordings", /^Watch the recording: .*Forces$/);
  await tab.page.waitForSelector("#player.choosing #recordings button", { visible: true });
  await tab.screenshot("earlier");
  await tab.page.focus("#recordings button");
  await tab.page.keyboard.press("Escape");
  await tab.page.waitForSelector("#recordings", { hidden: true });
  assert.equal(await tab.page.evaluate(() => document.activeElement.id), "earlier");
  await tab.page.keyboard.press("Enter");
  await tab.page.waitForSelector("#player.choosing #recordings button", { visible: true });
  await tab.page.click("#recordings button");
  await tab.untilAt(0, Infinity);
  await tab.page.keyboard.press("k");
  await tab.untilState("replayPaused");
  await tab.page.waitForSelector("#transcript-toggle:not([hidden])");
  await tab.page.keyboard.press("r");
  await (await tab.page.waitForSelector("#transcript li button")).click();
  assert.equal(await tab.page.evaluate(() => document.activeElement.id), "stage", "so Space pauses");
  await tab.seek(6);
  await tab.page.waitForFunction(() => history.state.place?.atS >= 4);
  await tab.page.evaluateOnNewDocument(() =>
    addEventListener("seeked", ({ target }) => (window.beganAtS ??= target.currentTime), true),
  );
  await tab.page.reload();
  await tab.page.waitForFunction(() => window.beganAtS >= 4);
  assert.match(await tab.page.title(), /\d{4}.* · Forces$/);
}

async function reloadWithNoRecordingToReturnTo(tab) {
  await tab.page.evaluateOnNewDocument(() =>
    history.replaceState({ ...history.state, place: { lecture: "00000000000000ff", atS: 4 } }, ""),
  );
  await tab.page.reload();
  await tab.watch(1);
  await tab.page.waitForFunction(() => history.state.place === undefined);
}

async function startCourse(scope) {
  const [campus, input, browser] = await Promise.all([
    startCampus(scope, { recorders: 1, relays: 1 }),
    makeClapper(scope, 300),
    launch(scope),
  ]);
  const { id } = await campus.book("physics", { input, title: "Forces", record: true, from: -1 });
  const link = await campus.run("ticket", "--stream", "physics");
  return { campus, browser, id, link };
}

scopedTest(
  "a recording has its name and its end, and one that cannot be reached is missed",
  async (scope) => {
    const { campus, browser, id, link } = await startCourse(scope);
    const tab = await Rewinder.open(browser, link);
    await tab.untilLength(12);
    await campus.run("lecture", "end", id);
    await (await tab.page.waitForSelector("#recordings button", { visible: true })).click();
    await tab.untilAt(0, Infinity);
    await tab.page.waitForFunction(() => history.state.place);
    await tab.page.reload();
    await tab.untilText("stream", /\d{4}.* · Forces$/);
    await tab.untilAt(0, Infinity);
    if (await tab.video("paused")) await tab.page.keyboard.press("k");
    await tab.untilText("badge", /^Ended$/);
    assert.match(await spoken(tab), /^The recording has ended/);
    await auditSizes(tab, "recording-ended");
    await tab.page.keyboard.press("k");
    await tab.untilAt(0, 4);
    await tab.untilState("replay");

    await campus.recorders[0].run.stop();
    const late = await Tab.open(await browser.createBrowserContext(), link);
    await late.untilText("advice", /Recordings cannot be reached just now/);
    await auditSizes(late, "recordings-unreachable");
    await campus.recorders[0].start();
    await late.page.waitForSelector("#recordings button", { visible: true });
    assert.doesNotMatch(await spoken(late), /cannot be reached/);
  },
);

scopedTest("a course's link leads from one lecture to the next, and back", async (scope) => {
  const { campus, browser, id, link } = await startCourse(scope);
  const tab = await Rewinder.open(browser, link, { viewport: phone });
  await tab.watch(1);
  await listenAndReload(tab);
  await tab.untilLength(12);
  const [, token] = /^caption.* (\S+)$/m.exec(await campus.run("lecture", "keys", id));
  await pauseUnderACaption(tab, (text) =>
    until(
      "a caption",
      async () => (await postCaption(new URL("/", link).href, text, { Authorization: `Bearer ${token}` })).ok,
    ),
  );
  await checkPhone(tab);

  await campus.run("lecture", "end", id);
  await tab.page.waitForSelector("#recordings button", { visible: true });
  assert.equal(await tab.text("advice"), "");
  const late = await Rewinder.open(await browser.createBrowserContext(), link);
  await late.untilText("headline", /^No lecture is on now$/);
  await late.page.close();

  await campus.book("physics");
  await tab.until("the way to the next", () => tab.page.$("#reload:not([hidden])"));
  await tab.page.evaluate(() => localStorage.setItem("holdfast-sound-only", '{"on":true}'));
  await Promise.all([tab.page.waitForNavigation(), tab.page.click("#reload")]);
  await tab.untilText("headline", /no sound/);
  await tab.page.keyboard.press("a");
  await tab.watch(1);
  await tab.page.waitForSelector("#earlier:not([hidden])");
  await watchThePastLecture(tab);
  assert.deepEqual(await tab.seen("errors"), []);
  await reloadWithNoRecordingToReturnTo(tab);
  assert.deepEqual(await tab.seen("errors"), []);
});
