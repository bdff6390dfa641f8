# The code against its sources

Area: membership. Status: measured.

A model that wrote none of the code read it beside the passages named here. It read those passages, not the
whole documents. The RFCs were read in their working groups' own source files, and not as published.

| Source | Copy |
| --- | --- |
| MLS, RFC 9420 | `mlswg/mls-protocol` at `1a441b8` |
| SFrame, RFC 9605 | `sframe-wg/sframe` at `3d07d8f` |
| HPKE, RFC 9180 | `cfrg/draft-irtf-cfrg-hpke` at `b1f7cb0` |
| Noise | `noiseprotocol/noise_spec` at `ecdf084` |
| Opus, RFC 6716 | `doc/draft-ietf-codec-opus.xml` in `xiph/opus` at `3da9f7a6` |
| System calls | Linux man-pages 6.03 |
| Libraries | The source of the versions in `Cargo.lock` |

## Fixed

| Source | Says | The code |
| --- | --- | --- |
| HPKE, "Auxiliary Authenticated Application Information" | Single-shot users should bind context through `info` | Put a lent key's view in the associated data. It is now in `info`. No harm was known |
| HPKE, "Forward Secrecy"; `rand_chacha` | The sender's randomness must be erased; the generator keeps its seed | Could be [rewound](review.md) |
| `mdns-sd`, `dns_cache.rs` | Its cache has no limit | Now [checks its size](review.md) |

## Departures that stay

| Source | Says | Muster | Why that is acceptable |
| --- | --- | --- | --- |
| MLS, "Sequencing of State Changes" | A Welcome must not be delivered until its commit is accepted | It can travel with the proposal | A joiner opens it only for a certified view, and nobody speaks under a key that lost. A losing epoch's secrets do not lead to the winner's. Waiting would add a trip to a join on a thin uplink |
| MLS, leaf lifetimes | Define a longest lifetime, and check it against the time | The clock stands at 0, and packages outlast it | No decision may depend on a clock. A package is bound to one incarnation and one signed request, which a later seat voids |
| MLS, framing | Commits should be private messages | They are public ones | Links seal them, and members without the key pass them on |
| SFrame, "MLS" | Export a base key of the cipher's length, and put the epoch in the low bits of the key id | Exports 32 bytes under that label, mixes in the view's hash, and puts the seat in the low byte | Binding the list to the key is the point. Key ids are still unique, which is the requirement. Another SFrame stack could not join |
| Noise, "Security considerations" | A pre-shared key must have 256 bits of entropy | A hash of a 128-bit id | The rest is AES-128 too. The gate hides a knock, and admits nobody |
| Noise, "The 25519 DH functions" | Refusing an all-zero result is allowed, but discouraged | Refuses it | Links need that check, and share the function |
| socket(7), `SO_REUSEPORT` | Set it on each socket before `bind` | The first socket sets it after | So a port in use is refused. This rests on what Linux does and not on what it documents. A kernel that changed would fail the second `bind`, at the start |

## As the sources say

| Source | Checked |
| --- | --- |
| MLS | A removal or an empty commit has a path, so the removed are shut out; a commit that only adds need not. Making a commit changes no state, and losing epochs are dropped at the certificate. A used key package is wiped |
| SFrame | Labels, the 8-byte key id and the suite number 4 in the key schedule. No counter is sealed twice. It proves no sender, so the link does. A test holds the published vector |
| HPKE | An all-zero shared secret aborts, and a test lends to such a key. The borrower's key is used for one stretch and dropped |
| Noise | `psk0` sends an ephemeral key before any ciphertext. The nonce is four zeros and a little-endian counter. Answers sign the handshake hash, and not the chaining key |
| Opus | Configuration 9 is wideband speech of 20 ms, in the top five bits. A constant rate is what it advises for sensitive encrypted speech. The redundant copy is of the sound just before, so it [crosses a join](../docs/design/security.md). `opus-pure` conceals when there is no copy |
| AWS-LC, `aead.h` and `mem.c` | AES-128-GCM is among the ciphers whose context threads may share. A failed open gives no partial output. Freeing wipes |
| fsync(2), rename(2) | A new name needs its folder synced. `fdatasync` covers a change of size. A rename replaces in one step. A failed sync is never retried: a whole new file follows |
| sendmmsg(2), recvmmsg(2) | A short count means that the rest may be tried again, and an error that none left. The code then skips one datagram |
| socket(7) | The filter's result numbers the sockets in order of binding. Only the same user can share the port. Buffer sizes are capped by the host |
| flock(2), clock_gettime(2), epoll(7) | A child shares the lock, so it is released explicitly. The boot-time clock counts suspension. An epoll descriptor can itself be polled |

## Dependencies

These come from `cargo audit` 0.22, against a copy of the RustSec database of 2026-08-21 (`bf5c0d245`), from
`cargo machete`, and from `cargo tree`. Later advisories are not covered.

- **Shipped code has one advisory,** RUSTSEC-2026-0253, for `lru` 0.7.8 through `reed-solomon-erasure`. It needs
  a key whose `Drop` panics, and unwinding. Neither is there, so it does not apply.
- **Tests alone** use two more that have one: `lru` 0.16.4 and `proc-macro-error2`.
- **Licences.** All shipped crates are permissive. `dirs` brought in the one that was not, for one call, and gave way to `etcetera`.
- **No dependency is unused,** now that two have been removed.
- `mls-rs` says that it has had no full audit, and `snow` that it has had none.
