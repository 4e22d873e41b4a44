#!/usr/bin/env bash
# Downloads a source package of a release of Debian into the current folder, from the mirror that this host's apt uses.
# It needs no root, and leaves the host's own lists alone. Usage: debian_source.sh RELEASE PACKAGE
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/lists" "$work/parts"

apt-get indextargets --no-release-info --format "deb-src \$(REPO_URI) $1 main" \
  'Release: bookworm' 'Component: main' | sort -u >"$work/sources.list"
apt=(apt-get -qq -o Acquire::Retries=3 -o APT::Sandbox::User="$(id -un)" -o Dir::Cache="$work"
  -o Dir::Etc::SourceList="$work/sources.list" -o Dir::Etc::SourceParts="$work/parts" -o Dir::State::Lists="$work/lists")
"${apt[@]}" update
"${apt[@]}" source --download-only "$2"
