#!/usr/bin/env bash
# Installs what is missing, builds everything and runs the tests. Arguments go to ctest, such as `-L config`.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")"
tools/install.sh build package test
tools/build.sh build all -DBUILD_TESTING=ON
# Many tests run several processes in real time, so each gets two cores.
exec ctest --test-dir build --output-on-failure --no-tests=error --timeout 600 -j "$(((${JOBS:-$(nproc)} + 1) / 2))" "$@"
