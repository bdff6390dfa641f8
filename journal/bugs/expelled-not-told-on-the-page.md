# Whoever was expelled did not read so on the page

Area: screens. Status: fixed.

**Found by** a tester (a model), on the page in Chromium.

**How it showed.** A call froze just as a vote to expel Eve got its majority. Her page said *You can talk*, and then offered a Regroup that left her alone. In another call she was expelled while her peer was dead. It was restarted, and exited before her open page had found it, which went on saying *Muster is not answering*.

**Cause.** The banner followed only the views, and a frozen call has no new one. And an exit waited only for a browser that the same run had started.

**Fix.** A majority's yes to our own expulsion is *Voted out* on the screens and in `status`, with no Regroup. A peer that fails in its first 8 s waits out the rest of them for an earlier peer's page.

**Test.** *whoever is voted out of a frozen call reads so* and *a page that was left open learns that its device was expelled meanwhile*, in `web/tests/truth.test.js`.

**Cost.** On a home that has ever had a page, a command that is refused at once exits up to 8 s later, if no page is open.
