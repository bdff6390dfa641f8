# Another life of a member's device held a call up

Area: membership. Status: fixed.

**Found by** a tester (a model), for the first, and by the fault search.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An old tablet was switched on, and the spare lost its seat | Its saved hang-up was signed again for whatever seat the device had | No leave is signed for another home's life | `a_hang_up_on_an_old_tablet_does_not_unseat_the_spare` |
| A bare quorum dropped nobody for over 10 s | A witness whose link to a member was idle took a thief's copy for its restart, and kept losing its quorum | The hub's word that the seated life runs counts too | `thief_beside_an_idle_link` failed on six seeds of nine |
| All were in touch and had signed, and no closing came | Whenever a thief spoke last, the founder threw out its owner's offer | An offer stands while its owner is heard beside the other life | `a_call_closes_though_a_thief_speaks_for_a_signer`, on one seed |
| All were in touch, and no roll was drawn up | The members had met only the hub, which could not found the successor: it was a spare, or voted out | A founder asks the hub to [introduce](bridge-and-no-quorum.md) it | `a_call_closes_though_its_members_have_met_only_a_spare_tablet` failed on every seed |

**What failed.** Short stories with a thief passed without the second and third fixes, so the search's own scenarios are kept instead.

**Cost.** A hang-up from a copied home is not recorded as a leave: the silent seat is dropped instead.
