# Guests are not told of a leaver who is excluded after a recovery

Area: secrecy. Status: open.

**Found by** a tester (a model), with real processes, in 4 runs of 4. `b0ae8d40` has it too.

**How it shows.** Somebody hangs up. A card holder and two guests have a blackout, and recover. A deputy then revokes the leaver, and the card holder goes. The revoked device returns, is seated and hears both guests.

**Cause,** by reading. `tips_for` names those whom the view lists, and those whom a guest has asked about. A recovery lists no leavers.

**The fix to try** is to tip all whom the plan has revoked or taken off that channel. None was tried, and no test shows it yet.
