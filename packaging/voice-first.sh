#!/bin/sh
# Has a Linux router send Muster's voice first on a thin link. See docs/guide/networks.md.
#
#   voice-first.sh INTERFACE KBIT    for what leaves by that interface; a little under the link's rate
#   voice-first.sh INTERFACE off
#
# The rest is sure of 30% and has a queue of 64 ms. With less, or a longer queue, calls stall.
set -eu

case $#:${2-} in
2:off) exec tc qdisc delete dev "$1" root ;;
2:*[!0-9]* | 2:0* | 2:? | 2: | [!2]* | 2[0-9]*)
    echo "usage: voice-first.sh INTERFACE KBIT|off" >&2
    exit 2
    ;;
esac
link=$1 kbit=$2

# The first step gives the second a known queue to replace, whatever was there.
# The tbf limits nothing. It cuts up what a network card has merged, which no short queue would take.
tc -batch - <<STEPS
qdisc replace dev $link root handle 7460: pfifo
qdisc replace dev $link root handle 1: htb default 20
class add dev $link parent 1: classid 1:1 htb rate ${kbit}kbit burst 1600 quantum 1500
class add dev $link parent 1:1 classid 1:10 htb rate $((kbit * 7 / 10))kbit ceil ${kbit}kbit prio 0 quantum 1500
class add dev $link parent 1:1 classid 1:20 htb rate $((kbit * 3 / 10))kbit ceil ${kbit}kbit prio 1 quantum 1500
qdisc add dev $link parent 1:10 bfifo limit $((kbit < 128 ? 3200 : kbit * 25))
qdisc add dev $link parent 1:20 tbf rate $((kbit * 20))kbit burst 3200 limit $((kbit < 400 ? 3200 : kbit * 8))
filter add dev $link parent 1: prio 1 protocol ip u32 match ip dsfield 0xb8 0xfc flowid 1:10
filter add dev $link parent 1: prio 2 protocol ipv6 u32 match ip6 priority 0xb8 0xfc flowid 1:10
STEPS
