#!/usr/bin/env bash
# Renews cmake/relay_profile.tar.xz, by which the relay is compiled, from a short lecture. Run it before a release.
# It needs the programs in build/.
set -euo pipefail
cd "$(dirname "$0")/.."
folder=build-train
objects=$folder/CMakeFiles/holdfast_busiest.dir
# A file in which nothing ran more often than once a frame is left out.
least_count=5000

tools/build.sh $folder holdfast-relay -DHOLDFAST_TRAIN=ON
cp build/holdfast{,-encoder,-lab} $folder
find $objects -name '*.gcda' -delete
python3 - >$folder/lecture.json <<'END'
import json
lecture = json.load(open("scenarios/lecture-small.json"))
lecture["stream"]["sound"] = True
# One relay gets enough viewers for its sound to ride.
for site in lecture["sites"]:
    site["max_viewers"] = 200
lecture["cohorts"] += [cohort | {"name": cohort["name"] + "_more", "relays": [0, 0]} for cohort in lecture["cohorts"]]
print(json.dumps(lecture))
END
$folder/holdfast trial $folder/lecture.json >/dev/null &
trial=$!
sleep 45
# A relay writes its profile only if it exits by itself, which it does at the second signal.
mapfile -t relays < <(pgrep -P "$trial" -f ' relay ')
kill "${relays[@]}"
sleep 0.2
kill "${relays[@]}" 2>/dev/null || true
sleep 2
kill "$trial" 2>/dev/null || true
wait "$trial" || true

busiest=()
while read -r file; do
  if gcov-dump -l "$objects/$file" | awk -v least=$least_count '
    /COUNTERS|FUNCTION/ { arcs = /COUNTERS arcs/; next }
    arcs { for (at = 3; at <= NF; ++at) if ($at + 0 >= least) found = 1 }
    END { exit !found }'; then
    busiest+=("$file")
  fi
done < <(find $objects -name '*.gcda' -printf '%P\n' | sort)
((${#busiest[@]})) || {
  echo "the relays left no profile" >&2
  exit 1
}
tar -cJf cmake/relay_profile.tar.xz --owner=0 --group=0 -C $objects "${busiest[@]}"
