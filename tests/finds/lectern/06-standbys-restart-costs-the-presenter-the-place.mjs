#!/usr/bin/env node
// The presenter's ingest host is down for 7 s, and a second presenter calls the other one. The standby encoder crashes
// meanwhile, and the leader does not. The presenter calls again at once. CONTROL=1 lets no encoder crash.
import { execSync } from "node:child_process";
import { callFromHall, kit } from "./rig.mjs";

const { green, red, seenBy, sleep } = kit;

await kit.main(async (scope) => {
  const campus = await kit.rig.startCampus(scope, { ingests: 2 });
  const { id, link } = await campus.book("physics", { input: "" });
  const urls = (await campus.run("lecture", "keys", id)).match(/srt:\S+/g);
  const [own, other] = campus.ingests.map(({ address }) => urls.find((url) => url.includes(address)));
  const student = await kit.attend(scope, link);
  const sees = (colour) => async () => (await seenBy(student)) === `live, ${colour}`;
  const first = callFromHall(scope, own, red);
  await student.until("red", sees("red"));
  await sleep(4000);
  await campus.run("status", "--wait", 45);

  const brokeAt = Date.now();
  await campus.ingests[0].run.stop();
  await first.stop();
  callFromHall(scope, other, green);
  await student.until("green", sees("green"));
  const [authority, place] = campus.page.split("@");
  const headers = { Authorization: `Basic ${btoa(authority)}` };
  const { encoders } = await (await fetch(`http://${place}/lectures/${id}`, { headers })).json();
  const agent = campus.agents[encoders.find(({ state }) => state !== "leads").agent - 1];
  const standby = parseInt(execSync(`cat /proc/${agent.run.pid}/task/*/children`));
  if (!kit.isControl) process.kill(standby, "SIGKILL");
  await sleep(brokeAt + 7000 - Date.now());
  await campus.ingests[0].start();
  const seconds = (Date.now() - brokeAt) / 1000;
  if (seconds > 12) throw new Error("the restart took too long");
  let isHungUpOn = false;
  void callFromHall(scope, own, red).exited.then(() => (isHungUpOn = true));
  await sleep(12_000);
  const seen = await seenBy(student);
  const came = `the call ${isHungUpOn ? "was" : "was not"} hung up on, and the student has ${seen}`;
  return [seen === "live, red", `expected the presenter (red), back after ${seconds} s, to have the class; ${came}`];
});
