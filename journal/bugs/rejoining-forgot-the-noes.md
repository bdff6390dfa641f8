# Yeses who hung up and rejoined forgot the noes

Area: membership. Status: partly fixed.

**Found by** a tester (a model), with real processes: three runs of three, and five of five in random rounds.

**How it showed.** Of five, two voted to expel a third and two said no. The noes hung up. The yeses hung up and rejoined, one at a time, and asked again 5 s after the loss. Two yeses expelled.

**Cause.** [Earlier noes](recovery-forgot-the-last-noes.md) were kept in the call's record, which a hang-up deletes. Only the subject still knew them, and its word is not taken.

**Fix.** When a record goes and no other takes over, its noes go into the list that the device keeps for the family of calls (`Memento::SaidNo`). So do those of a question that is still open, which may be lost meanwhile.
Any branch of that family reads them back, and strikes them off after their five minutes. Their time is not saved, so after a restart it begins again at the next join.

| Option | Why not |
| --- | --- |
| Members tell each returner | Safety would hang on a message, [as it did before](../untimed-drops-count.md), and fails if the yeses hang up together |
| Take the subject's word | It could name anybody, and never be expelled |
| Save the time by the wall clock | A wrong clock would end a no early |

None of those was built.

**Test.** `the_yeses_do_not_forget_the_noes_by_hanging_up`, with and without restarts.

**Cost.** Two or three small entries for each no, on each device that hangs up within its five minutes. Nothing more is sent.
Whoever hangs up then, restarts and comes back much later counts those noes for five more minutes, in a question about the same subject.

**What is left.** A device that never saw the noes, or has lost its disk, learns of them only from a member other than the subject.
`nor_by_losing_their_disks` is expected to fail: the yeses come back on empty disks in turn, and two of five expel.
