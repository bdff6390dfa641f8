# A forged summons, or a companion's false key, cost time

Area: secrecy. Status: fixed.

**Found by** [a reviewer](../judging-the-faster-heal.md) (a model), by reading, before any release had either. Neither was run, and neither would have opened any sound.

| How it would show | Cause | Fix |
| --- | --- | --- |
| A returner's next knocks go to whoever forged a [summons](../a-side-returns-in-one-view.md) | If the named leader's address was unknown, the summons's own source was taken for the leader's door | It then counts only as any other sign of a heal |
| A listener with no key for the newest view loses a good one that it has [borrowed](../a-late-device-sends-less.md) | Any speaker's answer was taken for all speakers, a dropped companion's too | Only a member's is |

**Tests.** Neither has one. **Cost.** None was measured.
