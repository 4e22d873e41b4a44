// The instructor's page on a campus. operations.instructor has all that its link may not do.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { auditSizes, spoken } from "./rig/audit.js";
import { launch, observe, Tab } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { postCaption } from "./rig/captions.js";
import { sideBySide } from "./rig/checks.js";
import { KeyboardTab, untilSaved } from "./rig/instructor.js";
import { makePlatform, openWindow } from "./rig/platform.js";
import { makeFolder, until } from "./rig/processes.js";

const scopedTest = sideBySide(2);
const title = "Forces <b>& motion</b>";
// Its eight columns count the seconds in binary.
const clock =
  "lavfi:color=s=8x2:r=15,format=yuv420p,geq=lum='16+219*mod(floor(T/pow(2,X)),2)':cb=128:cr=128," +
  "scale=320:180:flags=neighbor,setsar=1";

/** The number that each picture of the file shows, or of the span that FFmpeg's options name. */
function countsIn(film, ...span) {
  const filter = [
    "-vf",
    "scale=8:1:flags=area,format=gray",
    "-fps_mode",
    "passthrough",
    "-enc_time_base",
    "-1",
  ];
  const bits = execFileSync("ffmpeg", [
    "-v",
    "error",
    "-xerror",
    "-i",
    film,
    ...span,
    ...filter,
    "-f",
    "rawvideo",
    "-",
  ]);
  return Array.from({ length: bits.length / 8 }, (_, at) =>
    [...bits.subarray(8 * at, 8 * at + 8)].reduce((sum, level, bit) => sum + (level > 128) * 2 ** bit, 0),
  );
}

async function recordingsFor(campus, link) {
  const answer = await fetch(`${campus.recorders[0].url}/recordings?ticket=${link.split("#ticket=")[1]}`);
  return (await answer.json()).recordings;
}

async function check(tab, browserName, name) {
  assert.deepEqual(await tab.frame.evaluate(() => window.seen.errors), []);
  if (browserName === "chromium") await auditSizes(tab, `instructor-${name}`);
}

async function extend({ tab, campus, lecture }) {
  await tab.press("#extend");
  await tab.untilShown("#booking .words", /It now ends at/);
  const later = new Date(Date.parse(lecture.until) + 600_000).toISOString().replace(/\.\d+/, "");
  assert.equal((await campus.api(`/lectures/${lecture.id}`)).until, later);
  await tab.press("#extend");
  await tab.untilShown("#booking .words", /Refused: extending it .* has a lecture from \d+:\d\d/);
}

/** Gives the file of a download from before the cut. */
async function hideAndCut({ tab, name, campus, lecture, downloads }) {
  await tab.press("#hide");
  await tab.untilShown("#recording .words", /It is hidden/);
  assert.deepEqual(await recordingsFor(campus, lecture.link), []);
  await tab.press("#play");
  await until("the hidden recording", () => tab.page.$eval("#replay", (video) => video.currentTime > 1));
  await tab.press("#cut-from-here");
  assert.match(await tab.page.$eval("#cut-from", (field) => field.value), /^0:\d\d$/);
  await check(tab, name, "live");

  await tab.untilShown("#recording-state", /^(0:(1[89]|[2-5]\d)|[1-9]:\d\d) so far/);
  await tab.press("#download");
  const whole = await untilSaved(downloads, ".mp4");
  const { caption_token } = await campus.api(`/lectures/${lecture.id}/keys`, {});
  const post = () =>
    postCaption(lecture.link.split("#")[0], "After <the> cut.", {
      Authorization: `Bearer ${caption_token}`,
    });
  await until("the caption to be taken", async () => (await post()).ok);
  await tab.type("#cut-from", "0.03");
  assert.equal(
    await tab.page.$eval("#cut-from", (field) => field.validity.valid),
    false,
    "it would mean 0.03 s",
  );
  await tab.type("#cut-from", "0:03");
  await tab.type("#cut-until", "0:12");
  await tab.press("#cut");
  await tab.press("#really");
  await tab.untilShown("#recording .words", /0:03 to 0:12 is cut/);
  await tab.press("#hide");
  await tab.untilShown("#recording-state", /Students can play it. Cut: /);
  const [{ cuts }] = await recordingsFor(campus, lecture.link);
  assert.ok(cuts[0][0] <= 3 && cuts[0][1] >= 12, String(cuts));

  return whole;
}

async function switchRecording({ tab, name, campus, student }) {
  // While control is down, the order waits and the lecture is said to be recorded.
  await campus.control.run.stop("SIGKILL");
  await tab.press("#record");
  await tab.untilShown("#booking .words", /Pending: turning recording off\. .* keeps trying/);
  assert.match(await tab.text("recorded"), /^(Recording|Will be recorded|No recorder)$/);
  await check(tab, name, "pending");
  await campus.control.start();
  await tab.untilShown("#booking .words", /Recording is off/);
  await tab.untilShown("#recorded", /Not recorded/);
  if (name === "chromium") assert.match(await spoken(tab), /Not recorded.*Recording is off/);
  await student.until("the sign to go out", async () => (await student.status()).isRecorded === false);
  await tab.press("#record");
  await tab.untilShown("#booking .words", /Recording is on/);
  await student.until("the sign", async () => (await student.status()).isRecorded);
}

for (const name of ["chromium", "firefox"]) {
  scopedTest(`in ${name} an instructor extends, hides, cuts and downloads a lecture`, async (scope) => {
    const [platform, downloads] = [await makePlatform(scope), makeFolder(scope)];
    const campus = await startCampus(scope, { platform, recorders: 1, relays: 2, attendanceDays: 30 });
    const lecture = await campus.book("physics", { input: clock, record: true, title });
    await campus.book("physics", { from: 75, input: "", title: "Energy" });
    await campus.book("botany", { from: 75, title: "Ferns" });
    await campus.run("course", "link", "7", "--stream", "physics");
    const browser = await launch(scope, name, { downloads });
    const student = await Tab.open(
      browser,
      await campus.run("ticket", "--stream", "physics", "--for", "=ada"),
    );
    await student.watch();
    assert.equal(await student.text("stream"), title);

    const course = await platform.visit(browser, "mary", "7", "Instructor");
    const tab = new KeyboardTab(await openWindow(course, "/teach", "a[href*=teach]"));
    await tab.page.setViewport({ width: 1280, height: 800 });
    await tab.page.bringToFront();
    await tab.untilShown("#recorded", /^Recording$/);
    await tab.page.evaluate(observe);
    assert.deepEqual(await tab.texts("#title, nav .name"), [title, title, "Energy"]);
    assert.equal(await tab.page.evaluate(() => location.hash), "");

    const scene = { tab, name, campus, lecture, student, downloads };
    await extend(scene);
    const whole = await hideAndCut(scene);
    await switchRecording(scene);

    await campus.run("lecture", "end", lecture.id);
    await until("the mended copy", async () => / ready /.test(await campus.run("recording", "list")));
    // The relay that served the page is gone.
    await campus.relays[0].run.stop("SIGKILL");
    await tab.untilShown("#past .name", /Forces/);
    await tab.untilShown("#download", /^Download$/);
    await tab.press("#download");
    const counts = countsIn(await untilSaved(downloads, ".mp4"));
    const kept = (...span) => new Set(countsIn(whole, ...span).map((count) => counts.includes(count)));
    assert.deepEqual(
      [kept("-t", "0.5"), kept("-ss", "5.5", "-t", "4"), kept("-ss", "15.5")],
      [true, false, true].map((is) => new Set([is])),
    );
    assert.match(readFileSync(await untilSaved(downloads, ".vtt"), "utf8"), /After &lt;the&gt; cut/);
    await tab.press("#attendance");
    assert.match(readFileSync(await untilSaved(downloads, ".csv"), "utf8"), /^\ufeffstream,.*"'=ada"/s);
    await check(tab, name, "ended");

    await tab.press("#coming button");
    await tab.untilShown("#title", /Energy/);
    assert.match(await tab.page.$eval("#present", (link) => link.href), /\/present#/);
  });
}

scopedTest("a link that is no instructor's, or is revoked, shows nothing of the course", async (scope) => {
  const campus = await startCampus(scope, { relays: 2 });
  const { link } = await campus.book("physics", { title });
  const own = await campus.run("ticket", "--instructor", "--stream", "physics");
  const browser = await launch(scope);
  const open = async (url) => new KeyboardTab((await Tab.open(browser, url)).page);
  const student = await open(link.replace("/#", "/teach#"));
  await student.untilShown("#advice", /is for watching/);
  assert.doesNotMatch(await student.page.content(), /Forces/);
  await student.screenshot("instructor-refused");

  const tab = await open(own.replace("#", "%23"));
  await tab.untilShown("#title", /Forces/);
  await tab.page.reload();
  await tab.untilShown("#title", /Forces/);
  await campus.run("revoke", "--link", own);
  await tab.untilShown("#advice", /withdrawn/);
  assert.deepEqual(await tab.texts("#title"), []);
});
