# The page's types are generated

Area: screens. Status: decided.

**The problem.** `web/scene.d.ts` repeated some forty Rust types by hand, and nothing compared the two.
They had drifted: the page's `Call` had a field `side` that the peer had stopped sending. No script read it, so nobody was misled yet.

| Option | For | Against |
| --- | --- | --- |
| Keep it by hand, and compare a sample scene with it | No dependency | A sample misses each variant that it does not use. Not built |
| A JSON schema, and a second tool from that to TypeScript | The schema could be published | Two tools, and one of them outside `cargo test`. Not built |
| **`ts-rs`, in tests only** | One derive for each type. It reads serde's attributes | A feature in three crates, since `cfg(test)` does not cross them |

A test walks the types from `ToPage` and `Gesture`, and fails if the file differs. The release build has no new dependency.
The page's scripts now use the Rust names, so each type has one name.

**A wrong first try** kept the doc comments in the output. Any better comment in Rust then made the file stale, so they are left out.

**What is still by hand.** The settings' messages are made with `json!`, in several places, so there is no type to generate from. They are in `web/types.d.ts`.
