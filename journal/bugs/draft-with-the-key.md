# A killed `org backup` left a draft that held the key

Area: organisation. Status: fixed.

**Found by** a tester of the operator's tools, as a lead, and confirmed by the tests below.

**How it showed.** Ctrl-C while a slow stick synced left `muster-….new` beside the backup, with the organisation's key in it. Nothing
ever removed it, so it outlived a backup that was moved to a safe. `revoke --out` and `enrol` could leave such a draft of the notices.

**Cause.** [The draft's name was random](backup-not-saved.md), so that no file of the person's was touched, and no later run knew it.

**Fix.** Signals wait while a draft exists. After SIGKILL or a power loss, the organisation's next replacement in that folder removes
it. A draft's name now has a check, made from the organisation's id, and a lock tells that its command still lives. So a person's file,
another organisation's draft and one in use are all left alone. The drafts inside a home have fixed names, and lie beside what they copy.

**Tests.** `an_interrupted_backup_leaves_no_draft` and `the_next_backup_removes_the_draft_of_a_killed_one_and_nothing_else`.

**Cost.** Ctrl-C waits for the sync. After SIGKILL or a power loss the draft stays until that next write, readable only by its owner.

**Turned down.** A file with no name (`O_TMPFILE`): FAT has none, and to replace a file it must take a name first all the same.
