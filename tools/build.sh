#!/usr/bin/env bash
# Configures FOLDER if the options changed, and builds TARGET there. Usage: build.sh FOLDER TARGET [-DOPTION...]
set -euo pipefail
cd "$(dirname "$0")/.."
folder=$1 target=$2
shift 2

# A compiler that has read Boost takes up to 1.5 GiB.
memory_jobs=$(awk '/^MemAvailable/ { print int($2 / 1500000) }' /proc/meminfo)
jobs=${JOBS:-$((memory_jobs < $(nproc) ? memory_jobs : $(nproc)))}

mkdir -p "$folder"
exec 9>"$folder/.lock"
flock 9
configure=false
[[ -f $folder/build.ninja ]] || configure=true
for option in "$@"; do
  name=${option%%=*}
  [[ $(sed -n "s/^${name#-D}:[A-Z]*=//p" "$folder/CMakeCache.txt" 2>/dev/null) == "${option#*=}" ]] || configure=true
done
if $configure; then
  cmake -S . -B "$folder" -G Ninja -DBUILD_TESTING=OFF "$@" --log-level=WARNING
fi
ninja -C "$folder" -j "$((jobs > 0 ? jobs : 1))" "$target" 9>&-
