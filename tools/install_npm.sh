#!/usr/bin/env bash
# Installs the npm packages of web/, if any is missing. The linters and the browser tests may both ask at once.
cd "$(dirname "$0")/../web" || exit
exec flock package.json sh -c 'npm ls >/dev/null 2>&1 || npm ci --no-audit --no-fund'
