# What is on disk

Area: storage. Status: decided.

## The problem

A member saves its vote before sending it, and a view before talking under it. Both syncs lie on a
newcomer's way to the air, and a busy call makes about twenty a second on every member. The disk is
also the least trustworthy thing that a restarted peer has: it may be torn, rotten, or a week old.

## No call secret

The home holds the identity and, for each call, one record of what was certified and what this
device has promised. It holds no epoch secret, MLS state, link key or frame counter.

Saving keys would let a restarted peer talk a round trip sooner. But a key is safe only with its
counter, and a restored backup or a lost write takes the counter back without any sign. Nothing on
the disk can show that the disk is the newest. With no key there, an old disk cannot repeat a nonce,
and a stolen tablet opens no recorded audio. The price is one view change for each restart.

## Layouts

Each layout was timed in a throwaway C loop: 150 writes of 4,000 bytes by each writer, one file each,
on ext4 on a virtual disk, while the 32-core host was busy compiling. The figures are p50 / p99 in
ms, each the middle of three runs. Only the chosen layout was built in Rust.

| Layout | One writer | 60 writers |
| --- | --- | --- |
| New file, sync, rename, sync the folder | 0.82 / 1.19 | 31.5 / 81.5 |
| Append and `fdatasync` | 0.33 / 0.57 | 4.35 / 9.91 |
| The same, into `fallocate`d space | 0.32 / 0.59 | 3.47 / 8.70 |
| The same, into zeros written 64 KiB ahead | 0.15 / 0.76 | 2.46 / 5.88 |
| **Zeros, then a mark that is not synced** | 0.17 / 0.70 | 2.75 / 6.31 |
| Zeros, then a mark with its own sync | 0.26 / 0.74 | 4.55 / 8.26 |

`fallocate` is the obvious way to preallocate, and gains a lone writer nothing. The likely reason is
that the first write to each reserved block still changes the file's metadata. Real zeros halve the
median. Renaming is used only when a record is created or compacted.

## Torn or rotten

A log of checksummed entries usually stops at the first bad one and calls it a torn tail. That is
wrong when the bad entry had been synced: the peer would silently forget a vote that it has sent.
A file cut at an entry's edge shows no fault at all.

So the header holds a mark: the length up to which the file is known to be synced. A bad or missing
entry before the mark is damage, and the whole record is treated as lost. One after it was never
acknowledged, and is dropped.

- The mark cannot share its entry's sync. A power loss could keep the mark and lose the entry, and an
  ordinary blackout would then look like damage, on many members at once.
- A sync of its own costs half as much again.
- So it is written after the sync, and reaches the disk with the next one or with the kernel's
  write-back. Two marks alternate, so that a torn one leaves the other.

What gets past this: damage to the very last entry, if a power loss also took its mark; and a whole
file put back from a backup. Both look like an old disk, which the quorum rule already allows for. The
design also assumes that a write does not harm neighbouring bytes in its sector. If it does, the
checksums fail and the record counts as lost.

## Smaller decisions

- **Loading syncs.** A killed process can leave an entry that is readable but not durable. A peer that
  resumed from it and then lost power would go back a view.
- **After a failed write, only a replacement is accepted.** A failed `fdatasync` may have dropped the
  dirty pages, so a later one that succeeds proves nothing about them.
- **The version has its own checksum.** Otherwise one flipped bit would read as "another version" and
  stop the peer from starting, or another version would read as damage and be set aside.
- **CRC-32, chained from the call id.** The enemy is rot: whoever can write the file can also read the
  identity. Chaining keeps an entry from counting in another place or another call.
- **The lock is on the home folder itself**, so there is no lock file to delete by mistake.

`crates/node/tests/store.rs` cuts the power at random steps of 1,600 seeded runs, flips every bit of a
record, and cuts it at every length.

## Slow disks

A busy call writes twice for each view: the vote, and then the certified view. The next proposal
leaves the leader right behind the certificate, so at each member the vote queued behind a sync that
had just begun, and a view took two syncs. Where the last write took 25 ms or more, a write that no
answer waits for now gathers for up to 20 ms. In a simulated call of 40 with 240 ms syncs and three
changes a second (one seed), time to be on the air fell from 1,600 to 933 ms at the median, and from
3,620 to 1,828 ms at worst. Fast disks never wait.
