# A second try to fork a call, or to hear it without a seat

Area: secrecy. Status: measured.

A model that wrote none of the code read the vote, the closing, believing, merging, the multicast group,
media's keys, leaf renewal and the gate on sound, at `8b221b4`, and the new media at `34ba435`. It is a model's
review of about half an hour, and no audit. Side calls and introductions came later.

## Holes

**A sum's weights did not cover the set of signers.** Mended in `abdf8b9`. A seat's weight was a hash of the view
and the seat. Whoever makes up a view lists an honest key K, and 127 of its own of the form xG ± K. It then sees
every weight, and looks for a set of its seats whose weights cancel K's. That is a subset sum over 127 numbers of
128 bits: about 2^37 steps by the best known method, times some retries. Each such certificate passes for one
honest seat's vote, and a majority of those makes a laggard jump to the false view. The attack was reasoned,
not run. The test shows what it needs: sums of different sets added up alike. Each weight now hashes the
seats that say the same, as in the paper. The lab's own verifier had the same formula, so it could not notice.

**An expelled member could move the whole call.** Half mended in `a6307eb`. In a call that may have relatives,
one member's `Merge` moves whoever is in touch with a majority, since those in touch count as agreeing. A
member that was just expelled sent one to a voter whose certificate was lost. That voter moved to a call of
the sender's second device, and led the other member there. With whole peers, the stranger played 535
frames. It had a seat, so promise 2 held by the letter, but nobody had voted or pressed anything.

Nobody now follows a member whom they have voted to expel. That closes it in calls of three and four, where
all must vote. **A laggard that never saw the proposal can still be lured,** and its test is ignored.

| Option | Verdict |
| --- | --- |
| Give the move up when the mover's expulsion arrives | A move takes a few round trips, and a hostile network can hold the news back that long |
| Followers judge the laggard's word | It is an honest member, and answers their knocks from the other call |
| Ask a majority afresh before moving | Any majority holds a voter for the expulsion. One round trip, beside the join. Not built |

**A leaf is not renewed while its member could not lead,** for its disk or its uplink. From reading. The manual says so.

**The first `withheld` event named nobody.** A newcomer's saved view did not list the barred member yet. Mended.

## What held

- **No primitive is home-made.** Signatures, pairings, hashes and ciphers are libraries'. The project's own are three
  published constructions on top: the weights, SFrame's schedule, and sign-then-seal for multicast.
- **Keys and nonces.** A view's key gets one sealer, by a watermark, and a drawn key is random. Multicast nonces
  are apart only by chance, which the threat model puts a figure on.
- **Handed keys.** A key goes only to a seat that was spoken to under it, and plays only in its giver's name.
- **Speaking for another.** A frame needs its speaker's link or signature.
- **Tie-breakers and jumps.** A ballot names the tie-breaker's new key, and only seat keys endorse a jump.
- **The release has no sabotage switch.** No crate has the feature in a normal build, the option is refused, and
  the program holds none of the switches' names. The simulator's forger is in it, but only the simulator's `steal`
  step makes one, and it signs with a fresh key by the ordinary rules.

One limit was missing from the threat model. Whoever steals every disk of one past list can close it, and a
dropped member follows. That looks just like a blackout.

## Each fault, put back

One line was changed at a time, in a copy, and the nearby tests were run. The search was not needed.
Tests in **bold** are new: nothing nearby failed without them.

| Fault | Put back as | A test that fails |
| --- | --- | --- |
| Old disks fork | All members are a quorum | `a_founder_with_a_disk_from_when_it_was_alone…` |
| | A closing keeps the id | `a_call_returns_from_a_blackout…` |
| A leaver's disk votes | The seat key follows from the device | `the_key_on_a_leavers_disk…` |
| A view on trust | A cut-off peer jumps on any word | `an_expelled_member_cannot_give_a_cut_off_peer…` |
| The expelled draws one in | A used microphone follows any call | `a_cut_off_member_is_never_heard…` |
| A bar is forgotten | Not read, or not saved | `a_bar_outlives_its_call…` |
| A joiner hears the past | No gate | `a_join_or_a_return_cuts_off_the_past…` |
| | The encoder is kept | `nothing_captured_before_a_mark…` |
| | Sound is dated when it is read | `a_newcomer_hears_nothing_that_waited…` |
| An erased key comes back | To talk | `a_key_that_is_given_twice…` |
| | To listen | **`a_key_that_was_erased_opens_nothing…`** |
| Leaves never change | None is ever old | `every_member_renews_its_leaf…` |
| Damage opens a door | A bad list is empty | `damage_to_one_copy_of_the_notices…` |
| | Bad bars are passed over | **`damage_to_one_copy_of_the_bars…`** |
| A merge and a lost tablet | The secret is sent | `a_merge_gives_each_member_its_own_voucher…` |
| | It ignores its notice | `a_merge_leaves_a_revoked_device…` |
| A message aborts a peer | A `Merge` into the same call | **`word_to_merge_into_this_very_call…`** |
| | A view with no ticket | `a_view_that_breaks_a_rule…` |
| A full disk is unheard | No speech after a failed write | `a_member_with_a_full_disk_is_heard…` |
| The fork alarm | The microphone stays open | **`a_fork_is_reported_and_closes_the_microphone…`** |
| `withheld` | Never printed | **`whoever_remembers_a_bar_is_told…`** |

The test of hostile input had lost the `Merge`: that message gained a field, so its made-up copies no longer
decoded. It finds the fault again. Two changes broke nothing, because a second defence covers each: opening a
lane for an older view, and not telling a revoked device as its call moves. A log that is cut at its end now
has a test too. A cut between two lines cannot be told from a power loss.

## What came of the open faults

**The laggard.** Each member now asks a majority before it moves, whether a `Merge` or an answer showed the way.
An answer from an expelled member had the same hole. A signed assent by multicast would be cheaper, but could be
replayed. So it is a nonce, put to one more member than is needed.

**No chain after 25 views.** Seven of eight hung up together, the three keepers among them, and a member then came
back with an early disk. The design had everybody keep the chain in a small call, and the code did not. Now they keep
the last 128 views, except on a radio or a thin link. We meant the rest to be a newcomer's trial beside the frozen
call. But a peer holds one call for each id, and the search's thief, with only a disk, would have won at the first
press. So the answerer must sign with a ticket's secret, and nothing is installed or heard before the press.

**Leaves.** A member with a troubled disk, or whose renewal has lost, asks for a new seat.

**Former members on the group's channel.** A named test found that a call of two never erased its old group keys:
that hung on the beacon's timer, which so small a call lacks.
The search found no frame in another's name, but gaps of up to 2 s: members who were far apart all took a forged camp
label, and multicast to each other. A label that proves nothing is now taken only on the way in, and for 400 ms.
Of 192 seeds with a thief, the heckling broke 43, and breaks 2 now. At 200 ms the p99 of `camp` was 952 and 2,246 ms on
two seeds, against 706 and 1,195; at 2 s, 6 seeds broke.

## A third try

Another model read the protocol's changes from `bc75c14` to `85d3e4a`, for about half an hour. It found no way to fork a call,
to speak in another's name or to abort a peer.

| Hole | Shown by | Now |
| --- | --- | --- |
| **A companion heard from before its seat.** Frames are sealed anew for companions, and whoever reports a stall is sent the last one, however old. So a newcomer that was dropped together with a speaker played 20 ms from before it joined. From reading, repairs could reach up to 480 ms | A test with real media | Mended. A frame remembers its view, and is sealed for no view with a later seat |
| **The clear queue byte reached every call of a device.** It needs no radio: a unicast with the call's two bytes will do. Twenty a second, at a leader who was also alone in a second call, kept a newcomer out of its call of 20 for over 20 s | The simulator | Mended. A device believes no claim while another of its calls is in touch |
| The same forgery slows an entrant, from 0.1 s to 2.4 s in a call of 5 and 3.4 s in one of 20. A returner lost 0.1 s at most | The simulator | **Open.** The search's heckler always claims an empty queue |
| Each request to sign a closing stopped a returner's knocks for 2 s, and an expelled member that a stale list seats may ask | Reading. Two tries at a whole attack failed to keep the returner out | It ends after 6 s |

| What held, by reading | Why |
| --- | --- |
| The Welcome | Its digest covers the commit's and the message, MLS checks the tree, and inflating stops at 128 kB. No keying is saved, so the new digest outdates no disk |
| `certify_staged` | It keeps to the asker's horizon, and the receiver verifies the certificate |
| Envoys | What they pass on keeps its sender's signature and counter, and only a member can have it said again |
| `Parting` | The print fixes the base view. The "no issuer" incarnation is all zeros, a point for which no link opens. A successor that was saved with no print takes any listed device's word, as before |
| Listeners who are heard again | They are picked from the same seats as before, under the same keys |
| The `sframe` crate and the safe AEAD | The RFC's vector holds, and a new test cuts every header at every length |
| Saved homes | A `Parting` with no print is encoded as the bare number was, and the fixtures are unchanged |
