#!/bin/bash
# capped.sh MB_PER_S COMMAND...: runs a benchmark with each node's traffic to its peers capped.
# It needs Linux, root, at most 250 nodes and a workload with round_trips_ms, which gives each node an address of its own.
set -e
[ "$CAPPED" ] || CAPPED=1 exec unshare --net "$0" "$@"
rate=$1; shift
ip link set lo up
{
  echo "qdisc add dev lo root handle 1: htb direct_qlen 100000"
  for node in $(seq 1 250); do
    echo "class add dev lo parent 1: classid 1:$node htb rate ${rate}mbps burst 512k cburst 512k quantum 65536"
    echo "qdisc add dev lo parent 1:$node bfifo limit $((rate * 20))k"
    echo "filter add dev lo parent 1: protocol ip prio 1 u32 match ip src 127.1.0.$node flowid 1:$node"
  done
} | tc -batch -
"$@" || status=$?
echo "The nodes that sent most, in MB, and their dropped packets:"
tc -s class show dev lo | awk '/Sent/ { print int($2 / 1e6), $7 + 0 }' | sort -rn | head -6
exit ${status:-0}
