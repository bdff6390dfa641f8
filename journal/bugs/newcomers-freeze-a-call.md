# Newcomers who died while joining froze a healthy call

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

**Fix.** For about 1.5 s after its seat, a member counts toward further growth only if it has shown the *newest* view (`Reach::on_probation`).
Half that time was tried first, and the dead newcomer counted again when it ran out.

**Test.** `newcomers_who_die_as_the_first_takes_its_seat_do_not_freeze_the_call`.

**Cost.** A probe, and a round trip where growth rests on the entrants of the view before last. Whoever shows the newest view and dies before the next is chosen is still counted.
