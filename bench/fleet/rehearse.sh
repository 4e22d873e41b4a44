#!/usr/bin/env bash
# Rehearses a load test on this machine, with a network namespace for each host. It needs root.
# Usage: rehearse.sh FOLDER HOSTS [PLAN-OPTION...]
# With CORES=N each relay's host has N cores of its own, which --starve needs.
# With VIEWER_HOSTS=N the last N hosts run the viewers.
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
viewers=${VIEWER_HOSTS:-0}
relays=$(IFS=, && echo "${hosts[*]:2:count-2-viewers}")
places=(--encoders "${hosts[0]},${hosts[1]}" --region "1:$relays")
[[ " $* " != *" --scenario "* ]] || places=("${places[@]:0:2}" --relays "$relays")
((viewers == 0)) || places+=(--viewers "$(IFS=, && echo "${hosts[*]:count-viewers}")")
"$here/plan.py" "$folder/plan" "${places[@]}" "${@:3}"
for index in "${!hosts[@]}"; do
  host=${hosts[index]} command=("$here/host.py" --relay-share 1)
  if ((${CORES:-0} > 0 && index >= 2)); then
    command=(taskset --cpu-list "$(((index - 2) * CORES))-$(((index - 1) * CORES - 1))" "$here/host.py")
  fi
  ip netns exec "$host" "${command[@]}" "$folder/plan" --host "$host" --records "$folder/$host" &
done
ip netns exec "${hosts[0]}" "$here/judge.py" "$folder/plan" --records "$folder/records" --results "$folder"
