#!/usr/bin/env bash
# Measures the AV1 source on Chromium in a 2560x1440 X display: turning pages, typing, scrolling and playing
# a film. Build the whole project first. Needs xvfb, chromium, xdotool and ffmpeg.
# Usage: [CORES=0-3] run.sh LONG_PAGE.html PHOTO.jpg [CONTENT]...
set -euo pipefail

if [[ -z ${IN_XVFB:-} ]]; then
  IN_XVFB=1 exec xvfb-run -a -s '-screen 0 2560x1440x24' "$0" "$@"
fi
build=$(dirname "$0")/../../build
page=$(realpath "$1")
photo=$(realpath "$2")
contents=${*:3}
work=$(mktemp -d)
running=()
trap 'kill "${running[@]}" 2>/dev/null || true; wait; rm -rf "$work"' EXIT

slides() { for key in Next Next Next Prior Prior Prior; do sleep 1.5; xdotool key --delay 0 --repeat 3 $key; done; }
typing() { xdotool type --delay 300 $'for (const Viewer& viewer : viewers) {\n  send(viewer);\n}\n'; }
scroll() { xdotool click --repeat 8 --delay 150 5; sleep 0.7; }
video() { sleep 1; }

# The program itself, whose core chooses the references, leaving out its first 30 frames.
whole_encoder() {
  taskset -c "${CORES:-0-3}" timeout --preserve-status 13.5 "$build/holdfast" encoder --input "$DISPLAY" \
    --listen 127.0.0.1:0 --admin-listen 127.0.0.1:0 --log-level error --save-stream "$work/saved.ivf" >/dev/null
  ffprobe -v error -show_entries packet=pts,size -of csv=p=0 "$work/saved.ivf" | awk -F, '
    NR == 30 { first = $1 }
    NR > 30 { bytes += $2; seconds = ($1 - first) / 30 }
    END { printf "holdfast encoder: %.1f frames/s, %.2f Mbit/s\n", (NR - 30) / seconds, bytes * 8e-6 / seconds }'
}

# measure CONTENT CARRY PAGE [CHROMIUM FLAG]...
measure() {
  if [[ -n $contents && $contents != *$1* ]]; then return; fi
  echo "== $1"
  local flags=("${@:4}")
  if ((EUID == 0)); then flags+=(--no-sandbox --test-type); fi
  chromium "${flags[@]}" --disable-gpu --no-first-run --disable-background-networking --disable-sync \
    --disable-component-update --host-resolver-rules='MAP * ~NOTFOUND' --user-data-dir="$work/$1" \
    --window-position=0,0 --window-size=1707,960 --force-device-scale-factor=1.5 "file://$3" 2>/dev/null &
  running=($!)
  sleep 5
  xdotool mousemove 1500 800
  while true; do "$1"; done &
  running+=($!)
  taskset -c "${CORES:-0-3}" "$build/av1_live_bench" "$DISPLAY"
  whole_encoder
  ffmpeg -nostdin -v error -y -f x11grab -framerate 30 -i "$DISPLAY" -frames:v 300 \
    -c:v libx264rgb -qp 0 -preset ultrafast "$work/clip.mkv"
  kill "${running[@]}"
  wait
  "$build/av1_bytes_bench" "$work/clip.mkv" "$2"
}

{
  echo '<body style="margin:0"><textarea autofocus spellcheck="false" style="width:99vw;height:98vh;'
  echo 'background:#1e1e2e;color:#dde;font:14px monospace">'
  pr -2 -t -w 190 /usr/share/common-licenses/GPL-3 | sed -n 1,100p
  echo '</textarea>'
} >"$work/editor.html"
ffmpeg -nostdin -v error -loop 1 -framerate 30 -i "$photo" -t 12 -r 30 \
  -vf 'scale=1600:-2,rotate=0.1*sin(t),crop=960:540:300+200*sin(t/2):250+80*cos(t),noise=alls=4:allf=t' \
  -pix_fmt yuv420p -preset veryfast "$work/film.mp4"
echo '<h1>A film in a slide</h1><video autoplay muted loop width="640" src="film.mp4"></video>' >"$work/film.html"
sed 's/^/<p>/' /usr/share/common-licenses/BSD >>"$work/film.html"

# Each carry is that of the same kind of content in scenarios/lecture.json.
measure slides 1 "$page" --disable-smooth-scrolling
measure typing 1 "$work/editor.html"
measure scroll 1 "$page" --enable-smooth-scrolling
measure video 0.2 "$work/film.html"
