# What testers left open in 0.6.0

Area: testing. Status: measured.

Three testers (models) ran real processes of 0.5.0, and reported 39 finds. A fourth tried the first fixes, at `93f84675`, and found nine more, of which six were regressions.
A fifth had 25 minutes for the rest, as of `448dae9a` with the last fixes of notes, and found nine, of which four were regressions. [One of those](bugs/a-few-decided-for-all-at-a-merge.md) is mostly mended. Nobody has tried what came after. Causes are from reading.

## Shown, and not mended

None has a marked test, or a further attempt, for want of time.

| How it shows | Cause | New in 0.6.0 |
| --- | --- | --- |
| One person regroups alone, expels a member and returns. The majority's call expels her too, by yeses that nobody gave: 8 runs of 9. `55acc7af` came after the tester's build, and the script has since passed three times of three | Scouts keep the bar as hearsay, and `is_seconded` leaves them out | No |
| The same in a call of three, or if her device is off at the merge | `would_be_overruled_by` leaves the barred out of the voters, and counts only bars of the seated | No |
| A channel's call lists somebody whom the author bars. A text just after a restart exits with 0 as "0 of 0", and reaches nobody. A guest who has just been seated misses one | `may_be_their_guest` holds everybody until it is told their hosts, and a text's readers are fixed then | **Yes.** It stays, since without it the expelled's guests hear |
| A confirmed vote is dropped if the others restart while its voter is out of range | `answer_again` and `Polls::follow_seat` discard it with a question that the others then reopen | **Yes.** It stays, since without it lost votes came back and expelled |
| Somebody joins a regroup on a good ticket, which the other side later cancels. They are cut off at the merge | `led_to` never expires | **Yes.** It stays, since without it a cancelled ticket got in |
| Three of seven expel while two noes are away, once the rest have restarted | Others' noes are not saved | No |
| The expelled's guest invites another, hangs up, and returns on that one's ticket. Both hear the bar's holder | `handle_host` replaces the host, and the circle no longer leads to the expelled | No |
| After a revocation, one person's regroup and merge cancels a fresh ticket | Not traced | No |

## Developers' own leads

- Two who regroup and expel can have other devices say yes. The expelled's guest hears if its host has left, or the expelled is no longer listed.
- A log that is copied while live can read as damaged. An old backup can remake a revoked card. Damage to the log is forgotten at a turnover. A form from `log --json` does not remark on a turnover.
- On Windows a multicast gateway still takes unicast. `.ci/windows` failed one test at 0.5.0, and has not run since.
- Removing a handset whose process is stopped did not end in 45 s.
- On a rig that stalled for 900 ms, a revoked device played frames 1.5 s after their speaker's warning. That may be its backlog, and is not ruled out.

## The search

Seeds of up to 12 peers, on the fifth tester's build, by first violation. No larger call was searched.

| Seeds from | Played | `time` | `progress` | Safety |
| --- | --- | --- | --- | --- |
| 1000002000000, on 0.5.0 | 2,906 | 36 | 7 | 0 |
| The same | 2,906 | 30 | 13 | 0 |
| 1000003000000 | 17,600 | 227 | 36 | **1:** seed 1000003002786 shows a text after a later one. Not traced |
| 30000001000000, with roll calls | 724 | 12 | 2 | 0 |
| 100000001000000, with guests, revocations and noes | 708 | 12 | 13 | **10**, and two unchecked |

Six of the 36 are a note that did not arrive. The ten of the last row end in these digits. They stand as bugs until somebody who did not write the code shows otherwise.

| Seeds | Alarm | A first look |
| --- | --- | --- |
| 050, 117, 330, 957 | A view bars somebody though no majority voted | Each had been revoked. A card holder's notice is its yes, which the checker does not know. A change that taught it so was refused, for want of a sabotage |
| 132, 915, 963 | A call is opened unasked beside another | Each is beside a guest, so it may be the known call of guests alone |
| 311, 405, 880 | A text's count leaves out seated members | [A bug](bugs/text-leaves-out-seated-members.md) |

Seed 30000000003241 breaks secrecy, as every disk that held a bar is lost. Its scenario holds on 0.5.0, perhaps by luck.

On seeds 9101 to 9104, `dishes`, `backhaul_storm` and `shared_radio` kept every promise. `radio_storm` had a gap of 840 ms on the first.
