#!/usr/bin/env bash
# Lints the files under the given paths (all if none): C++, shell, Python and TypeScript.
# clang-tidy reads the compile commands in build/, which ./test.sh makes.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
mapfile -t files < <(git ls-files --cached --others --exclude-standard -- "${@:-.}" | xargs -r -d '\n' ls -d 2>/dev/null)
status=0

# Usage: lint PATTERN [XARGS-OPTION...] COMMAND...
lint() {
  printf '%s\n' "${files[@]}" | { grep -E "$1" || true; } | xargs -r -d '\n' "${@:2}" || status=1
}

lint '\.(cpp|h)$' clang-format-19 --dry-run --Werror
lint '\.sh$|^\.ci/run$|^packaging/(pre|post)|/stand_ins/' shellcheck
tools/unique_types.py || status=1
# Such a path would get round the check of who may use whom.
! git grep -nE '#include ["<](/|.*\.\./)' src || status=1
lint '\.py$' flake8 --max-line-length 120
lint '^(tools|bench)/.*\.py$' -n 1 mypy --strict --ignore-missing-imports --no-error-summary --cache-dir build/mypy
if printf '%s\n' "${files[@]}" | grep -E '\.ts$' >/dev/null; then
  tools/install_npm.sh && npm --prefix web run --silent lint && npm --prefix web run --silent typecheck || status=1
fi
# WebAssembly is compiled apart, for another target.
mapfile -t files < <(printf '%s\n' "${files[@]}" | grep -v '^src/apps/[^/]*wasm/')
lint '\.cpp$' tools/tidy.py
exit "$status"
