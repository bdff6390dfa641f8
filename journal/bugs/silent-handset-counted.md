# A handset that played nothing counted in *Heard by*

Area: screens. Status: fixed.

**Found by** a tester (a model), on the page in Chromium.

**How it showed.** A phone with no leave to use its microphone was loaded afresh, and said that it was silent until tapped. The speaker had *Heard by 1*, and `say` ended with 0.

**Cause.** The link asked only whether the page answers its stamps.

**Fix.** Each answer also says whether the player runs, and the link takes the sound only while it does.

**Test.** *a handset counts as a listener only while its player runs*.

**Cost.** One byte in each answer. Until it is tapped, such a phone cannot talk either, and says so.
