# A sheet dropped people and channels

Area: organisation. Status: fixed.

**Found by** a tester (a model) who compared sheets with the real forms.

**How it showed.** A second page whose header differed by a space was dropped, and `--only` then took its people off their channels. `Date/Time Out` was not seen, and `FALSE` under `Signed out` was a yes.
An unquoted list lost all but its first, and `#REF!` became a channel.

**Cause.** Sheets had a small reader of their own, without the roster's checks.

**Fix.** Statuses and channels go through the roster's readers, and each page has its own header. A channel that the deputy knows is read as it stands, as a declared one is at the office.
A row that names somebody is followed, refused, or reported as passed over. The deputy's roster tells a person from a remark.

**Tests.** `every_row_of_a_sheet_that_names_somebody_is_followed_or_named`, `a_sheet_is_refused_for_the_slips_that_a_roster_is`.

**Cost.** A new channel with a name such as `Air/Ground` must first be made with `muster assign`.
