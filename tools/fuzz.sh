#!/usr/bin/env bash
# Builds the fuzzers, and runs the named ones (all if none) side by side. Usage: fuzz.sh SECONDS [NAME...]
# Seeds come from tests/fuzz/corpus/NAME. What a run finds stays in build-fuzz/.
set -euo pipefail
cd "$(dirname "$0")/.."
seconds=${1:?usage: fuzz.sh SECONDS [NAME...]}
shift
names=("$@")
(($#)) || mapfile -t names < <(find tests/fuzz -name '*_fuzzer.cpp' -printf '%f\n' | sed 's/_fuzzer.cpp$//')
tools/build.sh build-fuzz fuzzers -DCMAKE_CXX_COMPILER=clang++-19 -DBUILD_TESTING=ON -DHOLDFAST_FUZZ=ON

fuzz() {
  local name=$1 corpus=("build-fuzz/corpus/$1") log=build-fuzz/$1.log
  mkdir -p "${corpus[0]}"
  [[ ! -d tests/fuzz/corpus/$name ]] || corpus+=("tests/fuzz/corpus/$name")
  if "build-fuzz/${name}_fuzzer" -max_total_time="$seconds" -seed="${SEED:-0}" -timeout=60 \
    -artifact_prefix="build-fuzz/$name-" "${corpus[@]}" >"$log" 2>&1; then
    echo "$name: $(tail -n 1 "$log")"
  else
    tail -n 60 "$log"
    return 1
  fi
}
export -f fuzz
export seconds
printf '%s\n' "${names[@]}" | xargs -r -P "${JOBS:-$(nproc)}" -I{} bash -c 'fuzz {}'
