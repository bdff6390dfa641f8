# The button's channel outlasts a restart

Area: screens. Status: decided.

**Problem.** After a restart, the first channel to come back took the button, so a dispatcher talked on a channel that they had not chosen. The missed rings were gone too.

**Choice.** Both are saved in the setting `desk`, off the peer's thread, when they change. What is saved is where the button *is*, not only what was tapped:
somebody who never chose has still got used to one channel. With four channels, six restarts of six now end on the chosen one, by SIGKILL and by SIGTERM.

**If that channel has no call yet,** there were two ways. Lending the button to a live channel keeps it working, but then a sentence goes to the wrong people,
and the button jumps back unasked. So it waits, as a radio's knob would, and says so. The cost is one tap for somebody whose last channel is empty today.
The first build disabled Urgent along with the button, which a screenshot showed. Urgent now goes to the live call that the header names.

**A missed ring's age** is by the peer's clock within a run, and by the wall clock after a restart. It decides nothing.

Gateways have no button, and are left alone.
