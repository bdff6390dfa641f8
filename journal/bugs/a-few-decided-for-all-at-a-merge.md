# A few decided for all at a merge

Area: merging. Status: fixed.

**Found by** testers (models), with real processes. The rules are in `membership/overruling.rs`, and the tests in `crates/lab/tests/channels/bars.rs` and `secrecy/answers.rs`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One person regrouped and expelled a member, or admitted somebody whom four had refused. The others then moved into that call | Only the winner's people were asked, and blackouts put a call last | A smaller relative that would overrule the scout's call goes into that one instead |
| Newcomers to such a regroup stayed apart from the channel. Its founder's alert reached nobody while the others were asked | A move waited until the winner had every bar | It does not wait if all but one have come since the expulsion. Their devices still shut the barred out |
| A ticket was used at a regroup after its cancel, and led into the call that had cancelled it | Every mover got a voucher | One who came on a relative's ticket takes none |
| A mover who was voted down was not told | A merge reported no such refusal | It does |

**Not taken.** Asking the loser's people about each of the winner's bars: a minority would then have to vote before any merge. Moving only after a refusal: the scouts' silent seats keep the noes from being half.

**What failed.** The first rule for old tickets held only while the ticket was open in the regroup, whose scout cancels it there.
And with real processes one person still expelled: all five others had been shown the bar, so its yes was most of the rest, and their devices followed it. Several now follow only two yeses or more.
So two who regroup together can still have such devices answer for their people.

**Cost.** Size now counts in those two cases, so two calls could each vote to move into the other, until those votes lapse. A scout that has seen the regroup's bar shuts its subject out until the people say no.
Somebody who used an old ticket just before its cancel needs a new one too.

**The fix made a bug.** The next tester (a model) showed that a change of shift looks like one person's bar, so a majority's bar was left behind at a merge, and the expelled got a seat and heard.
The rule now holds only if the expulsion was the call's first step, and either its last voter is alone or the relative seats the barred already. The tester's script then passed twice.
Taking the rule out failed three other tests of one person's bar. Asking only for the first step was not enough, since a closing's first view has many voters.
Only the tester's script shows this: the repository has no test of it yet. By reading, a majority's bar from a first step is still left behind if all its other voters have hung up.
In 0.6.0 one person [could still expel at a merge](../testers-of-the-sixth-release.md).
