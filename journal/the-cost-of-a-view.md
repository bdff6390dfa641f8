# The processor time of a view

Area: speed. Status: decided.

A view costs a member of 60 about 12 ms, voice included. The goal was 5. **It was not met.** A real `busy_call` takes no less than at 0.7.0: [820 to 944 µs a frame, against 818 to 866](the-slowest-joins.md#real-processes).

| % of a simulated `busy_call` | |
| --- | --- |
| The survey | 24, of which 9 is reading the links' health |
| BLS | 13. Peers of one thread share their checks, so it is twice that in a real run |
| The rest of `advance`, less its messages | 11 |

## Counts in place of surveys: not built

A survey is a function of the time, and of each link's last packet. Nearly all of its cost is cache misses, a few for each seat, and its maps are already hashed. To keep its results up to date, each packet would have to reach membership, and each silence have a timer.
No run would stay as it was. What is left within one survey, by reading, is 2 to 4% of the whole.

## A survey that lasts: built, and left out

[The patch](lasting-survey.patch) lets a survey serve for 250 ms, in a large call with room, for those who neither are the hub nor watch it. A view, a bulletin or a member's news ends that.

| Simulated `busy_call`, with BLS votes | Without | With |
| --- | --- | --- |
| Seconds of CPU for a run, 32 at once | 130 | 126; other variants with it took 129 and 138 |
| p99 at `--computing 1`, 16 seeds | 230 | 219 |
| p50 and p99 at `--computing 4`, 8 seeds | 258, 785 | 255, 473 |

The gain in CPU is within the noise. Our guess is that any pulse from a member who has not been heard for a beat counts as news, and entrants probe everybody.
It may help tablets, but it changes every run of 17 or more, for a gain that we could not show. The next try should apply it only to a starved device, which changes no ordinary run, and count the surveys. [Glances](glances.md) have since replaced it.

[Ed25519 votes](listed-votes.md) save a sixth, and are used where the processor is short.

## A crowd's leader

Real processes, 180 growing to 280, on seven cores that could not carry them. So only the shares mean anything. No function stands out.

| % of the leader's samples | |
| --- | --- |
| Surveys | 11 |
| Unpacking, adding and checking votes | 8 |
| Checking requests and key packages | 9 |
| Sending | 8 |
| `take_part` | 5 |
| The MLS commit | 3 |

The return of a large group to a call of 500 was not worked on.

## Crowds in the simulator

A crowd of 200 took 113 s, against 106 at 0.7.0, side by side under `perf` at `--computing 1`. The lab's people now run the session, whose `review` is 7%: it makes a status, a hearing and a roll of all members each time.
The far larger difference that had been seen, 163 s against 102, did not show here.
