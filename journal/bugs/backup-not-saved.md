# `org backup` said "Saved", and had not

Area: organisation. Status: fixed.

**Found by** the review of the operating system's edge.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Through a link, the stick stayed stale | The rename replaced the link | The link is resolved. One that leads nowhere is an error |
| Another key's `FILE.new` was deleted | The store's way to replace a file assumes that the folder is its own | A draft with a random name, made with `create_new` |
| A revocation that it read from the earlier backup was reported, and the revoked card was then made again | The merged register was not saved | It is saved |
| A backup of over 32 MB could not be restored | The roster's limit served for both, and a backup is larger than its roster | 512 MB, for writing as for reading |

Looking for the same kind found two more. `enrol` replaced any `cards.html`, `CALLSIGN.png` or `CALLSIGN.card` in
its folder, such as a photograph, and now stops. It also deleted `revoked.notices` before writing it again,
unsynced, though an old backup depends on that file. Nor were the cards synced, which matters if the
folder is a stick. Now they are: 6,000 rows took 2.5 and 3.7 s, against 1.6 and 1.8 s (debug build, ext4, a busy
machine). That was checked with strace, and has no test.

`init` took another person's card without `--replace` if the callsign was the same, and deleted the saved calls.
It now compares the name too, so a person who was renamed needs `--replace`.

**Tests.** `tests/commands/organisation/paperwork.rs`.

`org backup /dev/stdout | gpg` never ended, and nor did `revoke --out /dev/stdout`: each reads the file that it will replace,
and so waited on its own pipe. Whatever is no ordinary file is now refused first
(`a_pipe_is_refused_as_a_file_to_write_and_nobody_is_revoked`).
