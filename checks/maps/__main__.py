"""From a GPS receiver to a TAK map, through real peers: `python3 checks/maps`.

A real gpsd reads NMEA for Ann. Bob passes what he gets to pytak, by UDP and by TCP. It needs `gpsd`,
`ip` and `unshare`, and `pytak` from PyPI. It runs in a network of its own.
"""

import argparse
import asyncio
import contextlib
import importlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Awaitable, Callable
from configparser import ConfigParser
from functools import reduce
from operator import xor
from pathlib import Path
from typing import Any
from urllib.parse import urlparse
from xml.etree import ElementTree

ROOT = Path(__file__).parents[2]
RECEIVER, GPSD, MAP = 4000, 4001, 4002
PATIENCE = 30
# 48 degrees 7.038 minutes north, and 11 degrees 31 minutes west.
LATITUDE, LONGITUDE = 48.1173, -11.516667

Next = Callable[[], Awaitable[bytes]]


class Device:
    def __init__(self, muster: Path, folder: Path, name: str) -> None:
        self.name, self.muster = name, muster
        self.options = ["--json", "--home", str(folder / name)]

    async def start(self, stack: contextlib.ExitStack, *args: str) -> subprocess.Popen[bytes]:
        quiet = ["--name", self.name, "--listen", "127.0.0.1:0", "--audio", "none"]
        peer = spawn(stack, str(self.muster), *args, *quiet, *self.options)
        await until(lambda: self.ask("status").get("calls", [{}])[0].get("phase") == "live")
        return peer

    def ask(self, *args: str) -> Any:
        done = subprocess.run([self.muster, *args, *self.options], capture_output=True, check=False)
        return json.loads(done.stdout.splitlines()[-1])


def spawn(stack: contextlib.ExitStack, *command: str) -> subprocess.Popen[bytes]:
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


async def until(holds: Callable[[], object]) -> None:
    async with asyncio.timeout(PATIENCE):
        while not holds():
            await asyncio.sleep(0.1)


async def send_nmea(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(ConnectionError, asyncio.CancelledError):
        for tick in range(3_000):
            place = f"12{tick // 60 % 60:02}{tick % 60:02}", "4807.038,N,01131.000,W"
            for body in (
                "GPRMC,{},A,{},0.0,84.4,080127,,".format(*place),
                "GPGGA,{},{},1,08,0.9,545.4,M,46.9,M,,".format(*place),
            ):
                writer.write(f"${body}*{reduce(xor, body.encode()):02X}\r\n".encode())
            await writer.drain()
            await asyncio.sleep(0.2)


async def expect(events: Next, kind: str, callsign: str) -> ElementTree.Element:
    """The next event of this type, which must be Ann's, where she is."""
    async with asyncio.timeout(PATIENCE):
        while (event := ElementTree.fromstring(await events())).get("type") != kind:
            pass
    point = event.find("point")
    assert point is not None and callsign in ElementTree.tostring(event, "unicode")
    found = [float(point.attrib[key]) for key in ("lat", "lon", "hae")]
    wanted = zip(found, (LATITUDE, LONGITUDE, 592.3), (1e-5, 1e-5, 0.2), strict=True)
    assert all(abs(got - true) < error for got, true, error in wanted), found
    assert event.attrib["stale"] > event.attrib["time"]
    print(f"ok  {kind} {event.attrib['uid']} at {found}")
    return event


def read_by_pytak(reader: object) -> Next:
    config = ConfigParser()
    config["map"] = {"TAK_PROTO": "0"}
    queue: asyncio.Queue[bytes] = asyncio.Queue()
    worker = importlib.import_module("pytak").RXWorker(queue, config["map"], reader)
    return worker.readcot  # type: ignore[no-any-return]


async def story(muster: Path, folder: Path, stack: contextlib.ExitStack) -> None:
    pytak = importlib.import_module("pytak")
    await asyncio.start_server(send_nmea, "127.0.0.1", RECEIVER)
    gpsd = shutil.which("gpsd", path=os.defpath + ":/usr/sbin") or "gpsd"
    spawn(stack, gpsd, "-N", "-n", "-b", "-S", str(GPSD), f"tcp://127.0.0.1:{RECEIVER}")
    ann, bob = Device(muster, folder, "Ann <&>"), Device(muster, folder, "Bob")
    await ann.start(stack, "call")
    bobs = await bob.start(stack, "join", ann.ask("invite")["ticket"])
    reader, _ = await pytak.create_udp_client(urlparse(f"udp+ro://127.0.0.1:{MAP}"))
    events = read_by_pytak(reader)
    bob.ask("position", "--cot", f"udp://127.0.0.1:{MAP}")

    ann.ask("position", "--gpsd", f"127.0.0.1:{GPSD}")
    await asyncio.sleep(2)
    assert bob.ask("status")["calls"][0]["positions"] == [], "it was sent while it was off"
    ann.ask("position", "on")
    await expect(events, "a-f-G-U-C", "Ann &lt;&amp;&gt;")
    assert ann.ask("alert")["position"]["latitude"] == LATITUDE
    alert = await expect(events, "b-a-o-tbl", "911 Alert")

    # A server, which is given the standing alert after a restart of the peer.
    clients: asyncio.Queue[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = asyncio.Queue()
    await asyncio.start_server(lambda *ends: clients.put_nowait(ends), "127.0.0.1", MAP)
    bob.ask("position", "--cot", f"tcp://127.0.0.1:{MAP}")
    bobs.kill()
    bobs.wait()
    await asyncio.sleep(0.2)
    while not clients.empty():
        clients.get_nowait()
    await bob.start(stack, "join")
    client = await asyncio.wait_for(clients.get(), PATIENCE)
    events = read_by_pytak(client[0])
    await expect(events, "b-a-o-tbl", "911 Alert")
    ann.ask("alert", "--cancel")
    assert (await expect(events, "b-a-o-can", 'cancel="true"')).get("uid") == alert.get("uid")

    ann.ask("position", "off")
    assert "position" not in ann.ask("alert"), "it went with an alert while it was off"


def main() -> None:
    parser = argparse.ArgumentParser("checks/maps", description=__doc__)
    parser.add_argument("--muster", type=Path, default=ROOT / "target/release/muster")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.inside:
        apart = ["unshare", "--map-root-user", "--net", "--ipc"]
        os.execvp(apart[0], [*apart, sys.executable, *sys.argv, "--inside"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        asyncio.run(story(options.muster, Path(folder), stack))


if __name__ == "__main__":
    main()
