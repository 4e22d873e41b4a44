#!/usr/bin/env node
// The presenter shares a steady tone while four other programs keep her core busy. CONTROL=1 starts none of them.
// `one` starts one. The first core is her computer's, and the others have the campus and the student.
import { execFileSync } from "node:child_process";
import { kit, option, startComputer } from "../cantor/rig.mjs";

const { red, rig, say, sleep } = kit;

function shareTone() {
  const share = navigator.mediaDevices.getDisplayMedia;
  navigator.mediaDevices.getDisplayMedia = async ({ audio }) => {
    const sound = await navigator.mediaDevices.getUserMedia({ audio });
    return new MediaStream([...(await share()).getTracks(), ...sound.getTracks()]);
  };
  const { createMediaStreamSource } = AudioContext.prototype;
  AudioContext.prototype.createMediaStreamSource = function (stream) {
    return createMediaStreamSource.call((window.mixer = this), stream);
  };
}

function countClicks() {
  const heard = (window.heard = { packets: 0, concealed: 0, broken: 0 });
  const turn = (2 * Math.PI * 440) / 48000;
  let last;
  window.Worker = class extends Worker {
    constructor(...args) {
      super(...args);
      this.addEventListener("message", ({ data: { sound } }) => {
        if (!sound) return;
        heard.packets++;
        if (sound.concealed) return void (heard.concealed++, (last = undefined));
        const wave = sound.channels[0];
        let [re, im] = [0, 0];
        wave.forEach((sample, at) => {
          const weight = (2 * sample * (1 - Math.cos((2 * Math.PI * at) / wave.length))) / wave.length;
          re += weight * Math.cos(turn * at);
          im -= weight * Math.sin(turn * at);
        });
        const now = { phase: Math.atan2(im, re), level: Math.hypot(re, im) };
        const slip = last && Math.cos(now.phase - last.phase - turn * wave.length);
        if (last && (slip < 0.95 || Math.abs(now.level / last.level - 1) > 0.2)) heard.broken++;
        heard.level = (last = now).level.toFixed(2);
      });
    }
  };
}

await kit.main(async (scope) => {
  const cores = execFileSync("python3", ["-c", "import os; print(*sorted(os.sched_getaffinity(0)))"]).toString().trim().split(" ");
  const use = (list) => execFileSync("taskset", ["-cp", list.join(), `${process.pid}`]);
  use(cores.slice(1));
  const campus = await rig.startCampus(scope, { ingests: 1, relays: 2 });
  const { link, presenterLink } = await campus.book("physics", { input: "" });
  const student = await rig.Tab.open(await kit.browser(scope), link, { inPage: [countClicks, rig.readScreenClock] });
  use(cores.slice(0, 1));
  const { browser, pactl } = await startComputer(scope);
  pactl("load-module", "module-null-sink", "sink_name=film", "rate=48000", "norewinds=1");
  pactl("load-module", "module-sine", "sink=film");
  pactl("load-module", "module-remap-source", "master=film.monitor", "source_name=tone");
  pactl("set-default-source", "tone");
  use(cores.slice(1));
  const presenter = await rig.Presenter.open(browser, presenterLink, red);
  await presenter.page.evaluate(shareTone);
  await presenter.press("share");
  await presenter.untilState("live");
  await presenter.press("mute");
  await sleep(4000);
  const clocks = () => presenter.page.evaluate(() => [window.mixer.currentTime, performance.now() / 1000]);
  const measure = async (name, seconds) => {
    await student.frame.evaluate(() => Object.assign(window.heard, { packets: 0, concealed: 0, broken: 0 }));
    const before = await clocks();
    await sleep(1000 * seconds);
    const after = await clocks();
    const heard = await student.frame.evaluate(() => ({ ...window.heard, delayMs: window.ticks.at(-1).delayMs }));
    const lostMs = Math.round(1000 * (after[1] - before[1] - after[0] + before[0]));
    say(name, JSON.stringify({ lostMs, ...heard }), (await presenter.status()).warning);
    return heard;
  };
  for (let count = kit.isControl ? 0 : option("one") ? 1 : 4; count > 0; count--)
    rig.start(scope, "taskset", ["-c", cores[0], "sh", "-c", "while :; do :; done"]);
  const spells = [];
  for (let spell = 0; spell < 3; spell++) spells.push(await measure("10 s", 10));
  const sum = (name) => spells.reduce((all, each) => all + each[name], 0);
  if (spells.every(({ level }) => level < 0.1)) throw new Error("no tone was heard");
  // It only measures, since the figures follow the machine's load. Compare two builds.
  return [true, `of ${sum("packets")} packets ${sum("concealed")} were missing, and the mixer lost ${sum("lostMs")} ms`];
});
