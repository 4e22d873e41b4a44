// One lecture after another on one fleet. Physics is all red, and maths all blue.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { launch, Tab } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { sideBySide } from "./rig/checks.js";
import { startServer } from "./rig/fleet.js";
import { freePort, holdfast, makeFolder, sleep, start, until } from "./rig/processes.js";

const scopedTest = sideBySide(2);
const run = promisify(execFile);
const pictureOf = (colour) => ["-f", "lavfi", "-i", `color=${colour}:size=320x180:rate=30`];
const h264 = [
  "-c:v",
  "libx264",
  "-preset",
  "ultrafast",
  "-tune",
  "zerolatency",
  "-g",
  "30",
  "-pix_fmt",
  "yuv420p",
];

/** Runs in the page: notes the colour of every picture. */
function watchColours() {
  window.seen.colours = [];
  addEventListener("holdfast:picture", ({ detail }) => {
    const [red, , blue] = window.pixelOf(detail.image, 8, 8);
    const colour = red > blue ? "red" : "blue";
    if (colour !== window.seen.colours.at(-1)) window.seen.colours.push(colour);
  });
}

const present = (scope, colour, url) =>
  start(scope, "ffmpeg", ["-re", ...pictureOf(colour), ...h264, "-f", "mpegts", url]);

/** Each student has a window of their own, since a tab in the background paints nothing. */
const open = async (browser, link) =>
  Tab.open(await browser.createBrowserContext(), link, { inPage: [watchColours] });

/** An encoder and two relays, from a config file that knows nothing of lectures. */
async function startHall(scope, encoderArgs = []) {
  const config = join(makeFolder(scope), "fleet.toml");
  const place = async () => `127.0.0.1:${await freePort()}`;
  const [fleet, admin, srt, ...viewers] = await Promise.all(Array.from({ length: 5 }, place));
  writeFileSync(
    config,
    `fleet = { stream = "hall", encoder = "${fleet}", url = "http://${viewers[0]}" }
     access.signing_keys = ["${"0123456789abcdef".repeat(2)}"]
     encoder = { listen = "${fleet}", admin_listen = "${admin}", input = "srt://${srt}?mode=listener" }
     relays = { 1.listen = "${viewers[0]}", 2.listen = "${viewers[1]}" }`,
  );
  const serve = (...args) => startServer(scope, [...args, "--config", config]);
  const browser = await launch(scope);
  const hall = {
    startEncoder: async (...args) => (hall.encoder = await serve("encoder", ...args)),
    async start() {
      await hall.startEncoder(...encoderArgs);
      await hall.startRelays();
    },
    startRelays: async () =>
      (hall.relays = await Promise.all([1, 2].map((id) => serve("relay", "--id", id)))),
    kill: () => Promise.all([hall.encoder, ...hall.relays].map((server) => server.stop("SIGKILL"))),
    command: async (...args) => (await run(holdfast, [...args, "--config", config])).stdout.trim(),
    status: async () => (await fetch(`http://${admin}/status`)).json(),
    present: (colour) => present(scope, colour, `srt://${srt}`),
    open: (link) => open(browser, link),
  };
  await hall.start();
  return hall;
}

/** One stream of a campus, whose timetable begins and ends its lectures. */
async function startBookedHall(scope) {
  const [campus, browser] = await Promise.all([startCampus(scope), launch(scope)]);
  const at = (seconds) => new Date(Date.now() + 1000 * seconds).toISOString().replace(/\.\d+/, "");
  return {
    command: (...args) => campus.run(...args, "--stream", "hall"),
    open: (link) => open(browser, link),
    async book(from, until) {
      const [id] = (await this.command("lecture", "add", "--from", at(from), "--until", at(until))).split(
        " ",
      );
      const [url] = /srt:\/\/\S+/.exec(await campus.run("lecture", "keys", id));
      const link = await campus.run("ticket", "--lecture", id);
      return { id, link, present: (colour) => present(scope, colour, url) };
    },
  };
}

async function expectEndedAfter(tab, colours) {
  await tab.untilState("ended");
  assert.match(await tab.text("headline"), /has ended/);
  assert.equal((await tab.look()).picture, "none");
  assert.deepEqual(await tab.seen("colours"), colours);
}

async function expectToWatch(tab, colour) {
  await tab.watch();
  assert.deepEqual(await tab.seen("colours"), [colour]);
  return tab;
}

const offersNext = (tab) => tab.page.$eval("#reload", (button) => !button.hidden);

scopedTest("no page, pass or link of an ended lecture shows the next", async (scope) => {
  const hall = await startHall(scope);
  const courseLink = await hall.command("ticket", "--valid", "120d");
  const physicsLink = await hall.command("ticket", "--lecture", "current");
  let presenter = hall.present("red");
  const course = await expectToWatch(await hall.open(courseLink), "red");
  const once = await expectToWatch(await hall.open(physicsLink), "red");
  const mathsLink = await hall.command("ticket", "--lecture", "next");
  const early = await hall.open(mathsLink);
  await early.untilState("ticketEarly");

  await presenter.stop();
  await course.untilState("sourceDisconnected");
  presenter = hall.present("red");
  await course.watch();
  assert.ok(!(await course.seen("states")).includes("ended"), "a presenter who reconnects ends nothing");

  assert.match(await hall.command("lecture", "end"), /Lecture \w+01 of hall has ended/);
  for (const tab of [course, once]) await expectEndedAfter(tab, ["red"]);
  // The physics lecturer is still sending, and that is no part of the next lecture.
  await early.untilState("notStarted");
  await presenter.stop();
  await hall.command("status", "--wait", "20");

  await hall.command("lecture", "start");
  hall.present("blue");
  await expectToWatch(early, "blue");
  for (const tab of [course, once]) await expectEndedAfter(tab, ["red"]);
  await until("the seats to be free", async () => {
    const { members, guests } = (await hall.status()).fleet;
    return members + guests === 1;
  });
  assert.deepEqual([await offersNext(course), await offersNext(once)], [true, false]);
  await Promise.all([course.page.waitForNavigation(), course.page.click("#reload"), once.page.reload()]);
  await expectToWatch(course, "blue");
  await expectEndedAfter(once, []);
});

scopedTest(
  "a lecture stays ended through a restart of every server, for a page that slept",
  async (scope) => {
    const hall = await startHall(scope);
    const presenter = hall.present("red");
    const link = await hall.command("ticket", "--valid", "5s");
    const tab = await expectToWatch(await hall.open(link), "red");
    const pass = await tab.page.evaluate(() => history.state.pass);
    const devtools = await tab.page.createCDPSession();
    await devtools.send("Page.setWebLifecycleState", { state: "frozen" });
    await presenter.stop("SIGINT");
    await until("the hang-up", async () => (await hall.status()).source === "disconnected");
    await hall.command("lecture", "end");
    await hall.kill();

    await hall.start();
    await hall.command("lecture", "start");
    hall.present("blue");
    await expectToWatch(await hall.open(await hall.command("ticket")), "blue");
    await devtools.send("Page.setWebLifecycleState", { state: "active" });
    await expectEndedAfter(tab, ["red"]);
    for (const { viewer_port: port } of hall.relays)
      assert.equal((await fetch(`http://127.0.0.1:${port}/join?ticket=${pass}`)).status, 410);
  },
);

scopedTest("a lecture ends by itself once its presenter has been gone for long", async (scope) => {
  const hall = await startHall(scope, ["--ends-after-s", "8"]);
  const presenter = hall.present("red");
  const link = await hall.command("ticket");
  const tab = await expectToWatch(await hall.open(link), "red");
  await sleep(10_000);
  await tab.watch();
  await presenter.stop();
  await tab.untilState("sourceDisconnected");
  await expectEndedAfter(tab, ["red"]);
  await hall.command("status", "--wait", "20");
  const next = await hall.open(link);
  await next.untilState("notStarted");
  hall.present("blue");
  await expectToWatch(next, "blue");
  await expectEndedAfter(tab, ["red"]);
});

scopedTest("a recording that is played after another's end is another lecture", async (scope) => {
  const folder = makeFolder(scope);
  const [red, blue] = ["red", "blue"].map((colour) => join(folder, `${colour}.mkv`));
  await run("ffmpeg", [...pictureOf("red"), ...h264, "-t", "20", red]);
  await run("ffmpeg", [...pictureOf("blue"), ...h264, "-t", "90", blue]);
  const hall = await startHall(scope, ["--input", red]);
  const link = await hall.command("ticket");
  const tab = await expectToWatch(await hall.open(link), "red");
  await expectEndedAfter(tab, ["red"]);
  await until("the plan to say so", async () =>
    /end of its recording/.test(await hall.command("lecture", "list")),
  );
  await hall.encoder.stop("SIGTERM");
  await hall.startEncoder("--input", blue);
  await expectToWatch(await hall.open(link), "blue");
  await expectEndedAfter(tab, ["red"]);
});

scopedTest("a timetable parts two lectures that follow each other at once", async (scope) => {
  const hall = await startBookedHall(scope);
  const [first, second] = [await hall.book(-30, 40), await hall.book(42, 3600)];
  const presenter = first.present("red");
  const physics = await expectToWatch(await hall.open(first.link), "red");
  const maths = await hall.open(second.link);
  await expectEndedAfter(physics, ["red"]);
  await maths.untilState("notStarted");
  await presenter.stop();
  second.present("blue");
  await expectToWatch(maths, "blue");
  await expectEndedAfter(physics, ["red"]);
});

/** A page that goes on to the lecture's new id reloads itself. */
async function expectToGoOn(tab, begin) {
  await tab.untilState("notStarted");
  let hasReloaded = false;
  tab.page.once("load", () => (hasReloaded = true));
  await begin();
  await tab.until("the page to go on", () => hasReloaded);
  await expectToWatch(tab, "blue");
}

scopedTest("one who waits while the encoder is off is not told of last week's end", async (scope) => {
  const hall = await startHall(scope, ["--ends-after-s", "4"]);
  const presenter = hall.present("red");
  const physics = await expectToWatch(await hall.open(await hall.command("ticket")), "red");
  await Promise.all([hall.kill(), presenter.stop()]);
  await sleep(6000);
  await hall.startRelays();
  await expectToGoOn(await hall.open(await hall.command("ticket", "--valid", "5m")), async () => {
    await hall.startEncoder("--ends-after-s", "4");
    hall.present("blue");
  });
  await expectEndedAfter(physics, ["red"]);
});

scopedTest("one who waits before a booked lecture opens is let into it", async (scope) => {
  const hall = await startBookedHall(scope);
  // A stream has a link only once something is booked for it.
  await hall.book(7200, 9000);
  const tab = await hall.open(await hall.command("ticket"));
  await tab.untilState("ticketEarly");
  const lecture = await hall.book(600, 3600);
  const opened = new RegExp(`^${lecture.id} .* open `, "m");
  await until("it to open", async () => opened.test(await hall.command("lecture", "list")));
  await tab.untilState("notStarted");
  lecture.present("blue");
  await hall.command("lecture", "start", lecture.id);
  await expectToWatch(tab, "blue");
  const states = await tab.seen("states");
  assert.ok(states.includes("ticketEarly"), "a page that had no lecture yet needs no reload");
  assert.ok(!states.includes("ended"));
});
