# A restarted gateway's urgent press was taken for its last

Area: equipment. Status: fixed.

**Found by** the tester of the clients.

**How it showed.** A gateway whose first transmission was urgent crashed, came back, and did the same. The second press gave no siren and no
row in the log.

**Cause.** A press is known by its first frame, and each start numbers frames from 0.

**Fix.** A press that is announced again is new if the next frame's number is not above those already played.

**Tests.** `a_restarted_gateway_s_urgent_press_is_not_taken_for_its_last`.

**Cost.** A frame that comes out of order just at a move can sound the siren a second time.

**Turned down.** Incarnations differ from call to call, so they cannot tell a restart from a move.
