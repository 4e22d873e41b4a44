#!/usr/bin/env bash
# Builds build/holdfast_VERSION_ARCH.deb and build/holdfast-relay_VERSION_ARCH.deb.
set -euo pipefail
cd "$(dirname "$0")/.."
tools/install.sh build package
tools/build.sh build holdfast
cd build
cpack
