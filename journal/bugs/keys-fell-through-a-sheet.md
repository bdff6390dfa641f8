# In the terminal, an urgent press cast a yes on a vote that was never shown

Area: screens. Status: fixed.

**Found by** a tester of the clients.

**How it showed.** Di had the invitation on her screen, which hid a vote to expel Cy. She typed `u` `y`. The first key only closed the
invitation, and the second expelled Cy. Nobody got an urgent press.

**Cause.** A new question takes no answer for 700 ms, but that time ran while a sheet covered it. It was shared with a ring, too.

**Fix.** A question's time runs only while there is no sheet, and a ring has its own. `u` works through any sheet but the one for typing a name.

**Test.** `an_urgent_press_gets_through_a_sheet_and_no_key_answers_the_vote_behind_it`.

**Cost.** After a sheet has closed, a vote takes no answer for 700 ms.
