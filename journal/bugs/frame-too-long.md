# `Peer::speak` took a frame that it could not send

Area: voice. Status: fixed.

**Found by** the review of endurance.

A frame of 1,001 bytes gave `Ok`, and nobody heard it: the sealer refused it, and had no way to say so. `speak` now checks first, and
returns `SpeakError::TooLong`. Its other refusal is `SpeakError::Stale`. The test is `a_frame_that_is_too_long_is_heard_or_refused`, in `traps`.
