#!/usr/bin/env python3
"""Makes four lossless 10-second clips of a 2560x1440 desktop: typing, scrolling, slides and film.

Chromium draws the pages at 150% and FFmpeg moves them, so every run gives the same pictures.
"""

import argparse
import html
import re
import subprocess
import tempfile
from pathlib import Path

WIDTH, HEIGHT, SCALE = 2560, 1440, 1.5
SECONDS = 10
BAR = 120  # the window's own top, which does not scroll
TO_VIDEO = "scale=out_color_matrix=bt709:out_range=tv,format=yuv420p"
STYLE = """
body { margin: 0; font: 16px/1.5 'DejaVu Serif'; background: #fff; color: #202124; }
nav { height: 80px; padding: 0 30px; font: 15px/80px 'DejaVu Sans'; background: #dde3ea; }
main { padding: 0 200px; }
h1 { font: bold 44px 'DejaVu Sans'; color: #14457b; }
li { font: 28px/2 'DejaVu Sans'; }
pre { margin: 0; padding: 0 20px; columns: 2; font: 14px/20px 'DejaVu Sans Mono'; background: #1e1e2e; color: #dde; }
pre b { color: #c9f; font-weight: normal; } pre i { color: #9d8; font-style: normal; }
"""
TYPED = "for viewer in sorted(viewers): send(viewer, frame, parity=viewer.loss * 2)"


def ffmpeg(*arguments: str | Path) -> None:
    subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-y", *arguments], check=True)


def draw(path: Path, body: str, height: int = HEIGHT) -> Path:
    page = path.with_suffix(".html")
    page.write_text(f"<meta charset=utf-8><style>{STYLE}</style><nav>Lecture notes</nav>{body}")
    # The window has room to spare, since Chromium keeps some of it for itself.
    subprocess.run(["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--hide-scrollbars",
                    "--disable-background-networking", "--disable-component-update",
                    "--host-resolver-rules=MAP * ~NOTFOUND", f"--user-data-dir={path.parent / 'profile'}",
                    f"--force-device-scale-factor={SCALE}",
                    f"--window-size={int(WIDTH / SCALE) + 1},{int(height / SCALE) + 200}",
                    f"--screenshot={path}", page.as_uri()], check=True, capture_output=True)
    return path


def paragraphs(text: str) -> list[str]:
    return [html.escape(" ".join(part.split())) for part in text.split("\n\n") if part.strip()]


def prose(parts: list[str]) -> str:
    return "<main>" + "".join(f"<p>{part}" for part in parts) + "</main>"


def listing(code: str, lines: int) -> str:
    text = html.escape("\n".join(line[:95] for line in code.splitlines()[100:100 + lines]), quote=False)
    text = re.sub(r"\b(def|class|if|else|for|while|return|self|and|or|not|in)\b", r"<b>\1</b>", text)
    return "<pre>" + re.sub(r"(#.*)", r"<i>\1</i>", text) + "</pre>"


def still(picture: Path) -> list[str | Path]:
    return ["-framerate", "30", "-i", picture]


def record(clip: Path, inputs: list[str | Path], graph: str) -> None:
    ffmpeg(*inputs, "-filter_complex", f"{graph},{TO_VIDEO}", "-r", "30", "-t", str(SECONDS), "-c:v", "libx264",
           "-qp", "0", "-preset", "ultrafast", "-colorspace", "bt709", "-color_range", "tv", clip)


def held(index: int, height: int = HEIGHT, frames: int = 30 * SECONDS) -> str:
    return f"[{index}]crop={WIDTH}:{height}:0:0,loop={frames - 1}:1,setpts=N/30/TB"


def typing(work: Path, clip: Path, code: str) -> None:
    """Seven characters a second, which a strip of the background uncovers."""
    last_line = f"<pre style='columns:1;height:400px'>{TYPED}</pre>"
    page = draw(work / "typing.png", f"<div style='height:760px;overflow:hidden'>{listing(code, 76)}</div>{last_line}")
    record(clip, still(page), f"{held(0)}[page];color=0x1e1e2e:{WIDTH}x30:30,format=rgb24,drawbox=w=2:c=white:t=fill"
           "[strip];[page][strip]overlay=x='30+round(floor(t*7)*12.643)':y=1260:format=rgb")


def scrolling(work: Path, clip: Path, parts: list[str]) -> None:
    """Eight eased clicks of the wheel every two seconds, each of 180 pixels in 150 ms."""
    height = HEIGHT + SECONDS // 2 * 8 * 180
    page = draw(work / "scrolling.png", prose(parts * 3), height)
    clicks = "st(0,floor(t/2)*8+min(8,mod(t,2)/0.15));st(1,mod(ld(0),1))"
    top = f"{clicks};{BAR}+round(180*(floor(ld(0))+ld(1)*ld(1)*(3-2*ld(1))))"
    record(clip, still(page) * 2, f"{held(0, BAR)}[bar];{held(1, height)},crop={WIDTH}:{HEIGHT - BAR}:0:'{top}'[text];"
           "[bar][text]vstack")


def slides(work: Path, clip: Path, parts: list[str], code: str, film: Path) -> None:
    """A new one every two seconds: a title, points, prose, code and a photograph."""
    ffmpeg("-ss", "2", "-i", film, "-frames:v", "1", work / "photo.png")
    points = "".join(f"<li>{part[:70]}" for part in parts[5:15])
    bodies = ["<main><h1 style='margin-top:300px'>Streams that survive loss</h1></main>",
              f"<main><h1>What the licence says</h1>{points}</main>", prose(parts[20:50]), listing(code, 88),
              f"<main><h1>In the field</h1><img src=photo.png width=1100><p>{parts[6]}</main>"]
    pages = [draw(work / f"slide{index}.png", body) for index, body in enumerate(bodies)]
    graph = "".join(f"{held(index, frames=60)}[s{index}];" for index in range(len(pages)))
    graph += "".join(f"[s{index}]" for index in range(len(pages))) + f"concat={len(pages)},setpts=N/30/TB"
    record(clip, [word for page in pages for word in still(page)], graph)


def film_in_a_slide(work: Path, clip: Path, parts: list[str], film: Path) -> None:
    """At 960x540, with a new picture in every frame."""
    page = draw(work / "film.png", f"<main><h1>A film</h1><div style='height:400px'></div></main>{prose(parts[5:9])}")
    record(clip, [*still(page), "-stream_loop", "-1", "-i", film],
           f"{held(0)}[page];[1:v]scale=960:540,settb=1/30,setpts=N[film];[page][film]overlay=300:280:format=rgb")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where the clips go")
    parser.add_argument("film", type=Path, help="any video, such as cockatoo.mp4 of Debian's python3-imageio")
    parser.add_argument("--prose", type=Path, default=Path("/usr/share/common-licenses/GPL-3"))
    parser.add_argument("--code", type=Path, default=Path("/usr/lib/python3.11/textwrap.py"))
    options = parser.parse_args()
    parts, code = paragraphs(options.prose.read_text()), options.code.read_text()
    options.folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as name:
        work = Path(name)
        typing(work, options.folder / "typing.mkv", code)
        scrolling(work, options.folder / "scrolling.mkv", parts)
        slides(work, options.folder / "slides.mkv", parts, code, options.film)
        film_in_a_slide(work, options.folder / "film.mkv", parts, options.film)


if __name__ == "__main__":
    main()
