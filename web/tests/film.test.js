// The MP4 that the instructor's page makes of a recording's segments, as FFmpeg reads it.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { scopedTest } from "./rig/checks.js";
import { makeFolder } from "./rig/processes.js";

function load(name) {
  const source = fileURLToPath(new URL(`../src/instructor/${name}.ts`, import.meta.url));
  const script = execFileSync("esbuild", [source, "--bundle", "--format=esm", "--log-level=error"]);
  return import(`data:text/javascript;base64,${script.toString("base64")}`);
}
const [{ Mp4Joiner }, { boxesIn }, { captionsOf, segmentsOf }] = await Promise.all(
  ["mp4_joiner", "mp4_boxes", "film"].map(load),
);
const ffmpeg = (...args) => execFileSync("ffmpeg", ["-v", "error", "-xerror", ...args.map(String)]);

/** Six segments of a second. The picture is brighter in each, and the odd ones have a tone. */
function makeCopy(folder, size) {
  const file = join(folder, `${size}.mp4`);
  ffmpeg(
    ...["-f", "lavfi", "-i", `color=s=${size}:r=10,format=yuv420p,geq=lum='40+20*floor(T)':cb=128:cr=128`],
    ...["-f", "lavfi", "-i", "aevalsrc='mod(floor(t),2)*sin(2000*t)/2':s=48000", "-t", 6],
    ...["-c:v", "libx264", "-tune", "zerolatency", "-x264-params", "keyint=10:scenecut=0:repeat-headers=1"],
    ...["-movflags", "frag_keyframe+empty_moov+default_base_moof", file],
  );
  const bytes = new Uint8Array(readFileSync(file));
  const starts = boxesIn(bytes).flatMap(({ type, at }) => (type === "moof" || type === "mfra" ? [at] : []));
  return {
    header: bytes.slice(0, starts[0]),
    segments: starts.slice(1).map((end, at) => bytes.slice(starts[at], end)),
  };
}

scopedTest(
  "what is cut takes no time, and the sound stays with a picture that changes its size",
  async (scope) => {
    const folder = makeFolder(scope);
    const [small, large] = ["64x48", "128x64"].map((size) => makeCopy(folder, size));
    const playlist = [0, 1, 2, 3, 4, 5]
      .map(
        (at) =>
          `#EXT-X-MAP:URI="${at < 4 ? "small" : "large"}"\n${at === 1 ? "#EXT-X-GAP\n" : ""}#EXTINF:1.000,\n${at}\n`,
      )
      .join("");
    const segments = segmentsOf(playlist, [[1.5, 3.5]]);
    const joiner = new Mp4Joiner();
    for (const { name, header, earlierS } of segments) {
      joiner.addHeader({ small, large }[header].header);
      joiner.addSegment({ small, large }[header].segments[name], earlierS);
    }
    const film = join(folder, "film.mp4");
    writeFileSync(film, Buffer.from(await joiner.finish().arrayBuffer()));

    const probe = [
      "-v",
      "error",
      "-of",
      "json",
      "-show_entries",
      "format=duration:frame=width",
      "-select_streams",
      "v",
    ];
    const { format, frames } = JSON.parse(execFileSync("ffprobe", [...probe, film]));
    assert.ok(Math.abs(format.duration - 4) < 0.1, format.duration);
    assert.deepEqual(
      frames.map(({ width }) => width),
      [...Array(20).fill(64), ...Array(20).fill(128)],
    );
    const seen = [0.2, 1.2, 2.2, 3.2].map((atS) => {
      const from = ["-ss", atS, "-i", film, "-t", 0.6];
      const [luma] = ffmpeg(...from, "-frames:v", 1, "-pix_fmt", "yuv420p", "-f", "rawvideo", "-");
      const levels = [...ffmpeg(...from, "-ar", 8000, "-f", "u8", "-")].map((level) => Math.abs(level - 128));
      return [Math.round((luma - 40) / 20), levels.filter((level) => level > 8).length / levels.length];
    });
    assert.deepEqual(
      seen.map(([second, loudShare]) => [second, loudShare > 0.8 ? "tone" : loudShare]),
      [
        [0, 0],
        [3, "tone"],
        [4, 0],
        [5, "tone"],
      ],
    );
    const cues = [1.5, 4.25].map((fromS) => ({ fromS, untilS: fromS + 1, text: "a --> <b>" }));
    assert.equal(captionsOf(cues, segments), "WEBVTT\n\n00:00:02.250 --> 00:00:03.250\na --&gt; &lt;b&gt;\n");
  },
);

scopedTest("damaged files are joined or refused, and nothing else", async (scope) => {
  const { header, segments } = makeCopy(makeFolder(scope), "64x48");
  let [seed, refusals] = [1, 0];
  const draw = (below) => (seed = (seed * 48271) % 2147483647) % below;
  for (let run = 0; run < 3000; run++) {
    const files = [header.slice(), segments[0].slice(0, run % 10 === 0 ? draw(1000) : undefined)];
    const file = files[draw(2)];
    for (let flips = 1 + draw(4); flips > 0; flips--) file[draw(Math.min(file.length, 1200) + 1)] = draw(256);
    try {
      const joiner = new Mp4Joiner();
      joiner.addHeader(files[0]);
      joiner.addSegment(files[1], 0);
      assert.ok(joiner.finish().size < 1e6);
    } catch (error) {
      assert.ok(error instanceof RangeError, error);
      refusals++;
    }
  }
  assert.ok(refusals > 300 && refusals < 2700, String(refusals));
});
