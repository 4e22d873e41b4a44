// A dense lecture's frames are written by the encoder's own painter, and its film is coded at half the size.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { promisify } from "node:util";
import { launch, Tab } from "./rig/browser.js";
import { assertFaithful, scopedTest } from "./rig/checks.js";
import { looping } from "./rig/media.js";
import { hashPictures, keepStream, takeHashes, termOf, wrongPictures } from "./rig/pixels.js";
import { makeFolder } from "./rig/processes.js";
import { startStandbyFleet } from "./rig/standby_fleet.js";

const [width, height] = [1600, 900];

/** Text that scrolls beside a camera and then rests, and then a film that fills the screen. */
async function makeClip(scope) {
  const file = join(makeFolder(scope), "clip.mkv");
  const text =
    "drawtext=font=DejaVu Serif:fontsize=24:textfile=/usr/share/common-licenses/BSD:y=-7*min(n\\,30)";
  const film = (size, seconds) =>
    `mandelbrot=s=160x90:r=30:start_scale=0.4:end_pts=90,trim=0:${seconds},scale=${size}`;
  const page = `color=white:s=${width}x${height}:r=30:d=2,${text}[p];${film("320:180", 2)}[c];[p][c]overlay=W-w:0`;
  const graph = `${page},setsar=1[a];${film(`${width}:${height}`, 3)},setsar=1[b];[a][b]concat`;
  const codec = ["-c:v", "libx264", "-crf", "12", "-preset", "ultrafast", "-pix_fmt", "yuv420p"];
  await promisify(execFile)("ffmpeg", ["-v", "error", "-filter_complex", graph, ...codec, file]);
  return file;
}

/** Runs in the page: notes each change of the picture's width. */
function watchWidths() {
  window.widths = [];
  addEventListener("holdfast:picture", ({ detail: { image } }) => {
    // Firefox says that it is to be shown at the stream's size.
    const { width = image.displayWidth } = image.visibleRect ?? {};
    if (window.widths.at(-1) !== width) window.widths.push(width);
  });
}

const browsers = {
  Chromium: ["chromium"],
  Firefox: ["firefox"],
  "the player's own decoder": ["chromium", () => delete self.VideoDecoder],
};

for (const [name, [program, inWorker]] of Object.entries(browsers)) {
  scopedTest(
    `${name} shows a dense lecture exactly, through both sizes and a takeover`,
    async (scope, note) => {
      const stream = keepStream(scope);
      const input = [...looping(scope, await makeClip(scope), 900), "--guaranteed-mbps", "0.85"];
      const fleet = await startStandbyFleet(scope, {
        relays: 1,
        encoderArgs: () => [...input, ...stream.args()],
      });
      const browser = await launch(scope, program);
      const tab = await Tab.open(browser, fleet.url, { inPage: [hashPictures, watchWidths], inWorker });
      await tab.watch();
      const widths = () => tab.page.evaluate(() => window.widths);
      const boxes = new Set();
      // On a busy host the film is halved twice.
      const untilSize = async (isFull) => {
        const seen = (await widths()).length;
        const hasCome = async () => (await widths()).slice(seen).some((each) => (each === width) === isFull);
        await tab.until(isFull ? "a picture of the full size" : "a smaller picture", hasCome);
        const box = () => document.querySelector("#picture > :not([hidden])").getBoundingClientRect().width;
        boxes.add(await tab.page.evaluate(box));
      };

      await fleet.leader();
      await untilSize(true);
      await untilSize(false);
      const term = async () => termOf((await tab.pictures()).at(-1).id);
      const leader = await fleet.leader();
      const before = await term();
      await leader.kill();
      await tab.until("a picture from the standby", async () => (await term()) > before);
      await untilSize(true);
      await untilSize(false);
      await assertFaithful(fleet, tab);

      assert.equal(boxes.size, 1, "the picture keeps its place on the page");
      const displayed = await takeHashes(tab);
      assert.deepEqual(await wrongPictures(tab, displayed, stream), []);
      note(`${displayed.length} pictures are exact`);
    },
  );
}
