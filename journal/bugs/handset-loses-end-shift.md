# A handset's End shift was lost after its laptop's power cut

Area: equipment. Status: fixed.

**Found by** a tester (a model), on the page in Chromium.

**How it showed.** The phone was back on the air. End shift was confirmed, and nothing came of it or was said.

**Cause.** No FIN had come, and only the scene's socket was opened again. The act went into the settings' dead one.

**Fix.** That socket is opened again whenever the scene's is. An act that gets no answer is reported as perhaps not done.

**Test.** *a handset's shift can be ended after a power cut has left its sockets open*.

**Cost.** None.
