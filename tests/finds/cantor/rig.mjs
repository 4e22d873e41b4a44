// The browser kit of ../clients, and a computer with a sound server of its own. It needs PulseAudio and `pactl`.
import { execFileSync } from "node:child_process";
import { existsSync } from "node:fs";
import * as kit from "../clients/kit.mjs";

export { kit };
export const option = (name) => process.argv.slice(3).includes(name);
const flags = ["--disable-background-networking", "--autoplay-policy=no-user-gesture-required"];

/** It has one loudspeaker, and a microphone that hears a tone. */
export async function startComputer(scope) {
  const folder = kit.rig.makeFolder(scope);
  const env = { PULSE_SERVER: `unix:${folder}/socket`, PULSE_RUNTIME_PATH: folder, HOME: folder };
  const modules = [
    "module-null-sink rate=48000 norewinds=1",
    "module-sine-source",
    `module-native-protocol-unix socket=${folder}/socket auth-anonymous=1`,
  ];
  const words = ["-n", "--use-pid-file=no", "--exit-idle-time=-1", ...modules.flatMap((name) => ["-L", name])];
  kit.rig.start(scope, "pulseaudio", words, { env });
  await kit.rig.until("the sound server", () => existsSync(`${folder}/socket`));
  const args = [...flags, "--use-fake-ui-for-media-stream"];
  return {
    pactl: (...command) => execFileSync("pactl", command, { env: { ...process.env, ...env } }).toString(),
    browser: await kit.rig.launch(scope, "chromium", { env, sound: true, args }),
  };
}

/** Runs in a student's page. Notes when it was handed a packet that is not silent. */
export function noteSound() {
  window.Worker = class extends Worker {
    constructor(...args) {
      super(...args);
      this.addEventListener("message", ({ data: { sound } }) => {
        if (sound && !sound.concealed && sound.channels[0].some((sample) => sample !== 0 && Math.abs(sample) > 1e-3))
          window.heardAt = Date.now();
      });
    }
  };
}

export const hears = (student) => student.frame.evaluate(() => Date.now() - window.heardAt < 2000);
