# Joined or cut papers were taken in part, and a revoked card passed

Area: organisation. Status: fixed.

**Found by** a tester (a model), as leads with no control. Each then showed at once in a test with real commands.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `restore` of two backups in one file took the first, and lost the second's revocations, with status 0 | A text was read for its first whole paper | Every copy of the lists is merged, and a damaged one refuses the file. Of any other kind, two papers that differ are refused |
| `init` of two cards took the first, unsaid | The same | The same |
| A backup that a mail had wrapped anew, and cut after its key, was taken for the key alone | Its first line marks a backup, and was matched with its spaces | Only its letters count |
| The office's own home took a card that it had revoked | `init` asked the device's notices, which a home with no card does not have | It asks the register too |
| `doctor` passed a revoked device | It did not look | A check, `card` |
| An `enrol` that could not print named nobody as owed a card when it was run again | It noted the cards as handed out before it printed | It prints first |

**Tests.** All six of `organisation/mishaps.rs`, which were seen to fail.

**Cost.** A mail that quotes an older card below the new one is now refused, and so is a whole backup beside a damaged copy. Each refusal names its cause.
A backup that has lost its first line and all after its key still looks like the key alone.

## Later: a card that is taken on the page

Another tester (a model) ended a shift on the office's laptop, revoked a tablet, and took the next card on the page. The laptop then seated that tablet.
Only `init` passed the register's revocations on to the device. Now every start of a peer does, so no way of taking a card can miss them, and no crash.
If they cannot be saved the peer does not start. `an_office_s_peer_starts_with_every_revocation_of_its_register` was seen to fail.
