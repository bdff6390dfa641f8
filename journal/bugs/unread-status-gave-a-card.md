# A status that could not be read gave a card

Area: organisation. Status: fixed.

**Found by** testers (models) who ran the office by the manual.

**How it showed.** Plain CSV saves a tick under `Suspended` as `?`, and that person got a card, with no word. So they did with `☒`, with `#N/A` under `Status`,
and under titles such as `Status (Active/Resigned)`, `Suspended until`, `Not Active` or `Resignation Date`. `Retired nurse` got none.

**Cause.** The reader had a list of what takes a card away, and all else was blank. A cell with no letter was blank, and a title with one more word was no title.

**Fix.** The default is turned round. Blank is a short list, and so are the statuses that keep a card. Anything else is refused, with its row and its title.
A title that may be about membership, such as `Date left`, refuses any row that has something under it. A bare `Resigned` is refused under any other title.

Making the cards and listing the unknown statuses was the other choice, and is what 0.8.0 did for `Gekündigt` and `Resignd`. But a card that is made by mistake can only be revoked.

**Tests.** `a_status_or_a_title_that_cannot_be_read_is_never_taken_for_blank`. The older test of statuses no longer expects cards for `Gekündigt` and `Not very active`.

**Cost.** A roster with statuses of its own, or in another language, must begin them with `Active` or `Inactive`. A title in another language is still not seen.
Enrolling 6,000 again took 0.4 to 0.5 s in a test build, and 0.2 s in the release build of 0.8.0, on a busy machine. Like builds were not compared.
