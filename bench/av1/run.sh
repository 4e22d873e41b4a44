#!/usr/bin/env bash
# Measures the AV1 source on the clips of make_clips.py: offline for bytes and fidelity, and then in real time.
# Build the whole project first. Usage: [CORES=0-3] run.sh FOLDER
set -euo pipefail
build=$(dirname "$0")/../../build
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# Each carry is that of the same kind of content in scenarios/lecture.json.
for content in slides:1 typing:1 scrolling:1 film:0.2; do
  clip=$1/${content%:*}.mkv
  echo "== ${content%:*}"
  "$build/av1_bytes_bench" "$clip" "${content#*:}"
  ffmpeg -nostdin -v error -y -stream_loop 2 -i "$clip" -c copy "$work/long.mkv"
  taskset -c "${CORES:-0-3}" "$build/av1_live_bench" "$work/long.mkv"
done
