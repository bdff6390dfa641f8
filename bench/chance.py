"""Whether two builds differ by more than luck, given the same runs of each."""

import random
from collections.abc import Callable, Sequence
from typing import TypeVar

T = TypeVar("T")
SHUFFLES = 2_000
# Far enough from any verdict to stop shuffling.
HITS_OF_NO_DIFFERENCE = 200


def by_luck(figure: Callable[[list[T]], float], pairs: Sequence[tuple[T, T]]) -> float:
    """How often luck alone would make `figure` differ so much, either way.

    If the builds are alike, each pair's two runs could as well have changed places. So this counts
    the ways of swapping them that give as large a difference: all of them, or a seeded sample.
    """
    same = [old for old, new in pairs if old == new]
    differing = [(old, new) for old, new in pairs if old != new]

    def difference(swaps: int) -> float:
        sides = [(pair, swaps >> at & 1) for at, pair in enumerate(differing)]
        old = figure(same + [pair[side] for pair, side in sides])
        return abs(figure(same + [pair[1 - side] for pair, side in sides]) - old)

    dice, ways = random.Random(0), 2 ** len(differing)
    tried = (
        range(ways) if ways <= SHUFFLES else [0, *(dice.randrange(ways) for _ in range(SHUFFLES))]
    )
    seen, hits = difference(0) * (1 - 1e-9), 0
    for count, swaps in enumerate(tried, 1):
        hits += difference(swaps) >= seen
        if hits == HITS_OF_NO_DIFFERENCE:
            return hits / count
    return hits / len(tried)
