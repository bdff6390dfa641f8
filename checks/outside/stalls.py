"""Notes when the machine itself stalls, so that a late peer can be told from a busy machine."""

import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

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
                scene.record.add(
                    "", "stall", {"part": part, "ms": late, "load": os.getloadavg()[0]}
                )

    with (scene.folder / "sync-probe").open("wb", buffering=0) as probe:

        def sync() -> None:
            os.pwrite(probe.fileno(), b".", 0)
            os.fdatasync(probe.fileno())

        watchers = [
            threading.Thread(target=watch, args=("CPU", lambda: None, 0.02)),
            threading.Thread(target=watch, args=("disk", sync, 0.1)),
        ]
        for watcher in watchers:
            watcher.start()
        try:
            yield
        finally:
            done.set()
            for watcher in watchers:
                watcher.join()


def near(history: History, at: float) -> str:
    """The worst stall within 3 s, in words. It is evidence for the reader, and excuses nothing."""
    stalls = [stall.data for stall in history.all("stall") if abs(stall.at - at) < 3]
    if not stalls:
        return ""
    worst = max(stalls, key=lambda stall: stall["ms"])
    return f" [the check's own {worst['part']} stalled {worst['ms']} ms, load {worst['load']:.0f}]"
