# A ticket named its issuer by the start of its key

Area: secrecy. Status: fixed.

**Found by** the review of secrecy and the guards.

**Seen.** From reading. Whoever has a key with the same first seven bytes passes for the issuer, who may lead a newcomer to
a successor with its microphone open. Device keys last for years, and a match with any of 6,000 takes about 2^43 tries.

**Cause.** The bytes did not depend on the ticket, so the work could be done in advance, against everybody at once.

**Fix.** They are a hash of the key and the ticket's secret. A match takes that secret and 2^56 tries for one issuer, and is
worthless once the tickets are cancelled. More bytes would leave a text message too little room for addresses.

**Test.** `a_key_that_begins_like_the_issuers_is_not_the_issuer`.

**Cost.** The layout is the same. An earlier release treats the issuer of a new ticket like any other member: [see what that broke](upgrade-in-between.md).
