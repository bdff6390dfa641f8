# A revoked device played frames after their speaker's warning

Area: secrecy. Status: fixed.

**Found by** a tester (a model), as a lead, on a rig that had stalled for 900 ms. No bug was found.

A speaker works out whom it shuts out before it seals each frame, from the state that its warning is shown from.
`a_stall_gets_a_revoked_device_nothing_from_after_the_warning` pauses the device at four moments around the warning, in the simulator, and it plays no later frame.
So it was most likely playing its backlog. The rig was not run again.
