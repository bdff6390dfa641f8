"""Hosts, switches and routers, made of network namespaces inside the story's own."""

import itertools
import socket
import subprocess
import threading
import time
import zlib
from pathlib import Path
from typing import Literal, NamedTuple

from network import ETH_P_ALL, ip
from peer import Peer
from scene import Scene, wait

Nat = Literal["cone", "symmetric"]

# Like a home router's: nothing from outside gets in, or leaves a trace, unless it was asked for.
FIREWALL = """
table inet router {
    chain input { type filter hook input priority 0; iifname "eth0" meta l4proto udp drop; }
    chain forward { type filter hook forward priority 0; iifname "eth0" ct state new drop; }
    chain out { type nat hook postrouting priority 100; oifname "eth0" masquerade %s; }
}
"""
FILTER = """
table inet filter {
    chain %s { type filter hook %s priority 0; %s; }
}
"""


class Packet(NamedTuple):
    at: float
    sender: str
    frame: bytes


class World:
    """Nothing in it leads to the machine's own network, and all of it ends with the story."""

    def __init__(self, scene: Scene, tapped: bool = True) -> None:
        self.scene = scene
        self.switches: set[str] = set()
        self.ports: dict[str, str] = {}
        self.numbers = itertools.count()
        self.multicast: list[Packet] = []
        """Every multicast DNS packet, as it entered a switch."""
        self.hop_limits: set[int] = set()
        """Those of the packets for the calls' multicast groups."""
        self.datagrams: list[Packet] = []
        """Every UDP packet over IPv4, as it entered a switch, once `keeps_datagrams` is set."""
        self.keeps_datagrams = False
        if tapped:
            tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
            threading.Thread(target=self._tap, args=(tap,), daemon=True).start()

    def host(self, name: str, switch: str, *addresses: str, gateway: str = "") -> Peer:
        """A device that listens on every interface. It has IPv6 only if it is given an address."""
        self._add(name)
        self.plug(name, switch, *addresses, gateway=gateway)
        peer = self.scene.peer(name)
        peer.prefix = peer.command_prefix = ["ip", "netns", "exec", name]
        peer.listen = "[::]:0"
        return peer

    def router(self, name: str, legs: dict[str, str], nat: Nat | None = None) -> None:
        """`legs` gives its address on each switch. A NAT's outside is the first."""
        self._add(name)
        self.set(name, "ipv4/ip_forward", 1)
        if any(":" in address for address in legs.values()):
            self.set(name, "ipv6/conf/all/forwarding", 1)
        for n, (switch, address) in enumerate(legs.items()):
            self.plug(name, switch, address, card=f"eth{n}")
        if nat:
            rules = FIREWALL % ("fully-random" if nat == "symmetric" else "")
            inside(name, "nft", "-f", "-", given=rules)

    def plug(
        self, name: str, switch: str, *addresses: str, gateway: str = "", card: str = "eth0"
    ) -> None:
        if switch not in self.switches:
            self.switches.add(switch)
            ip(None, [f"link add name {switch} up type bridge mcast_snooping 0"])
        port = f"port{next(self.numbers)}"
        self.ports[port] = name
        cable = f"link add name {port} type veth peer name {card} netns {name}"
        ip(None, [cable, f"link set {port} master {switch} up"])
        # A card keeps its hardware address, so that others' ARP caches stay true.
        hardware = (b"\x02" + zlib.crc32(f"{name} {card}".encode()).to_bytes(5)).hex(":")
        ip(name, [f"link set {card} address {hardware} addrgenmode none", f"link set {card} up"])
        # As with DHCP, the address comes only once the link carries packets.
        show = ["ip", "-details", "link", "show", port]
        if not wait(lambda: b"state forwarding" in subprocess.check_output(show), 5):
            raise OSError(f"{port} does not come up")
        lines = [
            f"addr add {address} dev {card} {'nodad' * (':' in address)}" for address in addresses
        ]
        ip(name, lines + [f"route add default via {gateway}"] * bool(gateway))

    def move(self, peer: Peer, switch: str, *addresses: str, gateway: str = "") -> None:
        """The old interface goes with its addresses, and then a new one comes."""
        ip(peer.name, ["link delete eth0"])
        self.plug(peer.name, switch, *addresses, gateway=gateway)

    def drop_multicast(self, *peers: Peer) -> None:
        for peer in peers:
            self.filter(peer.name, "input", "meta l4proto udp meta pkttype multicast drop")

    def filter(self, name: str, hook: str, rule: str) -> None:
        inside(name, "nft", "-f", "-", given=FILTER % (hook, hook, rule))

    def snoop(self, switch: str, every: int = 2) -> None:
        """Makes a switch that asks every so many seconds who is in which group, and heeds that."""
        self.switches.add(switch)
        times = {"query": every * 100, "startup_query": every * 100, "membership": every * 200}
        options = " ".join(f"mcast_{name}_interval {time}" for name, time in times.items())
        # Until that first second is over it floods reports, and hosts who hear one withhold theirs.
        options += " mcast_query_response_interval 100"
        lines = [f"link add name {switch} type bridge mcast_snooping 1 {options}"]
        # In one command, the querier would start before those times are set.
        lines += [f"link set {switch} type bridge mcast_querier 1"]
        ip(None, [*lines, f"addr add fe80::ffff/64 dev {switch} nodad", f"link set {switch} up"])
        time.sleep(1)

    def packets(self, name: str) -> tuple[int, int]:
        """How many a host has sent and been sent, as the kernel counts them at the switch."""
        rows = (line.split() for line in Path("/proc/net/dev").read_text().splitlines())
        ours = [row for row in rows if self.ports.get(row[0].rstrip(":")) == name]
        return sum(int(row[2]) for row in ours), sum(int(row[10]) for row in ours)

    def set(self, name: str, setting: str, value: int) -> None:
        inside(name, "tee", f"/proc/sys/net/{setting}", given=str(value))

    def _add(self, name: str) -> None:
        ip(None, [f"netns add {name}"])
        ip(name, ["link set lo up"])

    def _tap(self, tap: socket.socket) -> None:
        mdns = (bytes.fromhex("01005e0000fb"), bytes.fromhex("3333000000fb"))
        while True:
            frame, (port, _, direction, *_) = tap.recvfrom(65536)
            if frame[:6] in mdns and port in self.ports and direction != socket.PACKET_OUTGOING:
                self.multicast.append(Packet(time.monotonic(), self.ports[port], frame))
            is_udp = frame[12:14] == b"\x08\x00" and frame[23] == socket.IPPROTO_UDP
            is_entering = port in self.ports and direction != socket.PACKET_OUTGOING
            if self.keeps_datagrams and is_udp and is_entering:
                self.datagrams.append(Packet(time.monotonic(), self.ports[port], frame))
            if frame[12:14] == b"\x08\x00" and frame[30] == 239:
                self.hop_limits.add(frame[22])
            elif frame[12:14] == b"\x86\xdd" and frame[38:40] == b"\xff\x12":
                self.hop_limits.add(frame[21])


def inside(name: str, *command: str, given: str) -> None:
    line = ["ip", "netns", "exec", name, *command]
    subprocess.run(line, input=given, text=True, check=True, stdout=subprocess.DEVNULL)
