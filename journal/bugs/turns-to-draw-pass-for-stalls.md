# Talkers who waited to draw a key were taken for lost (partly mended)

Area: transport. Status: partly fixed.

**Found by** `a_camp_of_sixty_keeps_time_as_twenty_talkers_draw_keys` in `channels`, after other changes of timing: 531 ms.

**Cause.** Beside a revoked member, a large camp's talkers take turns to draw keys after each view. Their listeners complained of that silence and sought bridges.
With the repairs and tests of paths that followed, the radio was offered over twice what it carries for 200 ms.

**Fix.** A member of such a camp does neither for 260 ms after a view's key.

**Test.** The same, whose two seeds now have 302 and 433 ms.

**Cost.** A real loss in that time is not repaired at once.

**Still open,** and with no marked test. Of seeds 0 to 4, three failed before, with up to 2.6 s, and one does now. Of 0 to 7, seeds 4 and 7 fail, with 844 and 2,078 ms. Longer turns were tried, and failed two of five.
