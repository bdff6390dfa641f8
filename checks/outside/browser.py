"""Chromium on a peer's host, with the scale as its microphone and a meter on each ear."""

import importlib
import os
import shlex
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from peer import Peer
from scene import Scene, Skipped
from sound import LOWEST_HZ, NOTE_S, NOTES, STEP_HZ

Page = Any
"""Playwright's, which only these stories need."""

NO_SOUND_CARD = {"ALSA_CONFIG_PATH": "/dev/null", "PULSE_SERVER": "unix:/dev/null"}
FLAGS = ["--disable-gpu", "--autoplay-policy=no-user-gesture-required"]
FLAGS += ["--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream"]

SCALE = """([offset, length, notes, lowest, step]) => {
  let context, tone;
  navigator.mediaDevices.getUserMedia = async () => {
    if (!context) {
      context = new AudioContext();
      tone = new OscillatorNode(context);
      const note = () => Math.floor((Date.now() / 1000 + offset) / length) % notes;
      setInterval(() => (tone.frequency.value = lowest + step * note()), 5);
      tone.start();
    }
    const microphone = context.createMediaStreamDestination();
    tone.connect(new GainNode(context, { gain: 0.3 })).connect(microphone);
    return microphone.stream;
  };
}"""

METERS = """() => {
  const connect = AudioNode.prototype.connect;
  AudioNode.prototype.connect = function (to, ...ports) {
    if (this instanceof AudioWorkletNode && to instanceof AudioDestinationNode) {
      const sides = connect.call(this, new ChannelSplitterNode(this.context));
      const options = { fftSize: 8192, smoothingTimeConstant: 0 };
      window.meters = [0, 1].map((n) => connect.call(sides, new AnalyserNode(this.context, options), n));
    }
    return connect.call(this, to, ...ports);
  };
}"""

LEVELS = """(hertz) => (window.meters ?? []).map((meter) => {
  const bins = new Float32Array(meter.frequencyBinCount);
  meter.getFloatFrequencyData(bins);
  const at = Math.round((hertz * meter.fftSize) / meter.context.sampleRate);
  return 10 * Math.log10(bins.slice(at - 4, at + 5).reduce((sum, dB) => sum + 10 ** (dB / 10), 1e-12));
})"""


@contextmanager
def driver() -> Iterator[Any]:
    try:
        playwright = importlib.import_module("playwright.sync_api")
    except ImportError:
        raise Skipped("it needs `playwright` from PyPI") from None
    if not shutil.which("chromium"):
        raise Skipped("it needs `chromium`")
    os.environ.update(NO_SOUND_CARD)
    with playwright.sync_playwright() as running:
        yield running.chromium


def browse(scene: Scene, chromium: Any, host: Peer, address: str, *flags: str) -> Page:
    """Opens the address in a browser of its own, in the namespace of `host`."""
    program = scene.folder / f"{host.name}-browser"
    program.write_text(f'#!/bin/sh\nexec {shlex.join(host.command_prefix)} chromium "$@"\n')
    program.chmod(0o700)
    browser = chromium.launch(executable_path=program, args=[*FLAGS, *flags])
    page = browser.new_page(viewport={"width": 1180, "height": 820}, ignore_https_errors=True)
    page.set_default_timeout(15_000)
    page.on("pageerror", lambda error: scene.claim("page", "its code never fails", False, error))
    scale = [time.monotonic() - time.time(), NOTE_S, NOTES, LOWEST_HZ, STEP_HZ]
    page.add_init_script(f"({SCALE})({scale}); ({METERS})()")
    page.goto(address)
    return page


def own_page(scene: Scene, chromium: Any, peer: Peer) -> Page:
    return browse(scene, chromium, peer, peer.command("page").last["address"])


def levels(page: Page, hertz: int) -> list[float]:
    """How loudly the page plays that pitch on the left and the right, in dB."""
    return list(page.evaluate(LEVELS, hertz))
