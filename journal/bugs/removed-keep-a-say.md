# Revoked, barred and voted-out devices still had a say

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes. Each test failed without its fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A revoked tablet's yes expelled the holder of its notice | Every seat's answer counted | Whoever knows counts no yes of its, even an earlier one. It refuses to give one | `a_revoked_devices_yes_expels_nobody` |
| An expelled device invited guests to a later call of the channel, and their noes lifted its bar | A guest counted as in good standing | On a channel, the card holders' noes must be enough by themselves too | `nor_do_the_noes_of_guests_on_a_channel` |
| While a full disk held up an expulsion, its subject invited a guest, who heard the voters and undid it with a no | Only the expulsion itself cancelled the tickets | Its tickets are refused as a revoked device's are, and it gives out no more | `whoever_is_voted_out_invites_nobody_whoever_leads` |

**A first try** took a card holder for a guest if its no came before its card. `a_second_vote_by_people_is_logged_as_theirs` caught that. A card may now come 5 s later, and otherwise the question is put again.

**Cost.** A call of two with `--ask` admits nobody while one of them is revoked. A mistaken bar on a channel takes card holders to lift.

## Still open

The guests of an expelled device hear a later call that has not barred it. It can seat them itself, and no view says who invited whom. To keep sound from every guest there would deafen good ones too, and was not tried.
`a_guest_of_the_expelled_hears_nobody_who_has_the_bar` is marked. With altered code, so does the guest of a device whose expulsion is held up.
