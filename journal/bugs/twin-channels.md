# A roster made two channels of one, in silence

Area: organisation. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Two rows had `TAC-1` in Latin letters and two in Cyrillic, or two `İTFAİYE` and two `itfaiye`. `enrol` made two channels and pointed out nothing. So it did for `MED-1` beside `MED1`.

**Cause.** Only channels of one person were compared with others.

**Fix.** Without declared channels, a name that has another's outline by Unicode's confusables is refused. The comparison that is used for people's names would not do, since to it `ZONE-I` is `ZONE-L`. Names that differ only in marks, accents or leading zeros are pointed out whatever their size.

**Test.** `channels_that_read_alike_in_other_letters_are_refused` and `channels_that_differ_only_in_marks_are_pointed_out_however_many_are_on_them`.

**Cost.** An organisation that means such twins must declare them. Each of `strays` has a new field, `people`.
