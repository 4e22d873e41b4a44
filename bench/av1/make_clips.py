#!/usr/bin/env python3
"""Makes 10-second clips of a 2560x1440 desktop, each lossless (.mkv) and as OBS would send it (.ts).

Chromium draws the pages at 150% and FFmpeg moves them, so every run gives the same pictures.
"""

import argparse
import html
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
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


def draw(path: Path, body: str, height: int = HEIGHT, width: int = WIDTH) -> Path:
    page = path.with_suffix(".html")
    page.write_text(f"<meta charset=utf-8><style>{STYLE}</style><nav>Lecture notes</nav>{body}")
    # The window has room to spare, since Chromium keeps some of it for itself.
    subprocess.run(["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--hide-scrollbars",
                    "--disable-background-networking", "--disable-component-update",
                    "--host-resolver-rules=MAP * ~NOTFOUND", f"--user-data-dir={path.with_suffix('.profile')}",
                    f"--force-device-scale-factor={SCALE}",
                    f"--window-size={int(width / SCALE) + 1},{int(height / SCALE) + 200}",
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
    ffmpeg("-i", clip, "-c:v", "libx264", "-preset", "veryfast", "-tune", "zerolatency", "-b:v", "20M",
           "-maxrate", "20M", "-bufsize", "20M", "-g", "60", "-threads", "8", "-colorspace", "bt709", "-color_range",
           "tv", clip.with_suffix(".ts"))


def held(index: int, height: int = HEIGHT, frames: int = 30 * SECONDS, width: int = WIDTH) -> str:
    return f"[{index}]crop={width}:{height}:0:0,loop={frames - 1}:1,setpts=N/30/TB"


def typing(work: Path, clip: Path, code: str) -> None:
    """Seven characters a second, which a strip of the background uncovers."""
    last_line = f"<pre style='columns:1;height:400px'>{TYPED}</pre>"
    page = draw(work / "typing.png", f"<div style='height:760px;overflow:hidden'>{listing(code, 76)}</div>{last_line}")
    record(clip, still(page), f"{held(0)}[page];color=0x1e1e2e:{WIDTH}x30:30,format=rgb24,drawbox=w=2:c=white:t=fill"
           "[strip];[page][strip]overlay=x='30+round(floor(t*7)*12.643)':y=1260:format=rgb")


def wheel(clicks: int) -> str:
    """Where the page is: every two seconds come that many eased clicks, each of 180 pixels in 150 ms."""
    return (f"st(0,floor(t/2)*{clicks}+min({clicks},mod(t,2)/0.15));st(1,mod(ld(0),1));"
            "round(180*(floor(ld(0))+ld(1)*ld(1)*(3-2*ld(1))))")


def scrolling(work: Path, clip: Path, body: str, clicks: int = 8, pointer: bool = False) -> None:
    height = HEIGHT + SECONDS // 2 * clicks * 180
    page = draw(work / f"{clip.stem}.png", body, height)
    graph = (f"{held(0, BAR)}[bar];{held(1, height)},crop={WIDTH}:{HEIGHT - BAR}:0:'{wheel(clicks)}+{BAR}'[text];"
             "[bar][text]vstack")
    if pointer:
        graph += ("[page];color=black:24x32:30,format=rgba,geq=r='255*lt(X+2,Y*0.7)*gt(X,1)*lt(Y,30)':"
                  "g='255*lt(X+2,Y*0.7)*gt(X,1)*lt(Y,30)':b='255*lt(X+2,Y*0.7)*gt(X,1)*lt(Y,30)':"
                  "a='255*lt(X,Y*0.7)'[arrow];"
                  "[page][arrow]overlay=x='900+700*sin(t*1.3)':y='700+400*sin(t*2.1)':format=rgb")
    record(clip, still(page) * 2, graph)


def sideways(work: Path, clip: Path, parts: list[str]) -> None:
    width = WIDTH + SECONDS // 2 * 8 * 180
    columns = "<div style='columns:500px;column-fill:auto;height:870px'>" + "".join(f"<p>{part}" for part in parts * 2)
    page = draw(work / "sideways.png", columns, width=width)
    record(clip, still(page) * 2, f"{held(0, BAR)}[bar];{held(1, width=width)},"
           f"crop={WIDTH}:{HEIGHT - BAR}:'{wheel(8)}':{BAR}[text];[bar][text]vstack")


def flip_through(work: Path, clip: Path, bodies: list[str]) -> None:
    """A new page every two seconds."""
    pages = [draw(work / f"{clip.stem}{index}.png", body) for index, body in enumerate(bodies)]
    graph = "".join(f"{held(index, frames=60)}[s{index}];" for index in range(len(pages)))
    graph += "".join(f"[s{index}]" for index in range(len(pages))) + f"concat={len(pages)},setpts=N/30/TB"
    record(clip, [word for page in pages for word in still(page)], graph)


def photo_slides(work: Path, clip: Path, parts: list[str], photos: list[Path]) -> None:
    """Prose, two photographs that fill the window, one beside text, and one more that fills it."""
    whole = [f"<img src='{photo.as_uri()}' style='width:100%;height:880px;object-fit:cover'>" for photo in photos]
    beside = f"<img src='{photos[2].as_uri()}' width=1000 style='float:left;margin:20px'>{prose(parts[5:12])}"
    flip_through(work, clip, [prose(parts[20:50]), whole[0], whole[1], beside, whole[3]])


def gallery(parts: list[str], photos: list[Path]) -> str:
    return "<main>" + "".join(f"<img src='{photo.as_uri()}' width=1100><p>{part}"
                              for photo, part in zip(photos * 3, parts[5:])) + "</main>"


def slides(work: Path, clip: Path, parts: list[str], code: str, film: Path) -> None:
    """A title, points, prose, code and a frame of the film."""
    ffmpeg("-ss", "2", "-i", film, "-frames:v", "1", work / "photo.png")
    points = "".join(f"<li>{part[:70]}" for part in parts[5:15])
    bodies = ["<main><h1 style='margin-top:300px'>Streams that survive loss</h1></main>",
              f"<main><h1>What the licence says</h1>{points}</main>", prose(parts[20:50]), listing(code, 88),
              f"<main><h1>In the field</h1><img src=photo.png width=1100><p>{parts[6]}</main>"]
    flip_through(work, clip, bodies)


def film_in_a_slide(work: Path, clip: Path, parts: list[str], film: Path) -> None:
    """At 960x540, with a new picture in every frame."""
    page = draw(work / "film.png", f"<main><h1>A film</h1><div style='height:400px'></div></main>{prose(parts[5:9])}")
    record(clip, [*still(page), "-stream_loop", "-1", "-i", film],
           f"{held(0)}[page];[1:v]scale=960:540,settb=1/30,setpts=N[film];[page][film]overlay=300:280:format=rgb")


def full_film(clip: Path, film: Path) -> None:
    record(clip, ["-stream_loop", "-1", "-i", film], f"[0:v]scale={WIDTH}:{HEIGHT},settb=1/30,setpts=N")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where the clips go")
    parser.add_argument("film", type=Path, help="any video, such as cockatoo.mp4 of Debian's python3-imageio")
    parser.add_argument("photos", type=Path, nargs=4, help="photographs, such as those of Debian's mate-backgrounds")
    parser.add_argument("--prose", type=Path, default=Path("/usr/share/common-licenses/GPL-3"))
    parser.add_argument("--code", type=Path, default=Path("/usr/lib/python3.11/textwrap.py"))
    options = parser.parse_args()
    parts, code = paragraphs(options.prose.read_text()), options.code.read_text()
    options.folder.mkdir(parents=True, exist_ok=True)
    folder, photos = options.folder, [photo.resolve() for photo in options.photos]
    # 9 pt at 100%.
    small_code = "<style>pre { font: 8px/12px 'DejaVu Sans Mono'; columns: 3 }</style>" + listing(code * 6, 1700)
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(4) as pool:
        work = Path(name)
        jobs = [pool.submit(typing, work, folder / "typing.mkv", code),
                pool.submit(slides, work, folder / "slides.mkv", parts, code, options.film),
                pool.submit(photo_slides, work, folder / "photos.mkv", parts, photos),
                pool.submit(scrolling, work, folder / "scrolling.mkv", prose(parts * 3)),
                pool.submit(scrolling, work, folder / "code.mkv", small_code, clicks=5),
                pool.submit(scrolling, work, folder / "pointer.mkv", prose(parts * 3), clicks=4, pointer=True),
                pool.submit(scrolling, work, folder / "gallery.mkv", gallery(parts, photos)),
                pool.submit(sideways, work, folder / "sideways.mkv", parts),
                pool.submit(film_in_a_slide, work, folder / "film.mkv", parts, options.film),
                pool.submit(full_film, folder / "full-film.mkv", options.film)]
        for job in jobs:
            job.result()


if __name__ == "__main__":
    main()
