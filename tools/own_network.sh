#!/usr/bin/env bash
# Runs a command in a new network namespace that has only loopback. It needs root.
exec unshare --net sh -c 'ip link set lo up && exec "$@"' sh "$@"
