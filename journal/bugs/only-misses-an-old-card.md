# `--only` leaves somebody on the channels of an old card

Area: organisation. Status: fixed.

**Found by** a tester (a model). The office had moved Bob from MED to SAR, and he still had his old card. `assign DIV BOB-1 --only` exited with 0, and he stayed on MED and read its texts.

**Cause.** `--only` named the channels that the deputy's roster gave him. A deputy cannot know which card somebody holds.

**Fix.** Such a move also says that the card itself no longer counts, but for channels that the person is assigned to. That is a spare bit of the move, so no layout has changed.

At first it ended as an *off* does. A second tester showed that it then shut a channel of the office's next card, through each `--keep`, and that nothing showed why. Now any closing ends it, and `plan` lists those people.

**Tests.** `only_takes_somebody_off_channels_that_the_deputy_s_roster_does_not_know_of`, and `only_takes_somebody_with_an_older_card_out_of_its_call_until_the_period_ends`.

**What stays.** Only the person's own device acts on that, once it has the move. The members of a channel that the move does not name are not told, and could not tell such a person from a guest. `--from` names one.
