#!/usr/bin/env node
// The presenter's loudspeaker is gone for 1 s. The microphone and the network stay. CONTROL=1 leaves it alone.
// `spare` has a second loudspeaker throughout. `buttons` also tries each control of the page.
import { hears, kit, noteSound, option, startComputer } from "./rig.mjs";

const { red, rig, say, seenBy, sleep } = kit;

await kit.main(async (scope) => {
  const campus = await rig.startCampus(scope, { ingests: 2, relays: 2 });
  const { link, presenterLink } = await campus.book("physics", { input: "" });
  const student = await rig.Tab.open(await kit.browser(scope), link, { inPage: [noteSound] });
  const { browser, pactl } = await startComputer(scope);
  const presenter = await rig.Presenter.open(browser, presenterLink, red);
  await presenter.press("share");
  await presenter.untilState("live");
  await student.until("sound", () => hears(student));
  await sleep(3000);
  if (option("spare")) pactl("load-module", "module-null-sink");
  if (!kit.isControl) {
    pactl("unload-module", "0");
    await sleep(1000);
    pactl("load-module", "module-null-sink");
  }
  const look = async () => {
    const { state, warning } = await presenter.status();
    const sound = (await hears(student)) ? "sound" : "no sound";
    return `the student has ${await seenBy(student)}, ${sound}, and the page says ${state} ${warning}`.trim();
  };
  await sleep(10_000);
  const soon = await look();
  await sleep(45_000);
  const later = await look();
  if (option("buttons")) {
    for (const id of ["pause", "pause", "mute", "mute", "change"]) await presenter.press(id);
    await presenter.page.$eval("#microphones", (list) => list.onchange());
    await sleep(8000);
    say("after each control", await look());
  }
  const isRight = (line) => line.includes("live, red, sound");
  return [isRight(soon) && isRight(later), `expected picture and sound; after 10 s ${soon}; after 55 s ${later}`];
});
