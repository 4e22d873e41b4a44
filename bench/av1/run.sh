#!/usr/bin/env bash
# Measures the AV1 source on the clips of make_clips.py, as OBS sends them: offline for bytes and fidelity, and
# then in real time. Build the whole project first. Usage: [CORES=0-3] [MAX_MBPS=3.2] run.sh FOLDER
set -euo pipefail
build=$(dirname "$0")/../../build
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

for clip in "$1"/*.ts; do
  echo "== $(basename "$clip" .ts)"
  taskset -c "${CORES:-0-3}" "$build/av1_bytes_bench" "$clip" "${clip%.ts}.mkv" "${MAX_MBPS:-3.2}"
  ffmpeg -nostdin -v error -y -stream_loop 2 -i "$clip" -c copy "$work/long.mkv"
  taskset -c "${CORES:-0-3}" "$build/av1_live_bench" "$work/long.mkv" "${MAX_MBPS:-3.2}"
done
