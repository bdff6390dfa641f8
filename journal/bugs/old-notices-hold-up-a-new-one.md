# Old notices held up a new one for minutes

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Everybody held 120 old notices, and the carrier was given three new ones. Two minutes later one or two of those tablets still heard their teams.

**Cause.** An introducer gave one notice each turn, drawn from all that it held.

**Fix.** [The newest go first, and at once](../a-revocation-overtakes.md). That entry has the figures and the cost.

**Tests.** Those in `crates/lab/tests/channels/notices.rs`, and `paging_takes_no_longer_for_the_notices_that_both_hold`.
