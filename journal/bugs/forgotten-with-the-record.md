# A hang-up, a merge or a restart forgot whom to keep out

Area: secrecy. Status: fixed.

**Found by** three testers (models), with real processes.

| How it showed | Cause | Test, in `crates/lab/tests/channels/bars.rs` |
| --- | --- | --- |
| A cancelled ticket seated a stranger, once those who cancelled it had restarted and met a relative | Cancels were only in the record, which a hang-up deletes | `a_cancelled_ticket_stays_so_through_a_hang_up` |
| After a merge, `expel` knew no lost tablet of the losing call. It came back and listened | A merge brings along no absentees | `whoever_either_call_had_dropped_can_be_expelled_after_their_merge` |
| Somebody who was named as barred at a closing heard a member after its restart. If no list had that device, it heard at once | Suspects were only in memory, and only of listed devices | `a_restart_forgets_nobody_who_was_named_as_barred_at_a_recovery` |

**Fix.** The list of bars, which outlives every record, takes all three. A device that finds a cancelled ticket open cancels it again. `expel` also takes the subject of an open question.

`expel` knew no callsign of somebody who had gone, either, and took a guest who had typed that callsign as its name. It now knows them until a restart:
`a_callsign_names_its_holder_after_a_drop_or_a_hang_up`, in `tests/commands`.

**Cost.** `calls/bars` has new kinds of entry, and its old ones read as they did. It grows by about 50 bytes for each, and keeps the names of the missed after a hang-up.
