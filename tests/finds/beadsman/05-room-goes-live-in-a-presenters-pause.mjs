#!/usr/bin/env node
// In a room, the instructor presses Pause, and then the laptop's lid is shut. CONTROL=1 books no room.
import { execFileSync } from "node:child_process";
import { readdirSync } from "node:fs";
import * as kit from "../clients/kit.mjs";

const { red, rig, say, seenBy, sleep } = kit;
const hall =
  "-v error -re -f lavfi -i color=0x20a040:s=512x288:r=15 -re -f lavfi -i sine -c:v libx264 -tune zerolatency " +
  "-threads 1 -pix_fmt yuv420p -g 15 -c:a aac -f mpegts";

await kit.main(async (scope) => {
  const campus = await rig.startCampus(scope, { relays: 2, recorders: 1 });
  const [address] = /srt:\S+/.exec(await campus.run("room", "add", "Main Hall"));
  rig.start(scope, "ffmpeg", [...hall.split(" "), address]);
  const { id, link, presenterLink, from, until } = await campus.book("law", { from: 5, input: "", record: true });
  if (!kit.isControl) await campus.run("lecture", "add", "--stream", "law", "--from", from, "--until", until, "--room", "Main Hall");
  const student = await kit.attend(scope, link);
  const presenter = await kit.present(scope, presenterLink, red, "early");
  await presenter.press("start");
  await rig.untilColour(student, red);
  await campus.run("lecture", "start", id);
  await sleep(5000);
  await presenter.press("pause");
  await rig.untilColour(student, kit.pauseCard);
  await sleep(3000);
  say("paused:", await seenBy(student));
  if (process.argv.includes("reload")) await presenter.page.reload();
  else process.kill(-presenter.page.browser().process().pid, "SIGSTOP");
  const isShown = await kit.comesTrue(async () => (await seenBy(student)).includes("green"), 20);
  say("then:", await seenBy(student));
  await sleep(6000);
  const [{ dir }] = campus.recorders;
  const film = `${dir}.mp4`;
  await rig.runToEnd(scope, rig.holdfast, ["export", `${dir}/${readdirSync(dir).find((each) => each === id)}`, "-o", film]);
  const pixels = execFileSync("ffmpeg", `-v error -i ${film} -vf fps=1,scale=1:1 -pix_fmt rgb24 -f rawvideo -`.split(" "));
  const seconds = pixels.filter((green, at) => at % 3 === 1 && green > 120).length;
  if (!process.argv.includes("reload")) process.kill(-presenter.page.browser().process().pid, "SIGCONT");
  return [!isShown, `in the pause the class ${isShown ? "gets" : "does not get"} the room, and ${seconds} s of it are recorded`];
});
