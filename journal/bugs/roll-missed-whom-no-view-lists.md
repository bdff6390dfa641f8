# A roll call missed those whom no view listed as dropped

Area: messages. Status: partly fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** 1. Two sites had each lost somebody, and merged. The side that stayed put called the roll, and it was whole without the other's. After a restart, so was the movers'.
2. A scout tried a seat in a relative, lost its own call's majority, and gave the seat up. It was then on no roll there, though it was cut off and had never hung up.

**Cause.** 1. Only movers knew whom they had left behind, and only in memory. 2. A view does not tell a scout's leave from a hang-up.

**Fix.** Both are now [handed on and saved](cancelled-alert-outlived-its-cancel.md). Movers tell of the dropped at once, and after 10 s of whoever has not followed. A scout tells of itself as it goes.
A second fact says that a view has since listed them.

**Not mended.** The log still says that the scout left. Its word is lost if it has no key yet, or its leave gets through and that envelope does not.

**Tests.** Two in crates/lab/tests/traps/notes/missing.rs.

**Cost.** About 60 bytes for each such person, to each member. A scout from another site counts as missing until it has a seat again.
