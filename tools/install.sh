#!/usr/bin/env bash
# Installs the missing Debian packages of the named groups in packages.txt. Usage: install.sh GROUP...
set -euo pipefail

mapfile -t wanted < <(awk -v groups=" $* " -v machine="$(dpkg --print-architecture)" '
  /^# [a-z]+$/ { chosen = index(groups, " " $2 " ") }
  chosen && /^[a-z]/ && (NF == 1 || $2 == machine) { print $1 }' "$(dirname "$0")/packages.txt")

# A package also counts when another provides it, as some builds of nodejs do npm.
mapfile -t missing < <(comm -23 <(printf '%s\n' "${wanted[@]}" | sort -u) \
  <(dpkg-query -W -f '${db:Status-Status} ${Package} ${Provides}\n' | sed -n 's/^installed //p' | tr -s ', ' '\n' | sort -u))
((${#missing[@]})) || exit 0

echo "Installing ${missing[*]}"
apt=(env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=600)
((EUID == 0)) || apt=(sudo "${apt[@]}")
"${apt[@]}" update
"${apt[@]}" install -y --no-install-recommends "${missing[@]}"
