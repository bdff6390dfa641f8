# A member without the key kept old secrets without limit

Area: secrecy. Status: fixed.

**Found by** the review of secrecy and the guards.

**How it showed.** By reading, and then in a test. The manual says that an old key is erased after 3 s. That held for media's copy.

**Causes.** A member that lacked a commit kept its last MLS epoch until the commit or a new seat's Welcome came, and that epoch
still gives its view's frame key. It also borrowed every view's key with one HPKE key pair, which opens all those answers in a recording.

**Fix.** An epoch that has been outdated for 3 s, with no commit followed in that time, is erased. The key pair is replaced after each loan.

**Tests.** `membership --lib`, `erasure::`.

**Cost.** A commit that comes later than that is of no use, and the member needs a new seat. It has asked for one long before, and borrows meanwhile.

**Not a fault.** A key drawn for companions lasts until the next certificate. Only a speaker with no seat draws one, and that is then the key in use.
