# Newcomers who died while joining froze a healthy call

Area: membership. Status: fixed.

**Found by** the check from outside.

**How it showed.** Eight knocked at a call of three and died within 75 ms. Two views seated six of
them, and the three were a minority of nine for good.

**Cause.** A draft needs a majority of the new list to be old members who are being heard. The first
two newcomers were listed by then, and their fetches had come after the others' requests. So they
counted, though they had died before the view that seated them existed.

**Fix.** A seat counts only once its holder has shown a sign of the view that gave it (`Reach::has_taken_seat`).
The leader probes those who have yet to.

**Test.** `newcomers_who_die_while_they_join_do_not_freeze_the_call`.

**Cost.** When a call more than doubles at once, a view waits a round trip for the entrants of the last.

**What remains.** A lone member's first newcomer is half of the list, and no rule can avoid that. Members who have
taken their seats and then die together are a lost majority like any other.

## One seat of a few milliseconds was still enough

**Found by** the check from outside, and traced by the tester of the core. Eight knocked at a call of five, and died as the first was seated. The list went on to 9 and then 11.

**Cause.** That first newcomer had shown its view, so it counted for as long as it had been heard lately, through every later view.

**Fix.** A member who was seated after a request came, or in the half second before, counts toward that request only once it has shown the *newest* view. That ends when such members
are half of the list, since their death would then freeze it anyway.

**Failed tries.** The same for 0.7 s after any seat: the dead newcomer counted again when that ran out. For 1.5 s: fifty who joined a call of two took over 1.5 s, not 0.4.
Only for seats given after the request: real processes start over 0.2 s, and four tries of six still froze.

**Test.** `newcomers_who_die_as_the_first_takes_its_seat_do_not_freeze_the_call`.

**Cost.** Up to a round trip, once, when a call more than doubles. Whoever shows the newest view and dies before the next is chosen is still counted.
