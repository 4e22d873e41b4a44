"""Pictures and sound that say in which room and when they were made, and their readers."""

import ctypes
import math
import re
import struct
import subprocess
import tempfile
from itertools import pairwise
from pathlib import Path

WIDTH, HEIGHT = 16, 8  # in squares. Each pair of rows has 16 bits, and the second pair of each half inverts the first.
# An encoder plays sound up to 0.7% faster or slower, which must not make one tone of another.
TONES, LOWEST_HZ, STEP = 128, 200, 1.013
ROOM = TONES + 4  # the steps from one room's first tone to the next one's
FPS, RATE, WINDOW = 30, 16000, 800
SIGNS = bytes(byte >> 7 for byte in range(256))
OPUS = ctypes.CDLL("libopus.so.0")
OPUS.opus_decoder_create.restype = ctypes.c_void_p

Picture = tuple[int, float]  # its room, and when it was made
Tone = tuple[int, int]  # its room, and the second in which it was made


def made_at(clock: str, stamp: str) -> str:
    """By the stamps, set to the clock when they were least behind it. So a starved sender is a camera with a queue."""
    return f"(st(0,if(ld(1),min(ld(0),{clock}-{stamp}),{clock}-{stamp}+0*st(1,1)))+{stamp})"


def sender(room: int, origin: int, urls: list[str]) -> list[str]:
    """FFmpeg as a room's encoder, which calls again by itself. The marks go by the wall clock."""
    number = f"floor(100*T)+{room}*2^30"
    squares = f"255*mod(floor(({number})/2^(X+16*floor(Y/4)))+floor(Y/2),2)"
    made = made_at(f"(RTCTIME/1e6-{origin})", f"N/{FPS}")
    picture = (f"settb=1/1000,setpts='1000*{made}',format=gray,geq='{squares}',"
               "setpts=N/30/TB,scale=256:144:flags=neighbor")
    second = f"floor({made_at(f'(time(0)-{origin})', 't')})"
    hertz = f"{LOWEST_HZ}*{STEP}^({ROOM * room}+mod({second},{TONES}))"
    again = r"fifo_options=attempt_recovery=1\\:recover_any_error=1\\:recovery_wait_time=0.05\\:drop_pkts_on_overflow=1"
    return ["ffmpeg", "-v", "error", "-nostdin", "-re", "-f", "lavfi", "-i", f"color=s={WIDTH}x{HEIGHT}:r=30", "-re",
            "-f", "lavfi", "-i", f"aevalsrc='0.5*sin(2*PI*t*({hertz}))':s={RATE}:n=320", "-map", "0", "-map", "1",
            "-filter_threads", "1", "-vf", picture, "-r", "30", "-c:v", "libx264", "-preset", "ultrafast", "-tune",
            "zerolatency", "-threads", "1", "-pix_fmt", "yuv420p", "-g", "60", "-c:a", "aac", "-aac_coder", "fast",
            "-f", "tee", "|".join(f"[f=mpegts:use_fifo=1:{again}]{url}" for url in urls)]


def read_picture(squares: bytes, origin: int) -> Picture | None:
    low, not_low, high, not_high = (sum((squares[row * WIDTH + bit] > 128) << bit for bit in range(WIDTH))
                                    for row in range(0, HEIGHT, 2))
    if low ^ not_low != 0xffff or high ^ not_high != 0xffff:
        return None
    return high >> 14, origin + ((high & 0x3fff) << 16 | low) / 100


def read_pitch(signs: bytes) -> int | None:
    """A lost packet or a change of tone makes the cycles uneven."""
    rises = [each.start() for each in re.finditer(b"\0\1", signs)]
    if len(rises) < 8 or rises[-1] - rises[0] < 0.8 * WINDOW:
        return None
    cycle = (rises[-1] - rises[0]) / (len(rises) - 1)
    is_even = all(abs(at - rises[0] - place * cycle) < 1.5 for place, at in enumerate(rises))
    pitch = math.log(RATE / cycle / LOWEST_HZ, STEP)
    return round(pitch) if is_even and abs(pitch - round(pitch)) < 0.4 else None


def read_tones(samples: bytes, origin: int, near: float) -> list[tuple[float, Tone]]:
    """Each 0.1 s of one, with its time. A tone comes again after 128 s, so its second is the one nearest to `near`."""
    signs = samples[1::2].translate(SIGNS)
    pitches = [read_pitch(signs[at:at + WINDOW]) for at in range(0, len(signs) - WINDOW, WINDOW)]
    steady = [(place * WINDOW / RATE, *divmod(one, ROOM))
              for place, (one, other) in enumerate(pairwise(pitches)) if one is not None and one == other]
    return [(at, (room, origin + step + TONES * round((near - origin - step) / TONES))) for at, room, step in steady
            if step < TONES]


def decode_opus(packets: list[bytes]) -> bytes:
    decoder = ctypes.c_void_p(OPUS.opus_decoder_create(RATE, 1, None))
    room, samples = ctypes.create_string_buffer(2 * RATE // 25), bytearray()
    for packet in packets:
        count = OPUS.opus_decode(decoder, packet, len(packet), room, RATE // 25, 0)
        samples += room.raw[:2 * max(count, 0)]
    OPUS.opus_decoder_destroy(decoder)
    return bytes(samples)


def as_ivf(frames: list[bytes]) -> bytes:
    head = struct.pack("<4sHH4sHHIIII", b"DKIF", 0, 32, b"AV01", 256, 144, FPS, 1, len(frames), 0)
    return head + b"".join(struct.pack("<IQ", len(each), place) + each for place, each in enumerate(frames))


def decode(film: bytes, origin: int, with_sound: bool) -> tuple[list[tuple[float, Picture]], bytes]:
    """Gives each marked picture with its time from the film's first, and the samples of the sound."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "film").write_bytes(film)
        sound = ["-vn", "-ac", "1", "-ar", str(RATE), "-f", "s16le", "sound"] if with_sound else []
        done = subprocess.run(["ffmpeg", "-nostdin", "-threads", "1", "-i", "film", "-an", "-filter_threads", "1",
                               "-vf", f"scale={WIDTH}:{HEIGHT}:flags=area,format=gray,showinfo=checksum=0", "-fps_mode",
                               "passthrough", "-f", "rawvideo", "squares", *sound], cwd=folder, capture_output=True)
        squares, samples = ((folder / each).read_bytes() if (folder / each).exists() else b""
                            for each in ("squares", "sound"))
    times, size = [float(each) for each in re.findall(rb"pts_time:([-\d.]+)", done.stderr)], WIDTH * HEIGHT
    pictures = (read_picture(squares[at:at + size], origin) for at in range(0, len(squares), size))
    return [(at - times[0], picture) for at, picture in zip(times, pictures) if picture], samples
