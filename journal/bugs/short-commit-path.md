# A commit with a short path aborted the process

Area: secrecy. Status: fixed.

**Found by** the review of secrecy and the guards.

**Seen.** `Epoch::follow` panicked inside mls-rs 0.57 on a well-signed commit whose path had no nodes. Release builds
abort, with every other call. Whoever makes the commits of a call that we are in could do it, and that includes a
former member's false call. Separately, a Welcome's tree of 128 KB of blank nodes deflates to almost nothing, and the
library hashed all of it before it compared.

**Cause.** The library refuses a path that is too long, and indexes one that is too short (`tree_kem/kem.rs`).

**Fix.** `keys/src/shape.rs` looks at both first, so the library is not vendored. It keeps the path private, so the
nodes are counted in the encoding. The right count is the number of levels at which another leaf meets the sender's,
once the removals and additions are applied. A commit must also be a member's, and only add and remove. A tree may have
256 leaves, twice a full call, whether it comes beside the Welcome or inside it.

**Tests.** In `keys/tests/group.rs`: `a_commit_whose_path_is_too_short_is_refused`, and
`a_tree_of_more_nodes_than_any_call_has_is_refused_unread`. The test of random churn shows that honest commits pass.

**Cost.** A join opens its Welcome twice, and decodes its tree twice.

**Read, and found sound.** The other indexes in `decap`, `update_secrets` and the parent hashes are into vectors that
are sized from the tree. `update_secrets` subtracts from zero if the Welcome's signer is the joiner itself, which takes the
joiner's own key. Our `expect`s in `epoch.rs` are on values that the library has checked or just encoded. An epoch of
`u64::MAX` overflows at the next commit, which wraps in a release build.

**Failed try.** Refusing every Welcome with an extension. Other MLS clients put the tree there by default.
