# Agreeing to one loss agreed to any

Area: storage. Status: fixed.

**Found by** a tester (a model).

**How it showed.** A handset raised an alert while its laptop showed *Delete what has not been sent?* about a text. The answer deleted the alert too, untold. End shift did the same to a later text.

**Cause.** The second request only said "anyway".

**Fix.** It carries the words that the person was shown. If the loss now reads otherwise, they are asked again.

**Test.** *End shift asks again if more would be lost than it has told of*, which fails on 0.6.0.
