"""A cable with delay and loss. Not every kernel has `netem`."""

import fcntl
import os
import queue
import random
import struct
import threading
import time

from air import TAP_WITHOUT_HEADER, TUNSETIFF
from network import ip


class Line:
    """Joins two switches."""

    def __init__(self, switches: tuple[str, str], delay_s: float, dice: random.Random) -> None:
        self.delay_s, self.dice = delay_s, dice
        self.loss = 0.0
        """The share of packets that is lost in each direction."""
        ends = [self._plug(switch) for switch in switches]
        for source, sink in (ends, ends[::-1]):
            under_way: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
            threading.Thread(target=self._take, args=(source, under_way), daemon=True).start()
            threading.Thread(target=self._give, args=(sink, under_way), daemon=True).start()

    @staticmethod
    def _plug(switch: str) -> int:
        tap, name = os.open("/dev/net/tun", os.O_RDWR), f"to-{switch}"
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", name.encode(), TAP_WITHOUT_HEADER))
        ip(None, [f"link set {name} master {switch} up"])
        return tap

    def _take(self, tap: int, under_way: queue.SimpleQueue[tuple[float, bytes]]) -> None:
        while packet := os.read(tap, 65536):
            if self.dice.random() >= self.loss:
                under_way.put((time.monotonic() + self.delay_s, packet))

    @staticmethod
    def _give(tap: int, under_way: queue.SimpleQueue[tuple[float, bytes]]) -> None:
        while True:
            due, packet = under_way.get()
            time.sleep(max(0, due - time.monotonic()))
            os.write(tap, packet)
