# A merge was declined for a vote that had been lost before it

**Found by** the third tester of the core.

**How it showed.** Somebody out of range gave the third yes of four to a vote that the others had lost without her. She regrouped,
which barred its subject. After the heal she stayed alone, and nobody was asked anything.

**Cause.** Her device learnt of the lost vote, and took that for the people's answer to her bar.

**Fix.** Only a question that upholds a bar counts as that answer, so the people are asked. It was considered to keep such a
verdict out of a regroup's bars, and off the disk. But her device holds a majority's signed yeses and cannot tell this case from a
frozen call's true verdict, where the subject must not hear. So after a restart she is still withheld until the people have
answered again.

**Test.** `traps/lost_votes.rs`.

**Cost.** People who have just spared somebody can be asked once more, by a merge.
