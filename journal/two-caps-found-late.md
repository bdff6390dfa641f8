# Two caps that were found late

Area: transport. Status: not in the product.

This is built, and is not in the product: see [thin-waits.md](thin-waits.md).

New dice turned two tests of thin uplinks red. Both faults were old.

| Test | Cause | Mend | Gain |
| --- | --- | --- | --- |
| `token_bucket_deep` | Waits showed the cap, and bursts after a rest lifted it again, twice in a second. The third overflow came with a search for bridges | A cap that waits show again within 2 s of the last time is taken for a token bucket's | The worst gap of 24 seeds fell from 600 to 180 ms |
| `cap_not_found_channel` | A talker's queue stood just over the deadline for 660 ms. About 850 bytes of it were her knock at her own address, and her answer | No such knock by a talker behind a queue whose cap is unknown | That run passes, by a few milliseconds. It changes 5 of 83 small seeds |

The second mend is weak. Devices sent to their own address in 12 of 22 small seeds, up to 2,165 datagrams in one run. Which list names it was not traced.
The whole mend is to drop every such knock in `Links::try_door`, if none is needed. It was not tried, since it deals half of all runs again.
Narrower conditions, a queue that stands now or only long requests, did not mend the run.
