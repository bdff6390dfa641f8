# A vote went to another call than the one that asked

Area: screens. Status: fixed.

**Found by** the second tester of the clients.

**How it showed.** Beside `up`, with a call by ticket too, `muster vote` said that no vote was open while a channel had one. If
both calls had a question on Cy, the command that Muster printed expelled Cy from the wrong one.

**Cause.** Without `--call`, every order went to the call that ranked first, and channels rank last.

**Fix.** `vote` lists the questions of all calls. An answer, or a `regroup`, goes to the call that waits for it, and is refused if
two do. The printed command names its call.

**Test.** `a_vote_goes_to_the_call_that_asks_it`.

**Cost.** A bare `regroup` with two frozen calls now needs `--call`.
