# A leaver returned on a cancelled ticket after its only witness had restarted

Area: secrecy. Status: fixed.

**Found by** a developer (a model), with a marked test.

**How it showed.** Somebody hung up on one side of a split. The one who saw that restarted while following the other side's regroup, which went on listing the leaver as dropped.

**Cause.** Leavers were worked out on arrival, and kept in memory.

**Fix.** They are worked out as soon as the relative's view is known, and at a restart that finds both records. They are saved with the device's bars.

**Test.** `a_hang_up_holds_in_a_relative_though_its_only_witness_restarts_on_the_way`. **Cost.** One more write in such a move.
