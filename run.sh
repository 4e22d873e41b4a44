#!/usr/bin/env bash
# Installs what is missing, builds build/holdfast, and runs it with these arguments (`demo` if none).
set -euo pipefail
root=$(dirname "$(readlink -f "$0")")
"$root/tools/install.sh" build >&2 </dev/null
"$root/tools/build.sh" build holdfast </dev/null | sed -u '/^ninja: \(Entering directory\|no work to do\)/d' >&2
exec "$root/build/holdfast" "${@:-demo}"
