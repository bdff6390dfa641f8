"""A radio with delay and loss: a TAP device for each peer, and a thread that carries the packets."""

import fcntl
import heapq
import itertools
import os
import random
import select
import struct
import sys
import threading
import time
from collections.abc import Callable

from network import Segment, within
from peer import Peer
from scene import Scene

TUNSETIFF = 0x4004_54CA
TAP_WITHOUT_HEADER = 0x1002
ETHERNET_BYTES = 14


class Air(Segment):
    """A story may change the attributes at any time."""

    def __init__(self, scene: Scene, peers: list[Peer], delay_s: float, loss: float = 0) -> None:
        super().__init__(scene, peers, [])
        self.delay_s = delay_s
        self.loss = loss
        self.passes: Callable[[Peer, Peer, bytes], bool] = lambda sender, receiver, packet: True
        """Whether this IP packet gets through."""
        self._side: set[Peer] = set()
        self._taps: dict[int, Peer] = {}
        self._dice = random.Random(scene.random.random())

    def drop_multicast(self) -> None:
        """That of calls. Multicast DNS still passes."""
        self.passes = lambda sender, receiver, packet: not is_for_a_call_group(packet)

    def _cut(self, side: list[Peer]) -> None:
        self._side = set(side)

    def _plug(self, number: int, namespace: str) -> None:
        tap = within(namespace, lambda: os.open("/dev/net/tun", os.O_RDWR))
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", b"eth0", TAP_WITHOUT_HEADER))
        self._taps[tap] = list(self.hosts.values())[number]

    def _build(self) -> None:
        super()._build()
        sys.setswitchinterval(0.001)
        threading.Thread(target=self._carry).start()

    def _carry(self) -> None:
        taps, order = list(self._taps), itertools.count()
        under_way: list[tuple[float, int, int, bytes]] = []
        while not self.closing.is_set():
            for source in select.select(taps, [], [], 0.001)[0]:
                frame = os.read(source, 2048)
                # A hardware address ends with the host's number, counted from 1.
                for tap in taps if frame[0] & 1 else taps[frame[5] - 1 : frame[5]]:
                    way = self._taps[source], self._taps[tap], frame[ETHERNET_BYTES:]
                    if tap != source and self._arrives(*way) and (delay := self._delay(*way)) >= 0:
                        due = time.monotonic() + delay
                        heapq.heappush(under_way, (due, next(order), tap, frame))
            while under_way and under_way[0][0] <= time.monotonic():
                os.write(*heapq.heappop(under_way)[2:])
        for tap in taps:
            os.close(tap)

    def _delay(self, sender: Peer, receiver: Peer, packet: bytes) -> float:
        """Negative if a queue has no room for it."""
        return self.delay_s

    def _arrives(self, sender: Peer, receiver: Peer, packet: bytes) -> bool:
        return (
            (sender in self._side) == (receiver in self._side)
            and self.passes(sender, receiver, packet)
            and self._dice.random() >= self.loss
        )


def is_multicast(packet: bytes) -> bool:
    return packet[16] >= 224


def is_for_a_call_group(packet: bytes) -> bool:
    return packet[16] == 239
