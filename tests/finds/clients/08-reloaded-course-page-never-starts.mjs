#!/usr/bin/env node
// A student watches a lecture to its end by a course link, and reloads that tab early for the course's next lecture.
// CONTROL=1 opens the link in a new tab.
import { browser, comesTrue, isControl, main, rig, say, sleep } from "./kit.mjs";

await main(async (scope) => {
  const campus = await rig.startCampus(scope);
  const first = await campus.book("physics");
  const link = await campus.run("ticket", "--stream", "physics", "--valid", "120d");
  const chromium = await browser(scope);
  let student = await rig.Tab.open(chromium, link);
  await student.untilState("live");
  await campus.run("lecture", "end", first.id);
  await student.untilState("ended");
  await sleep(3000);

  await campus.book("physics", { from: 15.25 });
  if (isControl) student = await rig.Tab.open(chromium, link);
  else await student.page.reload();
  await sleep(4000);
  say("before the next lecture opens, the page says", (await student.look()).state);
  const isOpen = async () => / open /.test(await campus.run("lecture", "list"));
  if (!(await comesTrue(isOpen, 30))) throw new Error("the next lecture did not open");
  const isIn = async () => !["ended", "ticketEarly"].includes((await student.look()).state);
  const hasJoined = await comesTrue(isIn, 40);
  const words = (await student.page.$eval("body", (body) => body.innerText)).replace(/\s+/g, " ");
  return [hasJoined, `expected the page to join the next lecture by itself; it says: ${words}`];
});
