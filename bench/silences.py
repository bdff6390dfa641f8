#!/usr/bin/env python3
"""Dates a cut between machines, independently of Muster, for `muster lab check --outside`.

    bench/silences.py alpha,bravo,charlie,delta SECONDS    # on every machine

Each machine sends every other a datagram every 5 ms, and prints each silence by its wall clock.
"""

import select
import socket
import sys
import time

PORT = 5999
EVERY_S = 0.005
SILENCE_S = 0.1

if len(sys.argv) != 3:
    sys.exit(__doc__)
hosts = [socket.gethostbyname(name) for name in sys.argv[1].split(",")]
end = time.time() + float(sys.argv[2])
udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
udp.bind(("", PORT))
heard: dict[str, float] = {}
while time.time() < end:
    for host in hosts:
        udp.sendto(b"", (host, PORT))
    time.sleep(EVERY_S)
    while select.select([udp], [], [], 0)[0]:
        _, (host, _) = udp.recvfrom(1)
        now = time.time()
        if host in hosts and now - heard.get(host, now) > SILENCE_S:
            print(
                f"host {hosts.index(host)} silent from {heard[host]:.3f} to {now:.3f}", flush=True
            )
        heard[host] = now
