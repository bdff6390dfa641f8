"""Checks Muster's promises from outside: `python3 checks/outside`. See README.md here."""

import argparse
import signal
import sys
import tempfile
import traceback
from collections.abc import Callable
from multiprocessing import Pool
from pathlib import Path

import crashes
import decisions
import figures
import floods
import inputs
import splits
from scene import Scene, Skipped
from verdict import judge

Story = Callable[[Scene], None]

# Longest first. Three at a time make about 30 processes.
SHARING: list[Story] = [
    crashes.churn,
    crashes.blackouts,
    splits.uneven_split,
    decisions.regrouping,
    inputs.bad_input,
    splits.even_split,
    inputs.saved_calls,
    decisions.expulsions,
    splits.relay,
    splits.deaf_leader,
    inputs.two_people,
    crashes.slow_disk,
    decisions.admissions,
]
ALONE: list[Story] = [crashes.storms, floods.floods, figures.figures]
STORIES = {story.__name__: story for story in SHARING + ALONE}


def main() -> int:
    built = Path(__file__).parents[2] / "target/release/muster"
    parser = argparse.ArgumentParser(prog="checks/outside", description=__doc__)
    parser.add_argument("stories", nargs="*", help=f"any of {', '.join(STORIES)}; default all")
    parser.add_argument("--muster", type=Path, default=built, help="the program to check")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", type=Path, help="a new folder for the records and homes")
    parser.add_argument("--judge", type=Path, metavar="DIR", help="only judge an earlier run")
    options = parser.parse_args()
    if options.judge:
        return judge(options.judge, whole_run=False)
    if unknown := set(options.stories) - set(STORIES):
        parser.error(f"no such story: {', '.join(unknown)}")
    if not options.muster.is_file():
        parser.error(f"{options.muster} is missing: run `cargo build --release`")
    if options.out and options.out.exists():
        parser.error(f"{options.out} exists already")
    out = options.out or Path(tempfile.mkdtemp(prefix="outside-"))
    print(f"Seed {options.seed}. Records go to {out}", flush=True)
    for stories, at_once in ((SHARING, 3), (ALONE, 1)):
        chosen = [s for s in stories if s.__name__ in (options.stories or STORIES)]
        jobs = [(story, options.muster.resolve(), out, options.seed) for story in chosen]
        with Pool(at_once, maxtasksperchild=1) as pool:
            pool.starmap(play, jobs, chunksize=1)
    return judge(out, whole_run=not options.stories)


def play(story: Story, muster: Path, out: Path, seed: int) -> None:
    # The pool ends its workers with SIGTERM, and they must take their peers along.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    folder = out / story.__name__
    folder.mkdir(parents=True)
    scene = Scene(muster, folder, seed)
    try:
        story(scene)
    except Skipped as reason:
        scene.record.add("", "skipped", {"reason": str(reason)})
    except Exception:  # noqa: BLE001 - an earlier failure can leave a story without its next step
        scene.claim("progress", "the story can be played to its end", False, traceback.format_exc())
    finally:
        scene.close()
        scene.record.save(folder / "record.jsonl")
    print(f"  played {story.__name__}", flush=True)


if __name__ == "__main__":
    sys.exit(main())
