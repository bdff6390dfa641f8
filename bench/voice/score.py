"""Compares what was heard with what was said. Both are at 16 kHz, and start at the same moment."""

from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray
from pystoi import stoi
from scipy.signal import correlate

RATE = 16_000
BLOCK = RATE // 100
WINDOW = RATE // 2
MAX_DELAY = RATE * 6 // 10
Samples: TypeAlias = NDArray[np.float64]


def align(said: Samples, heard: Samples) -> tuple[list[float], Samples]:
    """The delay in ms of each half second that has speech, and `heard` with the delay taken out."""
    delays, aligned, delay = [], [], 0
    for start in range(0, min(len(said), len(heard) - MAX_DELAY) - WINDOW, WINDOW):
        window = said[start : start + WINDOW]
        if (window**2).mean() > 1e-4:
            delay = correlate(heard[start : start + WINDOW + MAX_DELAY], window, "valid").argmax()
            delays.append(delay * 1000 / RATE)
        aligned.append(heard[start + delay : start + delay + WINDOW])
    return delays, np.concatenate(aligned)


def score(said: Samples, heard: Samples) -> tuple[list[float], float]:
    """The delays, and STOI."""
    delays, aligned = align(said, heard)
    return delays, stoi(said[: len(aligned)], aligned, RATE)
