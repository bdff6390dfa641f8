# A stall of RTP's network cost sound

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A stall of 1.5 s lost 0.5 s.

**Cause.** Every packet that had waited 1 s was dropped.

**Fix.** Only silent ones are, until they have waited 10 s.

**Tests.** `a_stall_of_the_network_loses_no_sound_and_its_delay_goes_in_the_next_silence`. It was not run without the fix.

**Cost.** The delay lasts until the sender is silent.
