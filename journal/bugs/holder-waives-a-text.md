# A text was overtaken on a holder's word

Area: messages. Status: fixed.

**Found by** the search, on [seed 1000111001288](../eighth-release-search.md#with-deputies-and-orders): two who had hung up and come back were shown one author's texts out of order.

**Cause.** A text names the one that each reader must have first. A reader who lacks that asks the giver, and stops waiting if it is told that the text is gone. Any holder said so if it might not pass that text on.
But only the author knows whether it is on its way.

- It has struck a reader who hung up, and its person has then sent the text again. The holders know only of the strike. That is the seed.
- It has withheld the text from a guest in doubt, who has since been let in. No search had shown this one.

Either way the holder brought the next text, waived the first, and the author brought the first afterwards.

**Fix.** Only the author says that a text is gone. A holder does so only if the author is shut out, and so can give nothing more. The seed holds.

**Cost.** While that author is out of reach, its later texts wait for that reader, as they already did behind a text that nobody in reach holds.

| Other way | Why not |
| --- | --- |
| The holder passes the first text too, since the second names it | The second may be older than the strike. A leaver would get a text from after its hang-up |
| A holder waives once the author has no seat | An author that comes back still owes the first |

**Tests.** The two whose names end in `which_another_member_brings`. Both failed before.
