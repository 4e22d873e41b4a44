#!/usr/bin/env node
// A guest takes over from a hall, whose encoder goes on calling. The guest's network is then cut for 1.6 s, up to
// three times. CONTROL=1 switches the hall off first.
import { execFileSync } from "node:child_process";
import { callFromHall, kit } from "./rig.mjs";

const { green, red, seenBy, sleep } = kit;

await kit.main(async (scope) => {
  const campus = await kit.rig.startCampus(scope, { ingests: 2 });
  const { id, link, presenterLink } = await campus.book("physics", { input: "" });
  const [url] = /srt:\S+/.exec(await campus.run("lecture", "keys", id));
  const student = await kit.attend(scope, link);
  const until = (colour) => student.until(colour, async () => (await seenBy(student)) === `live, ${colour}`);
  let isHallOn = true;
  void (async () => {
    for (; isHallOn; await sleep(1000)) await callFromHall(scope, url, green).exited;
  })();
  await until("green");
  const guest = await kit.present(scope, presenterLink, red, "taken");
  scope.defer(() => (isHallOn = false));
  await guest.press("share");
  await until("red");
  isHallOn = !kit.isControl;
  await sleep(5000);

  const ports = campus.ingests.map(({ address }) => address.split(":")[1]);
  const rules = `tcp dport { ${ports} } drop; tcp sport { ${ports} } drop;`;
  let [seen, count] = ["live, red", 0];
  for (; count < 3 && seen === "live, red"; count++) {
    const began = Date.now();
    execFileSync("nft", [`table inet cut { chain in { type filter hook input priority 0; ${rules} }; }`]);
    await sleep(1600);
    execFileSync("nft", ["delete table inet cut"]);
    kit.say(`the outage took at most ${Date.now() - began} ms`);
    await sleep(10_000);
    seen = await seenBy(student);
  }
  const came = `10 s after outage ${count} the student has ${seen}, and the page says ${(await guest.look()).state}`;
  return [seen === "live, red", `expected the guest (red) to keep the class; ${came}`];
});
