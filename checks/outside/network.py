"""A private network of two switches and a cable between them, made of network namespaces."""

import ctypes
import os
import shutil
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, Self

from peer import Peer
from scene import Scene, Skipped

CLONE_NEWNET = 0x4000_0000
ETH_P_ALL = 3


class Datagram(NamedTuple):
    at: float
    sender: str
    receiver: str
    """A peer's name, or a multicast address."""
    payload: bytes


class Network:
    """Gives each peer a namespace on the near or the far switch, and taps what it sends.

    Nothing leads to the machine's own network. A split unplugs the cable, so packets vanish and
    no sender gets an error.
    """

    def __init__(self, scene: Scene, near: list[Peer], far: list[Peer]) -> None:
        if os.geteuid() != 0 or not shutil.which("ip"):
            raise Skipped("it needs root and iproute2, to make network namespaces")
        self.scene = scene
        self.far = far
        self.hosts = {f"10.0.0.{n}": peer for n, peer in enumerate(near + far, 1)}
        self.hub = f"outside-{os.getpid()}"
        self.namespaces: list[str] = []
        self.datagrams: list[Datagram] = []
        self.closing = threading.Event()

    def __enter__(self) -> Self:
        try:
            self._build()
        except BaseException:
            self.__exit__()
            raise
        threading.Thread(target=self._tap, args=(self._open_tap(),)).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.closing.set()
        self.scene.close()
        for peer in self.hosts.values():
            peer.command_prefix = []
        for namespace in self.namespaces:
            subprocess.run(["ip", "netns", "delete", namespace], check=True)

    def split(self) -> None:
        self.scene.record.add("", "split", {"side": [peer.name for peer in self.far]})
        ip(self.hub, ["link set cable-far nomaster"])

    def heal(self) -> None:
        self.scene.record.add("", "heal")
        ip(self.hub, ["link set cable-far master far"])

    def part(self, peers: list[Peer], parted: bool) -> None:
        """These peers of one side lose each other, and nobody else."""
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
        self._add_namespace(self.hub)
        lines = ["link add name cable-near type veth peer name cable-far"]
        for side in ("near", "far"):
            lines += [f"link add name {side} up type bridge"]
            lines += [f"link set cable-{side} master {side} up"]
        ip(self.hub, lines)
        for n, (address, peer) in enumerate(self.hosts.items()):
            namespace = self._add_namespace(f"{self.hub}-{n}")
            side = "far" if peer in self.far else "near"
            plug = f"link add name port{n} type veth peer name eth0 netns {namespace}"
            ip(self.hub, [plug, f"link set port{n} master {side} up"])
            lines = [f"link set eth0 address {mac(address)} up", f"addr add {address}/24 dev eth0"]
            # Fixed neighbours keep ARP's own timers out of the time that a merge takes.
            lines += [f"neigh add {other} lladdr {mac(other)} dev eth0" for other in self.hosts]
            ip(namespace, lines)
            peer.prefix = peer.command_prefix = ["ip", "netns", "exec", namespace]
            peer.listen = f"{address}:7000"

    def _add_namespace(self, name: str) -> str:
        subprocess.run(["ip", "netns", "add", name], check=True)
        self.namespaces.append(name)
        return name

    def _open_tap(self) -> socket.socket:
        def inside_hub() -> socket.socket:
            with open(f"/run/netns/{self.hub}") as namespace:
                if ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET):
                    raise OSError("cannot enter the hub's namespace")
            return socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))

        # Entering a namespace moves only the calling thread, so a spare one does it.
        with ThreadPoolExecutor(1) as spare:
            return spare.submit(inside_hub).result()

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


def ip(namespace: str | None, lines: list[str]) -> None:
    command = ["ip", *(["-n", namespace] if namespace else []), "-batch", "-"]
    subprocess.run(command, input="\n".join(lines) + "\n", text=True, check=True)


def mac(address: str) -> str:
    return f"02:00:00:00:00:{int(address.split('.')[-1]):02x}"
