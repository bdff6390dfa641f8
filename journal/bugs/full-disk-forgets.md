# A full disk forgot a bar and a `leave`

Area: storage. Status: fixed.

**Found by** the review of the operating system's edge.

**How it showed.** On a full tmpfs, a member voted somebody out and left the channel. `leave` said "Staying out".
Room came back, and the peer was restarted. It was on the channel again, and admitted the expelled device.

**Cause.** A call's record has up to 64 KB of padding in hand, so views went on and no `writable` came. `calls/bars`
and `left-channels` needed new blocks. Their errors were dropped, each in its own thread, and nothing tried again
until the next view. A failed deletion of a record, and a failed write of `name`, were dropped likewise.

**Fix.** One place owes all of these: `host/writer.rs`. It tries again after every job, once a second and at the
end, and says when it falls behind and when it has caught up (`unsaved`). `leave` waits for it, and fails if the
write does. The lists are made at the first start, so their padding is room that nobody else can take.

Retrying alone was not enough: a disk that is full until the battery dies never gets the retry, and `leave`
deletes the record, which was the only other place that had the bar.

**A trap.** The list's two copies are now each tried, even if the first fails. With a retry every second, the good
copy would then grow by the same entries for ever. So new entries leave the backlog once either copy has them,
and the other is mended from that one.

**A disk that stays full** until the process ends still lost `left-channels`, and failed the `leave`. Now `left-channels.new`
holds 4 KB in hand. A setting is written over its draft, which needs no new block, and a fresh draft takes the block that the
old list frees. So the list exists from the first start: without that, the second `leave` failed on a real tmpfs. A file system that never writes in place gives no such room, and there `leave` fails and says so.

**Tests.** `a_leave_is_saved_in_room_that_was_set_aside`, `crates/node/tests/store/failing.rs`, and `what_the_disk_refuses_is_reported_and_saved_later` in
`tests/commands/damage.rs`. A folder in the place of a draft fails a write without root.

**Cost.** 256 KB in each home, and ten syncs at its first start. `leave` waits for two syncs.
