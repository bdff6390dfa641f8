# A call for help in the terminal was taken for a paste

Area: screens. Status: fixed.

**Found by** a tester (a model). It is the third time that this guard has been mended.

**How it showed.** `u` `y` `e` `y` over a hung link, or `e` `y` and then a text at a stalled peer, gave *Pasted text is ignored*. With the invitation up, `e` only closed it.

**Cause.** A call for help counted only at the end of a bunch, and only if the peer itself had stalled. Only `u` went through a sheet.

**Fix.** Keys that are nothing but calls for help are never a paste. In a stall, one at the start counts too, and the rest is judged by itself. `e` goes through a sheet as `u` does.

**Tests.** The last three of `tests/commands/terminal/stale.rs`.

**What is left.** Over a hung link, `eyes on` cannot be told from an alert and other keys. That is still ignored, and the screen says so.
