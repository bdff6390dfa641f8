# Damage to saved files

Area: storage. Status: decided.

## The problem

One flipped byte in `calls/notices` dropped a revocation, with no word and exit 0. The file was built so
that a torn write lost only itself, and a checksum cannot tell a torn line from a rotten one.

Reading each file's error path, and then flipping and cutting each, gave this.

| File | Before | Now |
| --- | --- | --- |
| `calls/notices` | Silently forgot a revocation | Kept twice. One whole copy mends the other, and with none the peer does not start |
| `calls/bars` | (new) | The same |
| `organisation/register`, and its backups | A bad label or a cut made it "a key with no lists", which issues revoked cards again | Refused. A backup that is only the key's line still restores |
| `left-channels` | The device went back to a channel that its person had left | Has a check. It is reported, and the device stays out of all |
| `name` | Became another name | Has a check, and is reported |
| Lines of the log | A time, a length of talk or a speaker changed unnoticed | Each has a check |
| `identity`, `card`, call records | Already refused or reported | The same |
| `port`, `neighbours`, `format` | Hints | The same. A bad one admits nobody |

The register was the surprise. Its leniency was a feature, for restoring from a key on paper, and the same
parser read the home's own file.

## Notices

| Option | Against |
| --- | --- |
| Warn, and go on with the rest | The door opens for the lost tablet while the warning is on a screen that nobody reads |
| Refuse to start on any damage | One bad bit takes a responder off the air |
| Two whole copies, replaced at each change | Learning 8,192 notices, 16 at a time, writes about a gigabyte |
| **Two copies in the format of a call record** | 128 KB, and two syncs for each batch |

The record's format already tells a torn append from damage, by its marks, and also notices a cut or an
emptied file. The second copy turns "noticed" into "survived".

## What stays unnoticed

- The end of a log. It is not synced line by line, so a cut there looks like a power loss.
- A notices file of format 1 that was cut exactly between two notices, before the upgrade.
- A file that is deleted together with its copy, or a whole home rolled back. That is an old disk.
