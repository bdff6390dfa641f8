"""What an eavesdropper can check, by the formats in docs/reference/formats.md."""

from network import Datagram
from scene import Scene

MDNS = "224.0.0.251"
MEDIA = b"\x80"
GROUP = b"\x85"
FRAME_BYTES = 80
SEALED = (MEDIA, b"\x81", b"\x84")


def check_wire(scene: Scene, datagrams: list[Datagram]) -> None:
    scene.figure("datagrams tapped", len(datagrams))
    scene.claim("wire", "the tap sees the call", len(datagrams) > 1000)
    longest = max(len(d.payload) for d in datagrams if d.receiver != MDNS) + 48
    scene.claim("wire", "no packet would pass 1,280 bytes with IPv6", longest <= 1280, longest)

    longest = max((len(d.payload) for d in datagrams if d.receiver == MDNS), default=0) + 28
    scene.claim("wire", "nor does multicast DNS", longest <= 1280, longest)

    secrets = [peer.name.encode() for peer in scene.peers]
    secrets += [bytes.fromhex(peer.device) for peer in scene.peers if peer.last("started")]
    views = [entry.data for entry in scene.record.entries if entry.what == "view"]
    secrets += {bytes.fromhex(view["call"]) for view in views}
    secrets += {view["call_name"].encode() for view in views if len(view["call_name"]) > 4}
    shown = in_the_clear(datagrams, secrets)
    scene.claim(
        "secrecy", "the wire shows no name, channel, device key or call id", not shown, shown
    )
    reused = reused_nonces(datagrams)
    scene.claim("disk", "no link reuses a nonce, across restarts too", not reused, reused)

    for sealed in {d.payload[:1]: d for d in datagrams if d.receiver != MDNS}.values():
        if sealed.payload[:1] in (*SEALED, GROUP):
            forged = [sealed, sealed._replace(payload=sealed.payload + secrets[0])]
            seen = bool(in_the_clear(forged, secrets)) and bool(reused_nonces(forged))
            scene.claim("forged records", "a name and a reused nonce are seen", seen)


def in_the_clear(datagrams: list[Datagram], secrets: list[bytes]) -> list[bytes]:
    everything = b"".join(datagram.payload for datagram in datagrams)
    return [secret for secret in secrets if secret in everything]


def reused_nonces(datagrams: list[Datagram]) -> int:
    """How many sealed datagrams have the tag and counter of another one, and other bytes."""
    seen: dict[bytes, bytes] = {}
    reused = 0
    for _, _, receiver, payload in datagrams:
        if payload[:1] in SEALED and receiver != MDNS:
            counter_end = next(n for n in range(5, len(payload)) if payload[n] < 0x80)
            reused += seen.setdefault(payload[1 : counter_end + 1], payload) != payload
        # All members seal under one key. Its nonce comes after the tag, camp and queue.
        if payload[:1] == GROUP and receiver != MDNS:
            reused += seen.setdefault(payload[:3] + payload[6:14], payload) != payload
    return reused


def media(datagrams: list[Datagram], since: float, until: float) -> list[Datagram]:
    """Those that can hold a frame. A listener's reports are media too, but shorter."""
    spanned = (d for d in datagrams if since < d.at < until)
    return [d for d in spanned if d.payload[:1] == MEDIA and len(d.payload) > FRAME_BYTES]


def multicast(datagrams: list[Datagram], since: float, until: float) -> list[Datagram]:
    """Those for a call's group that can hold a frame beside their header, signature and seal."""
    spanned = (d for d in datagrams if since < d.at < until and d.receiver != MDNS)
    return [d for d in spanned if d.payload[:1] == GROUP and len(d.payload) > 94 + FRAME_BYTES]
