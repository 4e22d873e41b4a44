// A day on a campus, as its instructors, its students and its operator live it.
import assert from "node:assert/strict";
import { setPriority } from "node:os";
import { launch, Tab } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { scopedTest } from "./rig/checks.js";
import { makePlatform, openWindow } from "./rig/platform.js";
import {
  drawScreen,
  fleetsGapAfter,
  Presenter,
  presenterArgs,
  readScreenClock,
  untilColour,
} from "./rig/presenter.js";
import { start } from "./rig/processes.js";

const [red, blue, green] = ["#c03020", "#2040c0", "#20a040"];
const [mostGapMs, mostRevocationMs] = [250, 5000];

// It judges real time, beside tests that do not.
try {
  setPriority(-10);
} catch {
  console.warn("Only root can put this test ahead of the others.");
}

/** Runs in a student's page. Notes whether each picture is mostly red, green or blue. */
function noteHues() {
  window.hues = new Set();
  const pen = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  addEventListener("holdfast:picture", ({ detail }) => {
    pen.drawImage(detail.image, -20, -100);
    const parts = [...pen.getImageData(0, 0, 1, 1).data].slice(0, 3);
    if (Math.max(...parts) > 128)
      window.hues.add(["red", "green", "blue"][parts.indexOf(Math.max(...parts))]);
  });
}

const huesOf = ({ frame }) => frame.evaluate(() => [...window.hues]);

async function openCampus(scope) {
  const platform = await makePlatform(scope);
  const campus = await startCampus(scope, { platform, ingests: 3, rtmp: true });
  const browser = await launch(scope, "chromium", { args: presenterArgs, thirdPartyCookies: false });
  async function book(stream) {
    const lecture = await campus.book(stream, { input: "" });
    await campus.run("course", "link", `course-${stream}`, "--stream", stream);
    return lecture;
  }
  async function signIn(person, stream, role) {
    return platform.visit(await browser.createBrowserContext(), person, `course-${stream}`, role, [
      readScreenClock,
      noteHues,
    ]);
  }
  async function teach(stream, colour) {
    const course = await signIn(`teacher-of-${stream}`, stream, "Instructor");
    await course.screenshot("instructor");
    await course.frame.waitForFunction(
      () => document.querySelector("time")?.textContent.endsWith("UTC") === false,
    );
    const presenter = new Presenter(await openWindow(course, "/present"));
    await presenter.page.waitForSelector("#share");
    await presenter.page.evaluate(drawScreen, colour);
    await presenter.press("share");
    await presenter.untilState("live");
    return presenter;
  }
  return { campus, browser, book, signIn, teach };
}

function sendFromHall(scope, address, lecture, key) {
  const picture = `color=${blue}:size=320x180:rate=30,format=rgb24,scale=out_color_matrix=bt709`;
  const coding = "-c:v libx264 -tune zerolatency -g 30 -threads 1 -pix_fmt yuv420p -colorspace bt709 -f flv";
  const args = `-v error -re -f lavfi -i ${picture} -f lavfi -i sine ${coding}`.split(" ");
  return start(scope, "ffmpeg", [...args, `rtmp://${address}/${lecture}?key=${key}`]);
}

/** Gives those that the page sends to, once each copies it to both encoders. */
function untilTwoHosts({ ingests }, presenter) {
  const copies = ({ run }) =>
    run.log.split("as the presenter's page").at(-1).split("is copied to").length - 1;
  return presenter.until("two hosts", async () => {
    const used = await presenter.hosts();
    const hosts = ingests.filter((host) => used.includes(host.address) && !host.isLost && copies(host) >= 2);
    return hosts.length === 2 && hosts;
  });
}

async function loseUnseen(host, student, presenter) {
  await student.watch();
  host.isLost = true;
  const gapMs = await fleetsGapAfter(student, () => process.kill(host.run.pid, "SIGKILL"), [
    student,
    presenter,
  ]);
  const finding = `without ${host.name} the screen stood for ${gapMs} ms`;
  assert.ok(gapMs <= mostGapMs, finding);
  return finding;
}

/** `guest` came by the link of the stream's `former` lecture. */
async function teachOnTheSameStream({ campus, browser, book, signIn, teach }, former, guest) {
  const { id } = await book("physics");
  const [presenter, bea] = await Promise.all([teach("physics", green), signIn("bea", "physics")]);
  await untilColour(bea, green);
  const again = await Tab.open(await browser.createBrowserContext(), former.link);
  await Promise.all([again.untilState("ended"), guest.untilState("ended"), bea.watch()]);
  assert.equal((await fetch(`${former.link.replace("#", "join?")}&lecture=${id}`)).ok, false);
  assert.deepEqual(
    [await again.pictures(), await huesOf(guest), await huesOf(bea)],
    [[], ["red"], ["green"]],
  );
  await campus.run("revoke", "--student", "teacher-of-physics").catch(
    // It cannot confirm that for the ingest hosts that were lost.
    () => undefined,
  );
  await presenter.page.bringToFront();
  await presenter.untilState("revoked");
}

/** With a ticket of another course, to present and to watch. Gives a new page with that ticket. */
async function tryToGetIn(scope, { browser }, student, { id }, rtmp) {
  const [page, ticket] = student.frame.url().split("#ticket=");
  assert.notEqual((await sendFromHall(scope, rtmp, id, ticket).exited)[0], 0);
  const intruder = await Presenter.open(
    await browser.createBrowserContext(),
    `${page}present#${id}.${ticket}`,
  );
  await intruder.untilState("bad-link");
  const again = await Tab.open(
    await browser.createBrowserContext(),
    `${page}?stream=chemistry#ticket=${ticket}`,
  );
  await again.untilState("ticketEarly");
  assert.equal((await fetch(`${page}join?ticket=${ticket}&lecture=${id}`)).ok, false);
  return again;
}

scopedTest("a teaching day", async (scope, note) => {
  const day = await openCampus(scope);
  const { campus, book, signIn, teach } = day;

  // Two lectures at once: physics from the page, and maths from a hall by RTMP.
  const physics = await book("physics");
  const maths = await book("maths");
  const presenter = await teach("physics", red);
  const pagesHosts = await untilTwoHosts(campus, presenter);
  const { rtmp } = campus.ingests.find((host) => !pagesHosts.includes(host));
  sendFromHall(scope, rtmp, maths.id, maths.presenterLink.split(".").at(-1));

  // Launch and watch.
  const [ada, eve, max] = await Promise.all([
    signIn("ada", "physics"),
    signIn("eve", "physics"),
    signIn("max", "maths"),
  ]);
  await Promise.all([untilColour(ada, red), untilColour(eve, red), untilColour(max, blue)]);
  const guest = await Tab.open(await day.browser.createBrowserContext(), physics.link, {
    inPage: [noteHues],
  });
  await Promise.all([ada, eve, max, guest].map((student) => student.watch()));

  // Revoke.
  const revokedAt = Date.now();
  await campus.run("revoke", "--student", "eve");
  await eve.untilState("ticketRevoked");
  const watchedOnMs = (await eve.pictures()).at(-1).at - revokedAt;
  note(`a revoked student saw ${watchedOnMs} ms more, and had been told after ${Date.now() - revokedAt} ms`);
  assert.ok(watchedOnMs < mostRevocationMs);
  assert.match(await (await signIn("eve", "physics")).frame.content(), /has been withdrawn/);

  // Lose each host that the page began with.
  for (const host of pagesHosts) {
    await untilTwoHosts(campus, presenter);
    note(await loseUnseen(host, ada, presenter));
  }

  // End one, and start the next, which the first class cannot see.
  await presenter.page.bringToFront();
  await presenter.end();
  await ada.untilState("ended");
  const chemistry = await book("chemistry");
  const [, carl] = await Promise.all([teach("chemistry", green), signIn("carl", "chemistry")]);
  await untilColour(carl, green);

  const again = await tryToGetIn(scope, day, ada, chemistry, rtmp);
  await Promise.all([carl.watch(), max.watch()]);
  assert.deepEqual(await again.pictures(), []);
  assert.equal((await ada.look()).state, "ended");
  assert.deepEqual(await Promise.all([ada, eve, max, carl].map(huesOf)), [
    ["red"],
    ["red"],
    ["blue"],
    ["green"],
  ]);
  await teachOnTheSameStream(day, physics, guest);
});
