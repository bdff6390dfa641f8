# A member is told of an expulsion that only a few have voted

Area: secrecy. Status: fixed.

**Mended** in 0.8.0, and new in 0.7.0. **Found by** a tester (a model), with real processes, in 4 runs of 4.

**How it shows.** One person regroups alone and bars a member. At the heal the others say no and keep that member, who has meanwhile read "this device has been expelled from the call".

**Cause.** The fix that tells a lone regrouper of a real expulsion reports any bar that a scout meets.

**Failed try.** Staying silent if `would_be_overruled_by` holds. The same seed of six was still told. The likely reason is that a refused scout has no view of the other call to weigh, which was not checked.

**The mend** weighs nothing. A scout's person is told only if the bar binds them already: it is an ancestor's, their own branch has voted to go there, or they have no company. Otherwise their own people are asked about it, and that vote's result is what they are told.
Somebody alone is still told, since they would else go on believing that the others are only out of reach.

**Tests.** `whom_only_one_person_has_barred_is_not_told_of_an_expulsion` has lost its mark, and `it_is_told_once_its_own_people_have_upheld_that_bar` is its twin.
