#!/usr/bin/env node
// A slip is cut while the lecture is on, and a student first comes 12 s later. CONTROL=1 posts no such caption.
import * as kit from "../clients/kit.mjs";

const { rig, sleep } = kit;

await kit.main(async (scope) => {
  const campus = await rig.startCampus(scope, { relays: 2, recorders: 1 });
  const { id, link } = await campus.book("law", { input: "lavfi:testsrc=s=320x180", record: true });
  const [, token] = /caption\S* +(\S+)/.exec(await campus.run("lecture", "keys", id));
  const post = (body) =>
    fetch(`http://127.0.0.1:${campus.fronts[0].viewer_port}/captions`, { method: "POST", headers: { Authorization: `Bearer ${token}` }, body });
  await sleep(8000);
  if (!kit.isControl) await post("The patient's name is private.");
  await sleep(14_000);
  await post("Back to the law.");
  kit.say(await campus.run("recording", "cut", id, "0:02", "0:12"));
  await sleep(12_000);
  const student = await rig.Tab.open(await kit.browser(scope), link);
  await student.watch();
  await student.page.keyboard.press("t");
  const text = () => student.page.evaluate(() => document.body.textContent);
  await student.until("the transcript", async () => (await text()).includes("Back to the law."));
  const isShown = (await text()).includes("name is private");
  return [!isShown, `a newcomer's transcript ${isShown ? "has" : "lacks"} the caption that was cut`];
});
