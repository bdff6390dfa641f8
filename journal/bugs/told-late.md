# Somebody who is left out was told late

Area: merging. Status: fixed.

**Found by** the checker's rule for it, `check/left_out.rs`, on its first run, and by a run of `small_calls` with real processes.

**How it showed.** A device had no voice beside a frozen call, and was not told for 3 to 5 s. With a ticket entered every 500 ms, it could go for 107 s with no refusal.

| Cause | Fix | Test |
| --- | --- | --- |
| Once all had been in touch, a closing got over 3 s, though one of them was dead. This was the real run: a member died 0.4 s before the last came back | That wait ends soon after one goes missing | `signer_dies_as_all_gather` |
| Members take up to 2 s to miss their quorum, and promise seats meanwhile. The wait of 1 s began after that | After 2.4 s with no voice, 300 ms will do, if the members say that there is no quorum | `promised_by_a_stale_quorum` |
| A thief's promise of a seat was believed for 4 to 8 s | It is void once the members have gainsaid it for about 2 s, with no view come of it | `told_late` |
| Each ticket with another list of addresses began a new search, and a new wait | The wait runs over all searches. Only an address that no ticket has named starts one | `tickets_that_are_given_again_and_again_put_off_no_refusal` |

The rule is stricter again: it covers a ticket's holder, and no act starts its clock anew. Seeds that break it, with up to 12 peers, before full radios were spared the wait of 300 ms:

| Seeds | Played | Before | After | Other breaks of `progress`, before and after |
| --- | --- | --- | --- | --- |
| 160000000 to 160002999, from which the causes were traced | 2,206 | 50 | 2 | 2, 3 |
| 175000000 to 175002499, fresh | 1,812 | 36 | 3 | 6, 7 |

**Cost.** `cut_off` is said more often, since it comes sooner and can be withdrawn and repeated. In the fresh seeds it was said 1,320 times to a peer that the checker counts as
connected to a quorum, on whatever links, and before 1,209 times. Those were in 397 seeds and 395, counting "no call". They were not traced.

**Failed tries.** With the shorter waits on a full radio too, `channel_collapse_halow` broke `progress` on 4 seeds of 24, against 2. Sparing every peer that had
lately met any queue left people untold on links with room. So did giving a closing its whole 3 s after a full queue: `told_late` failed.

## What that left

[One clock](../one-clock.md) has since replaced these waits, and the tests below are no longer marked.

- A newcomer who has no view cannot hear what the members say, and believes a thief for 4 s. It is told after about 5 s: `newcomer_promised_by_a_thief`, marked.
  To go by the answers to its knocks was not tried, since a busy member of a live call looks the same.
- In seed 160002544 two who have both moved never find each other, and are told that nobody answers. The three fresh seeds were not traced.
- The program holds back `cut_off` for one more second from a newcomer to a channel, which the checker does not see. That breaks the 3 s only if the call freezes just as the newcomer comes,
  on slow links. In the simulator the peer knows after at most 1.8 s on links of 1 and 10 ms, and after up to 2.4 s on links of 60 ms, so the person is told after 3.4 s.
  `whoever_comes_onto_a_channel_as_its_call_freezes_is_told_within_3_s` adds the two, and is marked. A shorter hold was not tried: it keeps people from being advised
  to open a second call while the first seats its second member, which also takes longer on slow links.

## What the rule leaves out

- A device whose disk is full, which has a warning of its own.
- The time in which a closing gathers its signers, or has them all.

## The refusals that were not traced

A developer (a model) counted them again while 0.5.0 was being made, with a throwaway addition to the checker, on seeds 175000000 to 175000299. Any that took over 20 s was left out.
`cut_off` was said 526 times to a peer that the checker counted as connected, in 145 seeds, and about three times as often to one that it did not.

- 510 came within 3 s of a fault. Most came in the first second of the connection, before the peer could know of it.
- 403 then stood for at most 1 s of connected time, and 19 for over 3 s. The longest stood for 9.3 s.
- The checker counts those who *could close* their call as a quorum. The first part of the timelines was read for the four longest that came late, on good links. In three the call was frozen until it closed, so
  the word was true. In the fourth, 175000278, about 25 peers said the same. The others were not read.

No false refusal was shown, and nothing was changed.

One was shown later, with real processes: six came up together, while one after another was stopped for up to 0.6 s. In 4 of 144 runs somebody was told `cut_off`.
The one that was traced still waited for a call, and had had a single answer with no quorum. Since a call of one that gives way now says so, none who waited was told in 240 runs.
A second's patience for those who wait was tried too, and dropped, since no test failed without it.

In 4 of those 240, and in 8 of 240 with that patience, a *seated* member of a call of two to four was told. By reading, that is `is_losing_quorum`, which speaks as soon as
somebody waits and a needed voter is silent. It was left as it is.
