#!/usr/bin/env bash
# Records four 10-second, loss-free clips of Chromium on a 2560x1440 X display, for av1_bench.
# Usage: record_clips.sh LONG_PAGE.html PHOTO.jpg FOLDER. Needs xvfb, chromium, xdotool and ffmpeg.
set -euo pipefail

if [[ -z ${IN_XVFB:-} ]]; then
  IN_XVFB=1 exec xvfb-run -a -s '-screen 0 2560x1440x24' "$0" "$@"
fi
page=$(realpath "$1")
photo=$(realpath "$2")
folder=$3
work=$(mktemp -d)
browser=
trap 'kill $browser 2>/dev/null || true; wait; rm -rf "$work"' EXIT
mkdir -p "$folder"

slides() { for _ in 1 2 3 4 5 6; do sleep 1.5; xdotool key --delay 0 --repeat 3 Next; done; }
typing() { xdotool type --delay 300 $'for (const Viewer& viewer : viewers) {\n  send(viewer);\n}\n'; }
scroll() { for _ in 1 2 3 4 5; do xdotool click --repeat 8 --delay 150 5; sleep 0.7; done; }
video() { sleep 9; }

# record ACTION PAGE [FLAG]...
record() {
  local flags=("${@:3}")
  if ((EUID == 0)); then flags+=(--no-sandbox --test-type); fi
  chromium "${flags[@]}" --disable-gpu --no-first-run --disable-background-networking --disable-sync \
    --disable-component-update --host-resolver-rules='MAP * ~NOTFOUND' --user-data-dir="$work/$1" \
    --window-position=0,0 --window-size=1707,960 --force-device-scale-factor=1.5 "file://$2" 2>/dev/null &
  browser=$!
  sleep 6
  xdotool mousemove 1500 800
  "$1" &
  ffmpeg -nostdin -v error -y -f x11grab -framerate 30 -i "$DISPLAY" -frames:v 300 \
    -c:v libx264rgb -qp 0 -preset ultrafast "$folder/$1.mkv"
  kill "$browser"
  wait
}

{
  echo '<body style="margin:0"><textarea autofocus spellcheck="false" style="width:99vw;height:98vh;'
  echo 'background:#1e1e2e;color:#dde;font:14px monospace">'
  pr -2 -t -w 190 /usr/share/common-licenses/GPL-3 | sed -n 1,100p
  echo '</textarea>'
} >"$work/editor.html"
ffmpeg -nostdin -v error -loop 1 -i "$photo" -t 20 -r 30 \
  -vf 'scale=1600:-2,rotate=0.1*sin(t),crop=960:540:300+200*sin(t/2):250+80*cos(t),noise=alls=4:allf=t' \
  -pix_fmt yuv420p -preset veryfast "$work/film.mp4"
echo '<h1>A film in a slide</h1><video autoplay muted loop width="640" src="film.mp4"></video>' >"$work/film.html"
sed 's/^/<p>/' /usr/share/common-licenses/BSD >>"$work/film.html"

record slides "$page" --disable-smooth-scrolling
record typing "$work/editor.html"
record scroll "$page" --enable-smooth-scrolling
record video "$work/film.html"
