# Tickets through closings

Area: secrecy. Status: decided.

## The problem

After eight blackouts, a call's first ticket was refused as cancelled. There were three limits behind that and its kin.

1. Each closing opened a ticket, a view had room for eight, and the oldest went. A restart in a call of two is a closing too.
2. A ticket knocks at its call's id. A call answers for its original, its last three ancestors and four more that the device remembers. An older successor's ticket met silence.
3. "No open ticket" was always told as "cancelled", even to a returner who had given none.

## What was chosen

- **A closing opens a ticket only if no signer still holds a secret.** A successor hands out an inherited secret anyway, so the new one was never used. Restarts now use up nothing, however many.
- **A view has room for 64, and never gives up the first.** Only a blackout of everybody, or a regroup, adds one. Each is 32 bytes of the view, and 96 of a record.
  Since the first stays, a view that has none of the earlier tickets now always means a cancel.
- **Each open ticket has a gate of its own,** a hash of its public half. A call opens those once its list of ancestors is full. A newcomer who has had no answer
  for 500 ms also knocks there, at the ticket's addresses and at typed ones. Members who came later can answer too, since the view lists the tickets.
- **A refusal says "cancelled" only if that is so.** With no ticket given, or a full list, it says that the call no longer lists the device or its ticket. The exit status is 11 for both.

A stranger's knock costs 6 µs for each gate, within a budget. That budget was charged for all gates even if the first fitted, and past it the call's own gate would have had
one chance in 70. Now only the tries that are made are charged, and the call's own gate has half of the chances.

## Why blackouts have a limit at all

A blackout wipes every secret, so the next ticket needs a new one, and something lasting must vouch for each. These were worked out, and not built.

| Option | Why not |
| --- | --- |
| The ticket bears its issuer's signature | 64 more bytes. A text message holds 95, of which about 65 are taken before any address |
| The secret is derived from the device's key | A stolen disk could then invite, and a fresh voucher would prove nothing |
| The ticket names the original call too, in place of its own gate | 16 more bytes, which leaves no room for an IPv6 address |
| Members keep a gate for every ancestor | It grows with each restart, and later members lack them |

The tests are in `crates/lab/tests/traps/cancels.rs`: 75 restarts, 64 blackouts, and a returner after 128 others were dropped.
