# Confirmed, but not synced

Area: storage. Status: fixed.

**Found by** the review of the operating system's edge.

**How it showed.** With every sync failing under strace, a second `muster notice` said "Nothing new" and exited 0.
`org create` on a new machine synced one of the folders that it made. Eight `notice` commands at once failed with
"no peer is running".

**Cause.** Reading a file back was taken for proof that it is durable, and the page cache gives back what a failed
sync has dropped. `notice` did so on a retry and beside a peer. `save_setting` and the register did so when the
bytes were unchanged. `Store::load` did so too: it synced a record and trusted the result, though a sync after a
failed one passes over the pages that were given up.

**Fix.** The format already had the evidence. A mark is written only after a sync has succeeded, so an entry beyond
the marks is in doubt, and its file is replaced before it is trusted. Writing the entry again in place would be
wrong: it may be an acknowledged one whose mark a power loss took, and a second loss could then garble it.
`notice` always settles both copies, or asks the peer's disk thread to. If another command has the home, it waits
up to 10 s. `Disk::refresh` syncs the folder when the bytes are unchanged.

**A wrong guess.** The case "beside a peer" first showed nothing about the peer. That never started, because
making `run/` failed on its sync, and `notice` ran alone. A folder now opens in spite of that, and owes the sync
before anything in it counts as durable.

**`leave` too.** It waited only for `left-channels`, and asked before the call had ended. So a record that could not be deleted
gave status 0. It now asks the disk last.

**Tests.** `a_hang_up_that_a_restart_would_undo_is_not_confirmed`,
`what_a_failed_sync_left_readable_is_written_again_before_it_is_trusted`,
`a_notice_is_confirmed_only_once_both_copies_are_durable`, `notices_that_come_at_once_each_wait_their_turn` and
`nothing_is_durable_until_the_name_of_every_new_folder_is`.

**Cost.** After a power loss, a start may rewrite each record once. `notice` waits for the disk, [for 15 s at most](stalled-disk-hangs-commands.md).
A later process does not know that an earlier one failed to sync a new folder's name.
