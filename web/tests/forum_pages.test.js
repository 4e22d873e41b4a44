// Questions and polls, as two students and their instructor see them.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { auditSizes, spoken } from "./rig/audit.js";
import { launch, Tab } from "./rig/browser.js";
import { startCampus } from "./rig/campus.js";
import { sideBySide } from "./rig/checks.js";
import { KeyboardTab, untilSaved } from "./rig/instructor.js";
import { makeFolder } from "./rig/processes.js";

const scopedTest = sideBySide(2);
// It has markup, a formula's sign, and the letters of the player's own keys.
const question = '=Is <img src="x"> a mass, or a square?';
const choices = ["Its <b>mass</b>", "Its speed", "Neither"];

async function check({ name }, tab, picture) {
  assert.deepEqual(await tab.seen("errors"), []);
  await tab.page.bringToFront();
  if (name === "chromium") await auditSizes(tab, `forum-${picture}`);
}

async function askAndUpvote(scene) {
  const { teacher, ada, guest } = scene;
  await ada.untilShown("#badge", /Live/);
  await ada.press("#stage", "q");
  await ada.untilShown("#who-sees", /instructor .* can see your name/s);
  await ada.type("#ask-text", "é".repeat(281));
  await ada.page.keyboard.press("Enter");
  await ada.untilShown("#ask-fault", /280 characters/);
  await ada.type("#ask-text", question);
  await ada.page.keyboard.press("Enter");
  await ada.untilShown("#asked .outcome", /^Your instructor has it/);
  assert.deepEqual(await ada.texts("#asked .text"), [question]);

  await teacher.untilShown("#questions .about", /ada-lovelace/);
  assert.deepEqual(await teacher.texts("#questions .text"), [question]);
  await guest.press("#forum-toggle");
  assert.deepEqual(await guest.texts("#questions li"), []);
  await teacher.press("#questions .approve");
  await guest.untilShown("#questions .text", /<img/);
  assert.doesNotMatch(await guest.page.content(), /lovelace/);
  await guest.press("#questions .upvote");
  await guest.untilShown("#questions li", /upvote is counted.*1$/s);
  await guest.page.keyboard.press("Escape");
  assert.deepEqual(await guest.texts("#forum"), []);
  await teacher.press("[value=waiting]", "ArrowRight");
  await teacher.untilShown("#questions .about", /1 upvote, 1 by a shared link/);
}

async function poll(scene) {
  const { name, campus, teacher, ada, guest } = scene;
  await teacher.press("#compose summary");
  await teacher.type("#poll-text", "What makes it fall?");
  await teacher.type("#poll-choices", choices[0]);
  await teacher.press("#open-poll");
  await teacher.untilShown("#polling .words", /^Refused: opening the poll.*2/);
  await teacher.type("#poll-choices", choices.join("\n"));
  await teacher.press("#open-poll");
  await teacher.untilShown("#polls .state", /^Open$/);

  await guest.untilShown("#poll-text", /What makes it fall/);
  assert.deepEqual(await guest.texts("#choices li"), choices);
  if (name === "chromium") assert.match(await spoken(guest), /A poll is open: What makes it fall/);
  await check(scene, guest, "poll");
  await guest.press("#choices li:nth-child(2) input", " ");
  await guest.press("#poll-send button");
  await guest.untilShown("#poll-outcome", /counted: Its speed/);
  await teacher.untilShown("#polls .about", /^1 answer\. 1 came by a shared link/);

  // With control down an answer is pending, also after a reload, and is then counted once.
  await ada.untilShown("#poll-text", /What makes it fall/);
  await campus.control.run.stop("SIGKILL");
  await ada.press("#choices input", " ");
  await ada.press("#poll-send button");
  await ada.untilShown("#poll-outcome", /^Pending/);
  await ada.page.reload();
  await ada.press("#forum-toggle");
  await ada.untilShown("#poll-outcome", /^Pending/);
  await check(scene, ada, "pending");
  await campus.control.start();
  await ada.untilShown("#poll-outcome", /counted: Its <b>mass/);
  assert.deepEqual(await ada.texts("#choices li"), choices, "the class sees no totals yet");
  await teacher.untilShown("#polls .count", /^1 \(50%\)\n1 \(50%\)\n0 \(0%\)$/);
  await check(scene, teacher, "instructor");

  await teacher.press("#polls .share");
  await ada.untilShown("#choices .count", /^1 \(50%\)\n1 \(50%\)\n0 \(0%\)$/);
  await check(scene, ada, "results");
}

for (const name of ["chromium", "firefox"]) {
  scopedTest(`in ${name} students ask, upvote and answer, and their instructor moderates`, async (scope) => {
    const campus = await startCampus(scope, { relays: 2, attendanceDays: 30 });
    const { link } = await campus.book("physics", { title: "Forces and motion" });
    const linkFor = (...more) => campus.run("ticket", "--stream", "physics", ...more);
    const downloads = makeFolder(scope);
    const browser = await launch(scope, name, { downloads });
    const open = async (url) => new KeyboardTab((await Tab.open(browser, url)).page);
    const [teacher, guest] = [await open(await linkFor("--instructor")), await open(link)];
    const ada = await open(await linkFor("--for", "ada-lovelace"));
    await ada.reach("#forum-toggle");
    const scene = { name, campus, teacher, ada, guest };
    await askAndUpvote(scene);
    await poll(scene);

    await teacher.press("#questions-csv");
    assert.match(readFileSync(await untilSaved(downloads, "questions.csv"), "utf8"), /"'=Is <img src=""x"">/);
    await teacher.press("#answers-csv");
    assert.match(readFileSync(await untilSaved(downloads, "answers.csv"), "utf8"), /ada-lovelace/);
    await teacher.press("#questions .answer");
    await teacher.press("#polls .remove");
    await teacher.press("#really");
    await ada.untilShown("#questions li, #poll", /^$/);
    await campus.run("revoke", "--student", "ada-lovelace");
    await ada.untilShown("#ask", /^$/);
  });
}
