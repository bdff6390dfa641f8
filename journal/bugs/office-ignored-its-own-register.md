# A restored office let a revoked device in

**Found by** a tester (a model), with real processes.

**How it showed.** A post restored a backup with one revocation, seated that device as verified, and gave it a text.

**Cause.** Only `revoke` gave a notice to the home's own device.

**Fix.** `restore`, `backup`, `enrol`, `revoke` and `init` give it all that the register has.

**Tests.** `an_office_s_own_device_heeds_the_revocations_of_a_backup`. Its run without the fix failed for a slip in the test, and so showed nothing. The tester's script failed before, and passes.

**Not mended: an old backup can remake a revoked card.** A backup from before a revocation is, byte for byte, that of an organisation which has revoked nobody, where `enrol` must make the same cards again. The card stays revoked for all who hold the notice.
