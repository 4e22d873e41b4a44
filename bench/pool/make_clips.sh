#!/usr/bin/env bash
# Makes the clips for this folder's benchmarks. `tools/install.sh test bench` installs what it needs.
# Usage: make_clips.sh FOLDER SEED
set -euo pipefail
make="$(dirname "$0")/../av1/make_lecture.py"
mkdir -p "$1"
xargs -L 1 -P 5 "$make" <<CLIPS
$1/lecture --seed $2 --seconds 60
$1/slides --seed $(($2 + 1)) --seconds 30 --only slide typing slide
$1/camera --seed $(($2 + 2)) --seconds 30 --only slide typing slide --camera
$1/film --seed $(($2 + 3)) --seconds 14 --only full_film
$1/turns --seed $(($2 + 4)) --seconds 30 --only slide full_film reading film --camera
CLIPS
