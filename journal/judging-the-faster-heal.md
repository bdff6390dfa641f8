# Judging the faster heal

Area: testing. Status: measured.

A model that wrote none of the code read the changes for speed as an enemy would, and judged each change to the lab, its checkers and the older tests. *Read* means that nothing was run.

## What was wrong

| Fault | How known | Now |
| --- | --- | --- |
| [A replayed knock held every leave and drop](bugs/a-replayed-knock-holds-a-view.md) | Run. In a call of 20 a leave took 25 ms beside a plain replay, and was not proposed in 10 s once the voucher varied | Fixed, with a test that plays it |
| A forged summons that named an unknown leader sent the next knocks to its own source | Read | Fixed |
| A dropped companion could hand over a made-up key for the newest view, which pushed out a good one. That cost only time | Read | Fixed: it must come from a member |
| To speak before a wake's tasks helps only synthetic voice, as in the lab. A real microphone's frames are tasks | Read | Taken back |
| The checker of texts excuses more than the product needs | Run, below | **Open** |

My first try at the replay ended after 400 ms, and seemed to show a bound. That was the test's own outsider, who began to slice its knocks as an honest peer would.

## The changes for speed

All of these were read.

| Change | Why I found no fault |
| --- | --- |
| Pair keys outlast a link | The same keys were derived again before. Counters still start above the table's high-water mark, and the replay floor is taken with the entry and put back at the next close |
| [Remembered verdicts](checked-once.md) | A claim hashes key, message and signature, each with its length, and the purpose is in the message. Only true ones are kept |
| No returner's voucher in a step | Only a newcomer's is read from a step, and it is judged by the view that the step follows. A fresh voucher is still checked at both its uses |
| Ed25519 votes in calls of up to 31 | Only the condition for an older path changed |
| [Keys that ride on voice](what-voice-sends-at-a-heal.md) | One goes only to a seat for which a frame was sealed under it, wrapped with the pair's secret. Key wrap has no nonce. Lanes still close at each certificate and each shutting-out |
| No hellos among returners | That skips the question whether a companion listens, and not whether it may |
| A borrowed key | Nothing is sealed or wrapped under it, and a frame still needs its speaker's link or signature |
| One sync for a returner | A write that holds a vote, a new life or a person's decision does not wait. The seat is still reported after its write |
| A summons | Each dropped device gets one in 1.5 s, and only for a good request. One that is forged has the rate of any other sign |
| [A peer at rest](resting.md) | Who may hear is asked again before each frame. Any message, output, timer or command ends the rest |
| Lasting surveys | They delay only the sight of a silence, by 20 ms for a proposer. Who is shut out does not come from a survey |

## The lab

**Two changes are honest, but better the figures.** A comparison must have them on both sides.

- **A returner talks until its side has heard it.** The checker is unchanged, and the talk only grows longer. With seat-mates left out of each other's audience, a heal of three in nine broke `time` and `progress`.
- **The made-up network wakes less.** Read: a datagram is still released only when it is due, and the dice of loss are the sender's. An unread socket could only lose more. It does spare each lab peer processor time.

## The checkers, by sabotage

[The patch](judging-the-faster-heal.patch) has the sabotages and six scenes, which only the checker judges. Unsabotaged, none raised an alarm.

| Sabotage | Scene | The checker |
| --- | --- | --- |
| An unproved stay vouches for any text | A leaver on an old disk regroups | `secrecy`. The older checker excused this |
| A reader ignores which stay a text is for | The same; and a text from before a stay changed in place | `secrecy` in both |
| A reader declines every text for its stay | A dead spot, also after a stay changed in place | `integrity` in both |
| The author does not name one who declines | A restart among a minority, and a regroup | `progress` |
| An order counts as acknowledged when it comes | Twelve shifts with deputies | `integrity` in all twelve, by the rule that was changed for walk-ins |
| No stay is ever changed in place | A text after hang-ups that were taken back | Silent. By reading, the older checker excused that too. A directed test covers it |
| **No restarted stay is ever confirmed** | Two of five restart beside two others, and all regroup | **Silent,** though the text is only offered. By reading, the older checker demanded it |

So dating a stay by the view that named it is stricter, and the walk-in's rule is as strict. To blame only the reading of a declined text is stricter than the release was.

**The excuse for a move after a restart is too wide.** Some excuse is needed, since a reader that no half of its branch has confirmed cannot be told from a leaver. But the checker grants it to confirmed readers too.
Only `a_restart_and_a_regroup_cost_no_text` guards those, and the search does not. A narrower rule needs to know whom the reader had heard at which view. I did not write it, since I could not have tried it on enough seeds.

## Older tests

| Test | Verdict |
| --- | --- |
| The two of a starved leader, from 24 peers to 44 | As strict. Run: 212 and 823 bytes, and 211 and 807. A listed certificate now takes two datagrams, so the limits still need both views listed, and two of four where about one did |
| An expulsion after a merge, with a fourth yes | Right, since three of six are no majority. It now also requires that no fewer do |
| The sender on an old disk, from a seed to a directed test | Run: the seed passes |
| The revived stay, from a seed to a directed test | Run: the seed still breaks `integrity`, with a count of 2 of 2 where 2 of 3 had the text. The known issue stands. The directed test shows the missed text, and does not run the checker |
| The leaver on an old disk, the guests alone, and seed 7 of six regroups | Read. Marks of known issues became plain demands |
| A talk's limit, a muted channel and a second upgrade | Read. The same, and the first two now wait for a condition where they waited for a time |
| A radio that stays full, on nine seeds | Read. It is harder to call mended, but the mark now holds on any one of nine |
| A cut at a heal | It had swapped one of its times for another. Run: the old one passes too, so it is back |
