# Keeping the expelled and the revoked out of a channel

Area: secrecy. Status: decided.

## A microphone that followed

A member without a quorum moved by itself to any call of its channel that had one. A call of one has a
quorum. So an expelled member opened a call, and heard a cut-off member who did nothing.

| Option | Verdict |
| --- | --- |
| Follow only a call with several members | The expelled member needs one newcomer for company. The test has that case |
| Follow, with the microphone closed until a press | Two who are cut off together would both move, and stop hearing each other |
| Follow unasked only until first seated | Built first. A muted device that ran `muster up` all night would stay deaf to the morning's call |
| **Follow unasked only until the person has spoken** | Chosen. A move that is under way is called off if the microphone opens |

A device that has not spoken since it started is where a newcomer is: it has only a card holder's word.

There was a second way in, found by reading. Any seated member's `Merge` moved a laggard, and an expelled
member is still seated in the laggard's view. Demanding a quorum would strand the last to move, whose quorum
has just left. So the movers count too: they and those still in touch must be a majority, and each must be
the seated incarnation.

We considered letting signed answers from a majority of one's list, all naming one call, count as its vote.
That would spare a press when the majority has merged elsewhere during a split. But device keys sign those
answers, and former members keep theirs. It was not built.

## A bar that ended with its call

Two people expelled a third, hung up, opened the channel again, and were heard. Each device now keeps a
channel's bars. They are its opinion, as a notice is, and never make a view valid or not.

Whoever remembers a bar ignores that device's answers at the gate. Without that, it would enter the expelled
member's call of one, where two cannot expel, and sit there silent. Only a "no" that puts a majority out of
reach lifts a bar. A question that lapses does not, or the expelled member would only have to wait.

## A merge that handed out the ticket

The first mover sent the winner's ticket to its whole call, a tablet that only the winner knew to be lost
included. It now sends each member a voucher, which fits no other key. An offer to regroup lost its secret
too: it never needed one.

The winner's tickets used to be cancelled whenever a revoked device was left behind. Now that happens only
if the two calls share one, and before the vouchers are signed, since it would void them.

A revoked device is shown its notice by the door, and by those who leave it behind. Our first version showed
it to seated devices as well. They then quit at once, and `a_lost_tablet_is_put_out_whatever_else_goes_wrong`
failed: a small call may need the tablet's own vote to get far enough to expel it.
