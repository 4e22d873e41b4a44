"""The streams that halls' encoders send reach students and the recording alike, by each way in."""

import array
import itertools
import json
import unittest
from concurrent.futures import ThreadPoolExecutor

from archive_file import contents
from hall_rig import HallRig
from rig import HOLDFAST, free_port, until

# What OBS leaves out on a tight uplink: first B-frames, and then the rest of a group.
DROPS = (r"noise=drop=not(key)*(between(pts*tb\,1.1\,2.9)*lt(pts-dts\,0.07/tb)+between(dts*tb\,3.2\,3.9))")
STREAMS = {
    "as OBS is advised": "-tune zerolatency -c:a aac -ac 2 -ar 48000",
    "dropped frames": f"-bf 2 -b_strategy 0 -bsf:v {DROPS} -c:a aac",
    "open GOPs, MP3": "-b_strategy 0 -x264-params open-gop=1 -c:a libmp3lame",
    "intra refresh, A-law": "-x264-params intra-refresh=1:bframes=0 -c:a pcm_alaw -ar 8000",
    "interlaced, PCM": "-flags +ildct -r 25 -c:a pcm_s16le -ac 2",
    "slices, own headers, mu-law": "-profile:v baseline -x264-params slices=4:repeat-headers=1:aud=1 "
                                   "-c:a pcm_mulaw -ar 8000",
}
STILL = r"-vf select=lt(t\,2.5)+gt(t\,9) -fps_mode vfr -tune zerolatency -an"
LEVEL = 16


class WaysInTest(HallRig):
    def make_stream(self, number, coding, seconds=5):
        """It has two slides and a tone that no other has."""
        grey = f"16+219/255*{LEVEL}*({2 * number + 1}+gte(T\\,2.5))"
        self.run_to_end("ffmpeg", "-v", "error", "-f", "lavfi", "-i",
                        f"color=s=32x18:r=30,geq={grey}:128:128,scale=320:180", "-f", "lavfi", "-i",
                        f"sine={400 + 200 * number}", "-t", seconds, "-c:v", "libx264", "-pix_fmt", "yuv420p", "-g", 30,
                        "-sc_threshold", 0, *coding.split(), file := self.folder / f"{number}.flv")
        return file

    def send_each(self, way, lecture, files):
        def calls_ended():
            return [line for line in self.ingest.log.read_text().splitlines() if lecture in line and "dropped" in line]

        for count, (file, coding) in enumerate(files, 1):
            # MPEG-TS has no G.711 and no PCM.
            output = ((*(("-c:a", "aac") if "pcm" in coding else ()), "-f", "mpegts", self.url(lecture)) if way == "srt"
                      else ("-f", "flv", self.rtmp(lecture, self.key(lecture), way)))
            self.run_to_end("ffmpeg", "-v", "error", "-re", "-i", file, "-c", "copy", "-max_interleave_delta", 40_000,
                            *output)
            until("the call's end", lambda count=count: len(calls_ended()) >= count and not any(
                each["source"] for each in self.api(f"/lectures/{lecture}")["encoders"]))
        self.assertEqual(len(calls_ended()), len(files), way)

    def play(self, archive):
        """The numbers of its slides, and of the tones that it holds for a second."""
        film, greys, sound = (self.folder / f"{archive.name}.{kind}" for kind in ("mp4", "rgb", "s16le"))
        self.run_to_end(HOLDFAST, "export", archive, "-o", film)
        self.run_to_end("ffmpeg", "-v", "error", "-i", film, "-vf", "fps=10,scale=1:1", "-pix_fmt", "rgb24", "-f",
                        "rawvideo", greys, "-ar", 8000, "-ac", 1, "-f", "s16le", sound)
        samples = array.array("h", sound.read_bytes())
        tones = [round(sum(early < 0 <= late for early, late in itertools.pairwise(part)) / 10) - 2
                 for at in range(0, len(samples), 400) if max(part := samples[at:at + 400]) > 1000]
        return ({round(grey / LEVEL) for grey in greys.read_bytes()[1::3]},
                {tone for tone in set(tones) if tones.count(tone) >= 20})

    def test_each_stream_is_seen_heard_and_kept(self):
        self.open_doors("rtmp", "rtmps", "whip")
        self.serve("recorder", "--config", self.hosts_config, "--id", 1, "--address", f"127.0.0.1:{free_port()}",
                   "--listen", f"127.0.0.1:{free_port()}", "--dir", self.folder / "disk")
        self.until_hosts(8)
        files = [(self.make_stream(number, coding), coding) for number, coding in enumerate(STREAMS.values())]
        files.append((self.make_stream(len(files), STILL, seconds=11), STILL))
        lectures = {way: self.book(way, 0, 3600, "--record") for way in ("srt", "rtmp", "rtmps", "whip")}

        def give_lecture(way):
            lecture, ticket = lectures[way]
            until("its encoders", lambda: {"leads"} <= set(self.states(lecture).values()))
            archive = self.folder / "disk" / lecture
            students = pool.submit(self.watch, lecture, ticket)
            if way == "whip":  # A browser can send only the first.
                self.present_by_whip(lecture)
                until("some seconds of it", lambda: len(contents(archive)) > 800)
            else:
                self.send_each(way, lecture, files)
            students.result()
            self.holdfast("lecture", "end", lecture)
            note = archive / "recording.json"
            until("the whole copy", lambda: json.loads(note.read_text())[0]["copy_state"] == 1)
            count = 1 if way == "whip" else len(files)
            slides, tones = self.play(archive)
            self.assertLessEqual(set(range(1, 2 * count + 1)), slides, way)
            self.assertEqual(tones, set(range(min(count, len(STREAMS)))), way)
            seen = {int(event["checksum"], 16) for event in self.displayed(lecture)}
            self.assertGreaterEqual(len(seen & contents(archive)), 2 * count, way)

        with ThreadPoolExecutor(2 * len(lectures)) as pool:
            list(pool.map(give_lecture, lectures))


if __name__ == "__main__":
    unittest.main()
