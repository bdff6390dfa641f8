"""Notes when a machine or a path stalls, so that this can be told from a late peer."""

import os
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from history import History
from scene import Scene

STALL_MS = 100


@contextmanager
def watching(scene: Scene) -> Iterator[None]:
    """Puts on record each short sleep, and each small sync beside the homes, that comes late."""
    done = threading.Event()

    def watch(part: str, work: Callable[[], object], pause: float) -> None:
        while not done.is_set():
            began = time.monotonic()
            time.sleep(pause)
            work()
            if (late := round(1000 * (time.monotonic() - began - pause))) > STALL_MS:
                scene.record.add("", "stall", {"part": part, "ms": late})

    with (scene.folder / "sync-probe").open("wb", buffering=0) as probe:

        def sync() -> None:
            os.pwrite(probe.fileno(), b".", 0)
            os.fdatasync(probe.fileno())

        watchers = [
            threading.Thread(target=watch, args=("CPU", lambda: None, 0.02)),
            threading.Thread(target=watch, args=("disk", sync, 0.1)),
        ]
        with running(watchers, done):
            yield


@contextmanager
def watching_paths(scene: Scene, hosts: list[tuple[str, int]], own: int) -> Iterator[None]:
    """Sends each other host an empty datagram every 20 ms, and puts their silences on record."""
    done = threading.Event()
    others = [host for host in hosts if host != hosts[own]]

    def send(probe: socket.socket) -> None:
        while not done.wait(0.02):
            for host in others:
                with suppress(OSError):
                    probe.sendto(b"", host)

    def listen(probe: socket.socket) -> None:
        last: dict[tuple[str, int], float] = {}
        while not done.is_set():
            with suppress(OSError):
                _, host = probe.recvfrom(1)
                now = time.monotonic()
                late, last[host] = round(1000 * (now - last.get(host, now))), now
                # A longer silence is a split or a power loss, of which the judge is told.
                if host in others and STALL_MS < late < 3000:
                    part = f"path {hosts.index(host)}>{own}"
                    scene.record.add("", "stall", {"part": part, "ms": late})

    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(hosts[own])
        probe.settimeout(0.1)
        threads = [threading.Thread(target=work, args=(probe,)) for work in (send, listen)]
        with running(threads, done):
            yield


@contextmanager
def running(threads: list[threading.Thread], done: threading.Event) -> Iterator[None]:
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        done.set()
        for thread in threads:
            thread.join()


def near(history: History, at: float) -> str:
    """The worst stalls within 2 s, in words. They are evidence, and excuse nothing."""
    stalls = [stall.data for stall in history.all("stall") if abs(stall.at - at) < 2]
    worst = sorted(stalls, key=lambda stall: -stall["ms"])[:3]
    return "".join(f" [the check's own {s['part']} stalled {s['ms']} ms]" for s in worst)
