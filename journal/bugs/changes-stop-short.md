# A deputy's changes stop short, and it is not told who has them

Area: organisation. Status: fixed.

**Found by** testers (models), with real processes.

| How it showed | Cause |
| --- | --- |
| An exclusion never reached MED, though one of its members shared the deputy's call through a relay | Over a seat, a device asked only about that call's channel |
| An assignment never passed through somebody on two channels | Only its subject held it |
| Whoever was moved through a carrier was named as not known to have it | Only direct partners counted |

**Fix.** A device asks every partner about all its channels. [Ferries and receipts](../changes-get-there.md) mend the others.

**Tests.** `spreading`, in the lab's `channels`.

**Cost.** A ferry holds all live deeds: 1.5 MB for a sheet of 6,000. Once any deed exists, devices that hold none also exchange a few words with each new partner.
