# Keys that a speaker draws and hands over

Area: secrecy. Status: decided.

## The problem

The first release served a lagging listener under the old view's key, for up to a second, and let a
speaker without the new key talk under the old one for 1.5 s, or for ever without a quorum. A removed
member held those keys, so only the link's seal kept it out. Three faults came of the machinery:

- The keychain could take an erased key again. It then sealed under it 11 s after an expulsion, and a
  repeated sequence number repeated key and nonce.
- A member with a full disk went unheard, because sending waited for the save.
- Multicast has no pair's seal, so none of this could have been carried over to a radio.

## Options

| Option | Seals for each frame | A running device is stolen | Forwarders and multicast |
| --- | --- | --- | --- |
| The old key, as released | one for each key in use | erased keys are gone | yes |
| A pair key from the link's secret | one for each laggard, or each listener if the speaker lags | every such frame since the seat was given opens, unless link keys are renewed | forwarders must open and seal again |
| A pair key mixed with a shared epoch's secret | the same | gone | the same, and the ranges of old keys stay |
| **The speaker hands over the key that it uses** | one | gone after 3 s | yes |

Only the first and last were built. The pair key was the plan, and it fell on paper: link keys come
from a static X25519 pair with no handshake, so renewing them means a second key exchange on every
link, 3,540 of them in a call of 60, to protect a few frames.

## The choice

A lagging listener has a seat in the speaker's view, and so a right to that very key. It already holds
the frames, in its queue of early ones. So it asks, with a fresh HPKE key, and the speaker seals the
secret to it. Nothing is sent twice. A speaker that has no key for its newest view draws one, and the
same request fetches it. Companions get a drawn key too. Every certificate closes all of a speaker's
keys, and a watermark that only rises stops a view's key from getting a second sealer.

No audio depends on a link's keys any more, so those are not renewed.

This removed the choice among older keys, three items of the wire format, the companions' key ranges,
both timers for sending under old keys, and the keychain's notion of a saved key.

## Costs

A handed key takes one round trip, which the frame's deadline has room for: in the tests a listener
that is ten views behind loses no frame. A drawn key costs two packets and one HPKE seal for each
listener, so a speaker first waits 50 ms for the real key.

## A wrong guess

I first counted a seat as "just met" from the speaker's first frame in a view, and not from when the
key came. Every first word then went out twice and to everybody, and four tests of thin uplinks lost
up to 180 ms.
