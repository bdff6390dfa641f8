"""The command line of a check, and the playing of one story."""

import argparse
import gc
import os
import signal
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path

from logbook import read_logs
from scene import Scene, Skipped
from stalls import watching

Story = Callable[[Scene], None]
BUILT = Path(__file__).parents[2] / "target/release/muster"
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def parse(
    program: str, description: str | None, stories: list[str], *more: argparse.ArgumentParser
) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=program, description=description, parents=more)
    parser.add_argument("stories", nargs="*", help=f"any of {', '.join(stories)}; default all")
    parser.add_argument("--muster", type=Path, default=BUILT, help="the program to check")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", type=Path, help="a new folder for the records and homes")
    parser.add_argument("--judge", type=Path, metavar="DIR", help="only judge an earlier run")
    options = parser.parse_args()
    if options.judge:
        return options
    if unknown := set(options.stories) - set(stories):
        parser.error(f"no such story: {', '.join(unknown)}")
    if not options.muster.is_file():
        parser.error(f"{options.muster} is missing: run `cargo build --release`")
    if options.out and options.out.exists():
        parser.error(f"{options.out} exists already")
    options.muster = options.muster.resolve()
    options.out = options.out or Path(tempfile.mkdtemp(prefix=f"{Path(program).name}-"))
    return options


def play(story: Story, muster: Path, out: Path, seed: int) -> None:
    # The pool ends its workers with SIGTERM, and they must take their peers along.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    # A sweep of a large record stops every reader for up to 0.7 s, and so falsifies the events' times.
    gc.disable()
    folder = out / story.__name__
    folder.mkdir(parents=True)
    scene = Scene(muster, folder, seed)
    try:
        with watching(scene):
            story(scene)
            scene.close()
            read_logs(scene)
    except Skipped as reason:
        scene.record.add("", "skipped", {"reason": str(reason)})
    except Exception:  # noqa: BLE001 - an earlier failure can leave a story without its next step
        scene.claim("progress", "the story can be played to its end", False, traceback.format_exc())
    finally:
        scene.close()
        scene.record.save(folder / "record.jsonl")
    print(f"  played {story.__name__}", flush=True)


def play_isolated(story: Story, options: argparse.Namespace) -> None:
    """Runs this check again for one story, with a network, a /run and processes of its own.

    So the story can reach nothing outside, and leaves nothing behind.
    """
    root = [] if os.geteuid() == 0 else ["--map-root-user"]
    line = [sys.executable, sys.argv[0], story.__name__, "--seed", str(options.seed)]
    line += ["--muster", str(options.muster), "--out", str(options.out / story.__name__)]
    subprocess.run([*UNSHARE, *root, *line], env={**os.environ, "STORY_INSIDE": "1"}, check=True)


def played_inside(stories: dict[str, Story], options: argparse.Namespace) -> bool:
    """Plays the story, if this is the process that `play_isolated` started."""
    if os.getpid() != 1 or "STORY_INSIDE" not in os.environ:
        return False
    subprocess.run(["mount", "-t", "tmpfs", "run", "/run"], check=True)
    os.environ.pop("MUSTER_NO_DISCOVERY", None)
    play(stories[options.stories[0]], options.muster, options.out.parent, options.seed)
    return True
