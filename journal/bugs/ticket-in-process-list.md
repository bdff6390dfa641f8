# Any local user could read a ticket

Area: secrecy. Status: fixed.

**Found by** the review of the operating system's edge.

**How it showed.** `/proc/PID/cmdline` held the ticket of `muster join TICKET` for the whole call.

**Fix.** Once the words have parsed as a ticket, `join` and `doctor` overwrite them, through `/proc/self/mem`. That needs no
unsafe code, and unlike starting afresh with the ticket in the environment, leaves nothing for the browser to inherit.

**Test.** `other_users_cannot_read_the_ticket_in_the_list_of_processes`. `init` hides a typed card likewise, and has a test beside it.

**What is left.** It shows for the first moments, and in the shell's history and any wrapper such as `sudo`. `muster join -` has neither.
