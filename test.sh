#!/usr/bin/env bash
# Installs what is missing, builds everything and runs the tests. Arguments go to ctest, such as `-L config`.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")"
tools/install.sh build package test
tools/build.sh build all -DBUILD_TESTING=ON
# cmake/schedule.cmake decides how many run at once, so -j is only a ceiling.
exec ctest --test-dir build --output-on-failure --no-tests=error --timeout 600 -j "$((4 * ${JOBS:-$(nproc)}))" \
  --output-junit tests.xml --test-output-truncation middle "$@"
