# A leave was pursued for 2.5 s after its person had asked again

Area: membership. Status: fixed.

**Found by** `six_regroups_at_once`, outside its mark. Three changes of timing each failed another seed, always for peer 1, who hangs up and asks again 33 ms later.

**How it showed.** On a full radio that peer waited over 10 s for a seat. Twice it had taken its leave back, and then lost the seat to it after all.

**Cause.** It went on asking for the leave until it was told that it was stalled.

**Fix.** Where the air is short it stops at once. A proposer that has the leave may still record it.

**Test.** `one_who_hangs_up_on_a_full_radio_and_asks_again_at_once_is_soon_back`, in `stuck`.

| On 65 seeds of that scenario | Before | After |
| --- | --- | --- |
| Peer 1 is live again, median | 5.5 s | 2.4 s |
| `progress` is broken | 42 | 32 |
| A violation lies outside the marks | 4 | 1 |

So the known issue stands, and a change of timing can still fail that test. On 0.4.0, one of 32 seeds lay outside the marks. A member who is dropped just after a heal is the other kind, and is not mended.

**What failed.** A sweep of former members for whoever asks anew showed no clear gain, and was left out.

**Cost.** On 600 fresh seeds with a radio or a cap, `time` failed 19 before and 22 after, which luck can give, and `progress` 2 and 1.
