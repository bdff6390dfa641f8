# An old window of a handset took its turn back

Area: equipment. Status: fixed.

**Found by** a tester (a model), who held a background tab as a phone would.

**How it showed.** After an outage the old tab was the last to connect. The window in use still said *On the air*, but its Urgent was never raised.

**Cause.** The peer heeds the newest socket, and the manual promises the newest window.

**Fix.** A window writes its name to the browser's storage as it loads, and only the one that is named there opens a socket. A pairing belongs to one browser, so all of a handset's windows share that storage.

**Test.** *an older window that loses its line does not take the handset back*. On 0.6.0 it fails at the taps that raise the alert.

**Cost.** If the newer window is closed, the older one must be loaded again. It says so.
