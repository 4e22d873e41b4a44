#!/usr/bin/env bash
# Runs pixels.mjs in a network namespace of its own. It needs root. Usage: pixels.sh [ROUNDS]
set -euo pipefail
[[ ${IN_OWN_NETWORK:-} ]] || IN_OWN_NETWORK=1 exec unshare --net "$0" "$@"
ip link set lo up
# A browser that has only loopback believes that it is offline.
ip link add name card up type veth peer name wall
ip link set wall up
ip address add 192.0.2.1/24 dev card
exec node "$(dirname "$0")/pixels.mjs" "$@"
