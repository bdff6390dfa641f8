#!/usr/bin/env python3
"""Mumble's server, with one synthetic client per member. CPU and memory are the server's alone."""

import shutil
from pathlib import Path

from harness import BIN, READY, Call, need, now, parser

SETTINGS = """host=127.0.0.1
port=64738
users=128
bonjour=false
allowping=false
logfile=
logdays=-1
"""
with Call("mumble", parser(__doc__).parse_args(), 120) as c:
    folder = Path(c.tmp.name)
    (folder / "ini").write_text(f"{SETTINGS}database={folder}/db.sqlite\n")
    shutil.chown(folder, "mumble-server")  # Debian's build switches to this user
    server = c.spawn(0, "/usr/sbin/murmurd", "-fg", "-ini", folder / "ini")
    need(lambda: ":FCE2 " in Path("/proc/net/udp").read_text(), 30, "server start")

    def start(i: int = c.n - 1) -> int:
        t = now()
        c.spawn(i, BIN + "mumble_member")
        need(lambda: c.rows[i][READY], 20, f"login of member {i}", 0.005)
        return t

    for i in c.everyone[:-1]:
        start(i)
    c.join(start, 5, 6)
    c.steady([server.pid])
