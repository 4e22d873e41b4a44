// The browser kit of ../clients, from the checkout of the program that is tested.
import { dirname, join, resolve } from "node:path";

const checkout = join(dirname(resolve(process.argv[2])), "..");
export const kit = await import(join(checkout, "tests/finds/clients/kit.mjs"));
export const { makePlatform } = await import(join(checkout, "web/tests/rig/platform.js"));

export function callFromHall(scope, url, colour) {
  const coding = `-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -pix_fmt yuv420p -g 30 -c:a aac`;
  const inputs = `-re -f lavfi -i color=0x${colour.slice(1)}:s=512x288:r=30 -re -f lavfi -i sine`;
  const form = url.startsWith("srt") ? "mpegts" : "flv";
  return kit.rig.start(scope, "ffmpeg", `-v error ${inputs} ${coding} -f ${form} ${url}`.split(" "));
}

export const command = (scope, campus, ...words) =>
  kit.rig.runToEnd(scope, kit.rig.holdfast, [...words, "--config", campus.config]);
