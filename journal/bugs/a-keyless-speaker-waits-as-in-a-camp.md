# A speaker without the newest key waited as if in a camp

Area: transport. Status: fixed.

**Found by** a developer (a model), in a test that counts who asks for a drawn key.

**How it showed.** In a call of twelve, a member had a view's certificate and not its key. It sent nothing for 260 ms, where 50 were meant, and its first five frames never left.

**Cause.** Frames wait longer for the key in a large camp, where a drawn key costs much air. The camp was those whose site equals ours, and that was everybody if no host had a site.

**Fix.** The longer wait takes a site. Elsewhere it is 50 ms, and up to twice that on a device that lags. The drawn key now [rides on the bundles](../what-voice-sends-at-a-heal.md), so it costs no datagram.

**Test.** `a_member_that_lacks_the_newest_key_is_not_asked_for_the_one_that_it_draws`, in `crates/media/tests/media/chatter.rs`.

**Cost.** None seen.
