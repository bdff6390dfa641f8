# Checking each signature once

Area: speed. Status: decided.

Two of 4,000 seeds of the search ran out of processor time, and every comparison of two builds plays thousands.
A profile put a third of the search's time in checks of Ed25519 signatures. All the peers of a simulated run share a thread, and each checked the same ones.

| Option | Verdict |
| --- | --- |
| Fake the signatures in the simulator | The checker verifies certificates, and forgers are among the faults. A fake would have to be right about both |
| Remember good signatures in every peer | A real peer seldom sees one twice, and would pay for the hashing |
| **Remember them by thread, once the simulator asks** | A claim is the hash of key, message and signature, so the answers are the same, and so are the runs |

A bad signature is never remembered. [Charging for computing](charging-for-computing.md) counts each check whether or not it was skipped.
