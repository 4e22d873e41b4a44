// What the presenter's page says before a lecture's start and after its end.
import assert from "node:assert/strict";
import { auditSizes, spoken } from "./rig/audit.js";
import { launch, Tab } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { scopedTest } from "./rig/checks.js";
import { Presenter, presenterArgs, untilColour } from "./rig/presenter.js";
import { until } from "./rig/processes.js";

const [red, green] = ["#c03020", "#20a040"];

function setUp(scope, options) {
  return Promise.all([
    startCampus(scope, { relays: 1, ...options }),
    launch(scope, "chromium", { args: presenterArgs }),
  ]);
}

function untilSpoken(tab, pattern) {
  const read = () => spoken(tab);
  return until(pattern, async () => pattern.test(await read()), read);
}

function clockAt({ page }, time) {
  return page.evaluate((text) => new Date(text).toLocaleTimeString([], { timeStyle: "short" }), time);
}

scopedTest("a lecture that follows another opens at that one's end, and its page says so", async (scope) => {
  const [campus, browser] = await setUp(scope);
  // The one before may be open already, or not yet.
  for (const [stream, from] of Object.entries({ law: -5, art: 120 })) {
    const before = await campus.book(stream, { from, until: from + 10, input: "" });
    const { presenterLink } = await campus.book(stream, { from: from + 10.1, input: "" });
    const presenter = await Presenter.open(browser, presenterLink, red);
    // A host that a page has not asked for 5 s forgets the booking, and must ask control again.
    const opens = await clockAt(presenter, before.until);
    await presenter.untilText("until", new RegExp(`^Opens .*${opens}, when the lecture before it ends`));
    await presenter.press("share");
    await presenter.untilState("early");
    await untilSpoken(presenter, /Students see and hear nothing until .*\d.*waits for the one before/);
    await presenter.untilText("countdown", from < 0 ? /^Live in [45]:\d\d$/ : /^$/);
    assert.equal(await presenter.page.$("#start:not([hidden])"), null);
    await auditSizes(presenter, `presenter-follows-${stream}`);

    await presenter.page.reload();
    await presenter.untilState("reloaded");
    assert.match(await presenter.text("advice"), /must ask you again\. Students see and hear nothing/);
    await presenter.page.close();
  }
});

scopedTest("a reloaded page tells of another presenter, or else of students who wait", async (scope) => {
  const [campus, browser] = await setUp(scope);
  const { link, presenterLink } = await campus.book("law", { input: "" });
  const first = await Presenter.open(browser, presenterLink, red);
  await first.press("share");
  await first.untilState("live");
  const student = await Tab.open(await browser.createBrowserContext(), link);
  await untilColour(student, red);
  await first.page.reload();
  await first.untilText("advice", /Your students are waiting/);
  assert.equal(await first.text("warning"), "");

  const second = await Presenter.open(browser, presenterLink, green);
  await second.press("share");
  if (
    (await second.until("an answer", async () => /taken|live/.exec((await second.look()).state)?.[0])) ===
    "taken"
  )
    await second.press("share");
  await untilColour(student, green);
  await first.page.bringToFront();
  await first.page.reload();
  await first.untilText("warning", /Someone else is presenting/);
  assert.doesNotMatch(await spoken(first), /students are waiting/);
  await auditSizes(first, "presenter-reloaded");
});

scopedTest("no warning hides another, and the end is told with the lecture's title", async (scope) => {
  const [campus, browser] = await setUp(scope, { recorders: 1 });
  const booking = { from: -2, until: 4, input: "", title: "Torts", record: true };
  const { presenterLink, from } = await campus.book("law", booking);
  const presenter = await Presenter.open(browser, presenterLink, red);
  await presenter.page.evaluate(() => {
    navigator.mediaDevices.getUserMedia = () => Promise.reject(new DOMException("", "NotAllowedError"));
    window.badges = new Set();
    const note = () => window.badges.add(document.querySelector("header").innerText.replace(/\s+/g, " "));
    new MutationObserver(note).observe(document.body, { subtree: true, childList: true, attributes: true });
  });
  await presenter.press("share");
  await presenter.untilState("live");
  await presenter.untilText("warning", /cannot hear you/);
  assert.match(await spoken(presenter), /Screen only.*(cut off in.*cannot hear|cannot hear.*cut off in)/);
  await auditSizes(presenter, "presenter-two-warnings");

  const soon = new Date(Date.now() + 5000).toISOString().replace(/\.\d+/, "");
  await campus.run("lecture", "add", "--stream", "law", "--from", from, "--until", soon);
  await presenter.untilState("timed-out");
  const ended = (await presenter.page.evaluate(() => [...window.badges])).filter((each) =>
    /Ended/.test(each),
  );
  assert.ok(ended.length > 0);
  for (const header of ended) assert.match(header, /^Torts Booked until [^A-Z]*([AP]M )?Ended$/);
  assert.equal(await presenter.text("warning"), "");

  await campus.ingests[0].run.stop();
  await campus.ingests[0].start();
  for (const mark of ["#", "%23", "/%23"]) {
    const late = await Presenter.open(browser, presenterLink.replace("#", mark));
    await late.untilText("title", /^Torts$/);
    assert.match(await spoken(late), /booked time is over.*course's page/);
    assert.equal(await late.page.evaluate(() => location.pathname + location.hash), "/present");
    if (mark === "#") await auditSizes(late, "presenter-too-late");
  }
});

scopedTest("an early presenter is shown only from the start, or on pressing Start now", async (scope) => {
  const [campus, browser] = await setUp(scope);
  const { link, presenterLink, from } = await campus.book("law", { from: 10, input: "" });
  const presenter = await Presenter.open(browser, presenterLink, red);
  await presenter.untilText("until", /^Starts /);
  assert.equal(await presenter.text("share"), "Share screen");
  await presenter.press("share");
  await presenter.page.waitForSelector("#start:not([hidden])");
  assert.ok((await spoken(presenter)).includes(`nothing until ${await clockAt(presenter, from)}`));
  const student = await Tab.open(await browser.createBrowserContext(), link);
  await student.untilState("notStarted");
  await auditSizes(presenter, "presenter-early");
  assert.equal(await presenter.text("badge"), "Waiting");
  assert.deepEqual(await student.pictures(), []);
  await presenter.press("start");
  await Promise.all([presenter.untilState("live"), untilColour(student, red)]);
  await presenter.end();

  const art = await campus.book("art", { from: 0.5, input: "" });
  const punctual = await Presenter.open(browser, art.presenterLink, green);
  await punctual.press("share");
  await punctual.untilText("warning", /will see your screen.*within a minute/);
  await punctual.untilState("live");
  assert.ok(Date.now() >= Date.parse(art.from));
  assert.equal(await punctual.text("warning"), "");
});
