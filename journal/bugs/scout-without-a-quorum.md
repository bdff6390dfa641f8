# A scout set out just after its quorum had gone

Area: merging. Status: fixed.

**Mended.** Found by a developer (a model), and judged by another from the timeline and the code.

**How it showed.** `left_call_gains_a_companion` on seed 123 broke `minority`, on a build with changes for thin links.

| s | |
| --- | --- |
| 9.27 | A split leaves peer 5 with three others |
| 9.94 | It counts the votes for a view of eight that seats it, and goes live. Four of eight are no quorum |
| 11.30 | It still believes in one, and sets out to scout a relative. The checker allows 2 s from the split, and this is 2.03 |
| 11.38 | The relative seats it |
| 11.88 | It finds itself cut off, and gives that seat up |

The seat was a silent one, for 0.6 s: no microphone moved, and `secrecy` held.

**Cause.** A scout went by who is *in touch*, which is lenient on purpose. It begins with a new seat, before anybody has been heard, and lasts for two more round trips.
The report blamed only the first. The second needs no new seat: on links of 500 ms a member scouts over 2 s after its split, on the first seed that was tried.

**Fix.** `Presence::has_fresh_quorum` counts only what members have themselves shown, within a fixed 1.5 s. It is asked again when a merge that has waited sets out.
A queue can still make a sign look newer than it is, and half a second is left for that. It dealt 2 of 84 compared runs anew.

**Test.** `nor_are_members_who_fell_silent_two_seconds_ago_on_slow_links`, which was seen to fail. The case of a new seat has no directed test, and its build is gone.
