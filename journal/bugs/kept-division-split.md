# A kept division split as its new cards were handed out

Area: organisation. Status: fixed.

**Found by** a tester (a model) who ran a flood of two days by the manual.

**How it showed.** After `close-period --keep`, `org take` and `enrol`, those with the new card and those with the old were in two calls, and nobody was told.

**Cause.** A deputy derives a new channel's secret from the field secret, and the office derived it from its key.

**Fix.** `take` opens the assignments, and notes in the register each channel that has a deputy's secret and is on no card yet. Cards for it then get that secret.

| Other choice | Why not |
| --- | --- |
| One derivation for all channels | It changes every card that is out |
| A device prefers its assignment's secret to its card's | Whoever has only the card, or is assigned from a new kit, is still apart |

**Tests.** `a_kept_division_has_one_secret_on_old_cards_and_new_and_after_a_restore`.

**Cost.** Cards no longer follow from the key alone. An office that is restored from before `take`, or that types the channel into its roster without `take`, still gives it another secret.
