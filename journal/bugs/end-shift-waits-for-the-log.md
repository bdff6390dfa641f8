# End shift kept the card while the log's disk hung

Area: organisation. Status: fixed.

**Found by** a tester (a model), with real processes and a frozen file system.

**How it showed.** The page said that Muster was starting again. Switched off and on, the tablet still had the last card.

**Cause.** The card was deleted only after the thread of the log had ended.

**Fix.** A stopping peer waits 5 s for that thread. It then changes the shift, and only after that waits on, with the home locked again. To give the thread up would lose its last rows, and no process can restart while a write hangs in the kernel.

**Test.** `end_shift_takes_the_card_while_the_log_s_disk_hangs`.

**Cost.** A stop is up to 2 ms slower. The next shift still cannot begin until that disk answers.
