# A device said yes for a person who never had

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A person gave no answer to an expulsion that carried. In the channel's next call, their device voted yes to that ban by itself.

**Cause.** To see a vote win without saying no counted as having gone along.

**Fix.** Only a yes does. The device keeps the ban as hearsay: it shuts the subject out and puts the question, and its person answers.

**Test.** `no_device_says_yes_for_a_person_who_gave_no_answer`.

**Cost.** One more person may be asked. A ban that an earlier release saved as agreed stays so.
