"""Reads an archive as docs/archive.md describes it, with none of Holdfast's code."""

import ctypes
import struct

XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
XXH3.restype, XXH3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
HEAD = struct.Struct("<BBIIQQQI")
FRAME, SOUND, CAPTION, CAPTION_OF_A_TAKE = 1, 2, 3, 4


def checksum(data, seed=0):
    return XXH3(data, len(data), seed)


def dated_entries(folder):
    """Gives the kind, the capture time, the date in seconds and the body of each."""
    for path in folder.glob("*.hfa"):
        data, at = path.read_bytes(), 20
        if len(data) < at:
            continue
        magic, version, lecture = struct.unpack_from("<8sIQ", data)
        assert (magic, version, f"{lecture:016x}") == (b"HFARCH\r\n", 1, folder.name)
        while at + HEAD.size <= len(data):
            marker, kind, size, _, captured, date, body_check, head_check = HEAD.unpack_from(data, at)
            assert (marker, head_check) == (0xff, checksum(data[at:at + HEAD.size - 4], lecture) % 2**32)
            body = data[at + HEAD.size:at + HEAD.size + size]
            at += HEAD.size + size
            if len(body) == size:
                assert checksum(body, lecture) == body_check
                if kind == CAPTION_OF_A_TAKE:
                    kind, body = CAPTION, body[:-4]
                yield kind, captured, date / 1e6, body


def entries(folder):
    return ((kind, captured, body) for kind, captured, _, body in dated_entries(folder))


def contents(folder):
    """The checksums of its pictures, the numbers and checksums of its sound, and its captions' texts."""
    found = set()
    for kind, captured, body in entries(folder):
        if kind == FRAME:
            found.add(int.from_bytes(body[:8], "little"))
        elif kind == SOUND:
            found.add((captured // 20_000, checksum(body)))
        elif kind == CAPTION:
            found.add(body[8:].decode())
    return found
