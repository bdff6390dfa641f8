# A leaver on an old disk took itself for the last member

Area: membership. Status: fixed.

**Found by** the fault search: seed 7710000003528.

**How it showed.** One of a call of two came back on an old disk and hung up. The other was frozen until somebody regrouped.

**Cause.** An earlier leaver showed it the chain as far as a view of itself alone. It forgot the call as its last member, though it had word of a later view, and so could sign no closing.

**Fix.** With such word it stays for up to 5 s, to catch up.

**Test.** `one_who_hangs_up_on_an_old_disk_does_not_take_itself_for_the_last_member`, in `stuck`.

**Cost.** Whoever has an old ticket can make a last member's hang-up take the full 3 s.
