#!/usr/bin/env python3
"""Two encoders play one numbered stream. The second argument is `pipe` or `hls`, the two delays, and options."""
import contextlib
import os
import subprocess
import sys
import threading
import time

from stayers import Hall, kit, main, say, until


class Source(threading.Thread):
    """One live stream, which each pipe joins with a delay of its own."""

    def __init__(self, command):
        super().__init__(daemon=True)
        self.output, self.chunks = subprocess.Popen(command, stdout=subprocess.PIPE).stdout, []
        self.start()

    def run(self):
        while chunk := self.output.read(188 * 4):
            self.chunks.append((time.time(), chunk))

    def feed(self, path, lag):
        with contextlib.suppress(OSError), open(path, "wb", buffering=0) as pipe:
            place = sum(at < time.time() - lag for at, _ in self.chunks)
            while True:
                if place < len(self.chunks) and self.chunks[place][0] < time.time() - lag:
                    pipe.write(self.chunks[place][1])
                    place += 1
                else:
                    time.sleep(0.01)


def numbers(student):
    pixels = subprocess.run(("ffmpeg -v error -f obu -i - -fps_mode passthrough -vf scale=16:9:flags=area "
                             "-pix_fmt gray -f rawvideo -").split(),
                            input=b"".join(unit for *_, unit in student.film), capture_output=True).stdout
    return [sum((pixels[at + bit] > 128) << bit for bit in range(16)) for at in range(0, len(pixels), 144)]


def play(folder, case):
    way, first, second, *more = case.split("-")
    clip = folder / "talk.ts"
    picture = (r"color=s=16x2:r=30,format=gray,geq=255*mod(floor(N/2^X)\,2),scale=256:32:flags=neighbor,"
               "format=yuv420p,pad=256:144" + ",noise=alls=6:allf=t" * ("noisy" in more))
    coding = "-f lavfi -i anoisesrc -t 130 -c:v libx264 -preset ultrafast -tune zerolatency -g 30 -c:a mp2"
    coding = coding.replace("130", "20" if "loop" in more else "130")
    subprocess.check_call([*"ffmpeg -v error -f lavfi -i".split(), picture, *coding.split(), clip])
    hall = Hall(folder, later=["encoder-1", "encoder-2"])
    hall.edit(f'input = "srt://0.0.0.0:9000"\ninput_passphrase = "{kit.PASSPHRASE}"', "")
    send = [*"ffmpeg -nostdin -v quiet -re -stream_loop -1 -i".split(), clip, "-c", "copy"]
    inputs = {number: folder / ("live.m3u8" if way == "hls" else f"pipe-{number}") for number in (1, 2)}
    if way == "hls":
        subprocess.Popen([*send, *"-hls_time 2 -hls_flags temp_file".split(), inputs[1]])
        until("the list", inputs[1].exists)
    else:
        source = Source([*send, "-f", "mpegts", "-"])
        time.sleep(max(int(first), int(second) * ("soon" in more)))

    def start(number, lag):
        if way == "pipe":
            inputs[number].unlink(missing_ok=True)
            os.mkfifo(inputs[number])
            threading.Thread(target=source.feed, args=(inputs[number], int(lag)), daemon=True).start()
        else:
            time.sleep(int(lag))
        host = hall.hosts[f"encoder-{number}"]
        assert host.launch(hall.program, "encoder", "--id", str(number), "--state-dir", host.disk, "--config",
                           hall.file_of(host.name), "--input", inputs[number]).readline()

    start(1, first)
    student = hall.seat("relay-3", hall.ticket)
    until("pictures", lambda: student.film)
    time.sleep(0 if "soon" in more else max(3, int(second) - int(first)))
    time.sleep(18 * ("old" in more))
    start(2, second)
    time.sleep(8 if "soon" in more else 8 + abs(int(first) - int(second)))
    time.sleep(35 * ("late" in more))
    say(hall.output("status"))
    hall.hosts["encoder-1"].stop() if "stop" in more else hall.hosts["encoder-1"].kill()
    time.sleep(1)
    asked = time.time()
    joiner = hall.seat("relay-2", hall.ticket)
    time.sleep(7 + int(second))
    if "back" in more:
        start(1, first)
        time.sleep(14)
        hall.hosts["encoder-2"].kill()
        time.sleep(8 + int(first))
    times = [each[0] for each in student.film] + [time.time()]
    seen = numbers(student)
    leaps = [(round(at - asked), round((b - a) / 30, 1)) for a, b, at in zip(seen, seen[1:], times[1:])
             if abs(b - a) > 20 and b > 20 and at > asked - 1]
    moves = [at for a, b, at in zip(seen, seen[1:], times[1:]) if a != b] + times[-1:]
    stands = [round(b - a, 1) for a, b in zip(moves, moves[1:]) if b - a > 1.5 and b > asked]
    wait = joiner.film and round(joiner.film[0][0] - asked, 1)
    allowed = 2 + max(int(second) - int(first), (int(first) - int(second)) * ("back" in more))
    return not leaps and max([0, *stands]) <= allowed, (
        f"expected no leap, and no stand of over {allowed} s; leaps {[each[1] for each in leaps]} s, "
        f"stands {stands} s, a joiner's wait {wait} s")


if __name__ == "__main__":
    main(lambda folder: play(folder, sys.argv[2]))
