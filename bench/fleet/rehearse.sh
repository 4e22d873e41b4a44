#!/usr/bin/env bash
# Rehearses a load test on this machine, with a network namespace for each host. It needs root.
# Usage: rehearse.sh FOLDER HOSTS [PLAN-OPTION...]
set -euo pipefail
[[ ${REHEARSING:-} ]] || REHEARSING=1 exec unshare --net --mount "$0" "$@"
here=$(dirname "$0") folder=$1 count=$2
mkdir -p /run/netns
mount -t tmpfs tmpfs /run/netns
ip link add name switch up type bridge
hosts=()
for ((index = 1; index <= count; index++)); do
  host=192.0.2.$index
  hosts+=("$host")
  ip netns add "$host"
  ip link add name "port$index" master switch up type veth peer name card netns "$host"
  ip -n "$host" address add "$host/24" dev card
  ip -n "$host" link set card up
  ip -n "$host" link set lo up
done
(IFS=, && "$here/plan.py" "$folder/plan" --encoders "${hosts[*]:0:2}" --region "1:${hosts[*]:2}" "${@:3}")
start=$(($(date +%s) + 35))
for host in "${hosts[@]}"; do
  ip netns exec "$host" "$here/host.py" "$folder/plan" --host "$host" --start-at "$start" --records "$folder/$host" &
done
ip netns exec "${hosts[0]}" "$here/judge.py" "$folder/plan" --records "$folder/records" --results "$folder"
