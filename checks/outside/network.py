"""A private network, made of a network namespace for each peer."""

import ctypes
import os
import shutil
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, Self, TypeVar

from peer import Peer
from scene import Scene, Skipped

CLONE_NEWNET = 0x4000_0000
ETH_P_ALL = 3
GROUP_PORT = 7461
T = TypeVar("T")


class Datagram(NamedTuple):
    at: float
    sender: str
    receiver: str
    """A peer's name, or a multicast address."""
    payload: bytes


class Segment:
    """Gives each peer a namespace, with an `eth0` that a subclass makes and joins to the others.

    Nothing leads to the machine's own network. In a split packets vanish, and no sender gets an
    error.
    """

    def __init__(self, scene: Scene, near: list[Peer], far: list[Peer]) -> None:
        if os.geteuid() != 0 or not shutil.which("ip") or not shutil.which("nft"):
            raise Skipped("it needs root, iproute2 and nftables, to make networks")
        self.scene = scene
        self.far = far
        self.hosts = {f"10.0.0.{n}": peer for n, peer in enumerate(near + far, 1)}
        self.hub = f"outside-{os.getpid()}"
        self.namespaces: list[str] = []
        self.closing = threading.Event()
        self.is_split = False

    def __enter__(self) -> Self:
        try:
            self._build()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.closing.set()
        self.scene.close()
        for peer in self.hosts.values():
            peer.command_prefix = []
        ip(None, [f"netns delete {namespace}" for namespace in self.namespaces])

    def split(self, side: list[Peer] | None = None) -> None:
        """Parts these, or else the far side, from the rest. It replaces any other split."""
        side = side or self.far
        if self.is_split:
            self.scene.record.add("", "heal")
        self.is_split = True
        self.scene.record.add("", "split", {"side": [peer.name for peer in side]})
        self._cut(side)

    def heal(self) -> None:
        self.is_split = False
        self.scene.record.add("", "heal")
        self._cut([])

    def _cut(self, side: list[Peer]) -> None:
        raise NotImplementedError

    def _plug(self, number: int, namespace: str) -> None:
        raise NotImplementedError

    def _build(self) -> None:
        for n, (address, peer) in enumerate(self.hosts.items()):
            namespace = self._add_namespace(f"{self.hub}-{n}")
            self._plug(n, namespace)
            lines = [f"link set eth0 address {mac(address)} addrgenmode none", "link set eth0 up"]
            lines += ["link set lo up", f"addr add {address}/24 dev eth0"]
            # Fixed neighbours keep ARP's own timers out of the time that a merge takes.
            lines += [f"neigh add {other} lladdr {mac(other)} dev eth0" for other in self.hosts]
            ip(namespace, lines)
            peer.prefix = peer.command_prefix = ["ip", "netns", "exec", namespace]
            peer.listen = f"{address}:7000"

    def _add_namespace(self, name: str) -> str:
        subprocess.run(["ip", "netns", "add", name], check=True)
        self.namespaces.append(name)
        return name


class Network(Segment):
    """A switch in the kernel. A tap keeps what each peer sends, which suits only a small call."""

    def __init__(
        self, scene: Scene, near: list[Peer], far: list[Peer], tapped: bool = True
    ) -> None:
        super().__init__(scene, near, far)
        self.tapped = tapped
        self.datagrams: list[Datagram] = []

    def filter(self, name: str, rules: str) -> None:
        """Replaces the switch's nftables rules of that name."""
        table = f"table bridge {name}"
        chain = f"chain passing {{ type filter hook forward priority 0\n{rules}\n}}"
        script = f"{table}\ndelete {table}\n{table} {{\n{chain}\n}}\n"
        command = ["ip", "netns", "exec", self.hub, "nft", "-f", "-"]
        subprocess.run(command, input=script, text=True, check=True)

    def drop_multicast(self) -> None:
        """That of calls. Multicast DNS still passes."""
        self.filter("groups", f"udp dport {GROUP_PORT} drop")

    def _cut(self, side: list[Peer]) -> None:
        ports = ", ".join(f"port{n}" for n, peer in enumerate(self.hosts.values()) if peer in side)
        ways = (
            f"iif {{ {ports} }} oif != {{ {ports} }}",
            f"iif != {{ {ports} }} oif {{ {ports} }}",
        )
        self.filter("split", "\n".join(f"{way} drop" for way in ways if side))

    def part(self, peers: list[Peer], parted: bool) -> None:
        """These peers lose each other, and nobody else."""
        ports = [n for n, peer in enumerate(self.hosts.values()) if peer in peers]
        state = "on" if parted else "off"
        ip(self.hub, [f"link set port{n} type bridge_slave isolated {state}" for n in ports])

    def deafen(self, peer: Peer, deaf: bool) -> None:
        """Loses all that is sent to this peer, and nothing that it sends."""
        address = next(address for address, host in self.hosts.items() if host is peer)
        if deaf:
            self.scene.record.add("", "split", {"side": [peer.name]})
        else:
            self.scene.record.add("", "heal")
        hardware = mac("10.0.0.254" if deaf else address)
        for namespace in self.namespaces[1:]:
            ip(namespace, [f"neigh replace {address} lladdr {hardware} dev eth0"])
        self.flood(peer, not deaf)

    def gag(self, peer: Peer, gagged: bool) -> None:
        """Loses the unicast that this peer sends."""
        namespace = self.namespaces[1 + list(self.hosts.values()).index(peer)]
        hardware = {other: mac("10.0.0.254" if gagged else other) for other in self.hosts}
        ip(namespace, [f"neigh replace {to} lladdr {at} dev eth0" for to, at in hardware.items()])

    def flood(self, peer: Peer, flooded: bool) -> None:
        """Whether the switch passes multicast to this peer."""
        port, state = list(self.hosts.values()).index(peer), "on" if flooded else "off"
        ip(self.hub, [f"link set port{port} type bridge_slave mcast_flood {state}"])

    @staticmethod
    def received(peer: Peer) -> int:
        """How many datagrams have been read on this peer's host, as its kernel counts them."""
        assert peer.process
        rows = Path(f"/proc/{peer.process.pid}/net/snmp").read_text().split("\nUdp: ")
        return int(rows[2].split()[0])

    def _build(self) -> None:
        ip(self._add_namespace(self.hub), ["link add name switch up type bridge mcast_snooping 0"])
        super()._build()
        if self.tapped:
            kind = socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL)
            tap = within(self.hub, lambda: socket.socket(*kind))
            threading.Thread(target=self._tap, args=(tap,)).start()

    def _plug(self, number: int, namespace: str) -> None:
        plug = f"link add name port{number} type veth peer name eth0 netns {namespace}"
        ip(self.hub, [plug, f"link set port{number} master switch up"])

    def _tap(self, tap: socket.socket) -> None:
        tap.settimeout(0.2)
        tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        with tap:
            while not self.closing.is_set():
                try:
                    packet, (port, protocol, direction, *_) = tap.recvfrom(65536)
                except TimeoutError:
                    continue
                entering = port.startswith("port") and direction != socket.PACKET_OUTGOING
                if entering and protocol == 0x0800 and packet[9] == socket.IPPROTO_UDP:
                    ends = (socket.inet_ntoa(packet[n : n + 4]) for n in (12, 16))
                    sender, receiver = (self.hosts[a].name if a in self.hosts else a for a in ends)
                    self.datagrams.append(Datagram(time.monotonic(), sender, receiver, packet[28:]))


def within(namespace: str, make: Callable[[], T]) -> T:
    """Makes a socket or a device in a namespace."""

    def enter_and_make() -> T:
        with open(f"/run/netns/{namespace}") as file:
            if ctypes.CDLL(None).setns(file.fileno(), CLONE_NEWNET):
                raise OSError(f"cannot enter {namespace}")
        return make()

    # Entering a namespace moves only the calling thread, so a spare one does it.
    with ThreadPoolExecutor(1) as spare:
        return spare.submit(enter_and_make).result()


def ip(namespace: str | None, lines: list[str]) -> None:
    command = ["ip", *(["-n", namespace] if namespace else []), "-batch", "-"]
    subprocess.run(command, input="\n".join(lines) + "\n", text=True, check=True)


def mac(address: str) -> str:
    return f"02:00:00:00:00:{int(address.split('.')[-1]):02x}"
