# Where the manual promised less than the brief, or two things at once

Area: testing. Status: decided.

A reviewer (a model) listed these for 0.4.0. A developer (a model) gave the verdicts, from reading. A judge (another model) read them, and corrected nine. [The limits of secrecy](limits-of-secrecy.md) have a page of their own.

## Less than the brief

Each is a bug unless no design could do better.

| The manual's limit | Verdict |
| --- | --- |
| Time and the merge do not always hold | **A bug,** and open: see the [known issues](../docs/reference/known-issues.md) |
| Time assumes that the talkers fit the link and the processor | No fix: a frame that cannot be carried or computed is not played. Where Muster itself fills the link or the cores, it is **a bug** |
| Time is checked only up to 100 ms of delay, 5% loss and syncs of 250 ms | Some bound is needed, since a link may lose everything for 500 ms. Nobody has shown that these are the widest that a design could keep: **open** |
| A call freezes if too many of its majority have restarted | The price of safety: a restarted member cannot tell that its disk is current and uncopied, and must catch up before it votes. A closing needs nobody only if every member is back, most in their own homes. With one missing, a person must regroup |
| A call freezes if too many disks are full | No fix: a vote that is not saved can be given twice |
| Talkers are held on capped uplinks | No fix where they do not fit. The gaps of a crowd that talks as it joins are **a bug** |
| The fleet of 6,000 broke time on starved hosts | **Open.** It has not been played since |
| Windows has run only under Wine, and phones have no app | A gap in testing, and a feature |
| One view assumes that no voting key is copied out of a running member | [No fix](../docs/design/security.md#what-no-design-can-do) with a simple majority |
| A minority that regroups admits people | No promise: its people started another call, as they always could. But that call merges back unasked, so a newcomer of the small side does get in, by the majority's later vote |
| Cloned machines can close a call on both sides | [No fix](limits-of-secrecy.md#no-fix-is-possible) |
| A successor may need a new ticket to merge | No fix where the winner lists none of its people and has no ticket of theirs: it would admit strangers. That a guest may need one after a blackout or a merge is **open**. So is the wait of ten minutes after a refusal, and one person's bar that keeps two calls apart is **a bug** |
| A leaver hears until the speaker has the certificate, and the dropped talk on together | No fix for the first. The second is promise 4. For 15 s after a regroup the old call still hears, under a view that seats it |
| The dropped and leavers can return | No promise: that is a join, by a vote, with a new key |
| Old disks close their past view | **A bug,** and open. [No fix](bugs/bar-lost-with-old-disks.md) keeps closings that need nobody, but those are the manual's promise and not the brief's. A press after each closing would put it to the people |
| A member with a full disk stays on the air | No promise: it reports no such view as saved, and a restart draws new keys |
| A split or a fault starts a rekey's 2 s again | No fix for the peer that is cut off or stopped. That a split elsewhere does so too is the checker's convenience: **open** |

## Two things at once

Where two pages disagree, the stronger promise is owed, unless the words were a slip and the behaviour is what a user wants.

| Matter | Verdict |
| --- | --- |
| An answer to a ring mutes the microphone, or opens it | A slip. It leaves the channel, and opens in the rung call |
| Only two things are assumed, but cloned machines admit people on both sides | No design that closes unasked can keep the stronger. Each of those is a new call, so one view stands. Promise 4 does rest on a third assumption, which the README leaves out: that no machine is cloned with its hardware's identity |
| A restart never brings back an older view, but old disks close theirs | No design can keep the stronger when every disk in reach is old |
| A bar is for good, but can be lifted or let go | Only a deliberate vote lifts one. A device now keeps every bar. A call's list holds 1,024, which is stated |
| An urgent press alerts for 30 s, or until cancelled | A slip in `--help`. The press ends, and the alert stands |
| An alert sounds until somebody acknowledges it, or until each does | A slip in the README. Each does |
| `--from 06:00` is today's, or the last | A slip in the manual. It is the last |
| The log is 16 MB, or more | A slip in the field guide. Texts, alerts and expulsions are kept beside those 16 MB |
| A member follows through 32 closings, or four | The trail is also bounded at 56 KB, so a large call keeps fewer. Beyond it a person must regroup. **Open,** and not tried |
| Gateways follow by themselves, or need an option | A slip in the field guide. One with no key must not open a radio to new listeners unasked |
| A newcomer with a full disk must save its seat, or is heard | Both happen. Its seat waits if that would freeze the call, but in a call of one or after a regroup it is seated, and heard. So the checker's excuse, that it must save a seat first, is not true of Muster: **open** |
| A device needs no terminal, but three jobs have only commands | A slip. Buttons for them would be features |
| The search draws no call of over 60, or crowds | A slip. It draws crowds |
| One Wi-Fi carries 81 without multicast, or 60 | 81 is owed: **a bug,** marked by `quiet_81_no_multicast` |
| The left out are told at 2.5 s, or within 3 s unless a closing is under way | The first is the timer, and the second the checkers' bound. The manual makes no exception for a closing, and both checkers do: **open** |
| A ticket that nobody cancelled is never called so, but reason `cancelled` covers two more cases | The status is one that programs rely on. Its message names the case |
