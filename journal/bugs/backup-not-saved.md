# `org backup` said "Saved", and had not

| How it showed | Cause | Fix |
| --- | --- | --- |
| Through a link, the stick stayed stale | The rename replaced the link | The link is resolved. One that leads nowhere is an error |
| Another key's `FILE.new` was deleted | The store's way to replace a file assumes that the folder is its own | A draft with a random name, made with `create_new` |
| A revocation that it read from the earlier backup was reported, and the revoked card was then made again | The merged register was not saved | It is saved |
| A backup of over 32 MB could not be restored | The roster's limit served for both, and a backup is larger than its roster | 512 MB, for writing as for reading |

Looking for the same kind found two more. `enrol` replaced any `cards.html`, `CALLSIGN.png` or `CALLSIGN.card` in
its folder, such as a photograph, and now stops. It also deleted `revoked.notices` before writing it again,
unsynced, though an old backup depends on that file. Cards are still not synced: a rerun makes them again.

`init` took another person's card without `--replace` if the callsign was the same, and deleted the saved calls.
It now compares the name too, so a person who was renamed needs `--replace`.

**Tests.** `tests/commands/organisation/paperwork.rs`.
