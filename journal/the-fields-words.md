# The field's words, in the code

Area: testing. Status: decided.

**The problem.** A reader had to learn 92 terms, and six of them misled. A `CallId` named a branch, and not a call. A *closing* started a call again.
A *radio* was a Wi-Fi in the transport and a transceiver in the gateway. A *rung* was a bitrate, and also what a person had been. A *mark* was four things. *Frozen* was a call with no majority, and a crate of old formats.

| Was | Is | Where the old word stays |
| --- | --- | --- |
| `CallId`, and each `call` of that type | `BranchId`, `branch_id` | JSON fields, and names such as `shown_call` |
| `Origin`, `origin` | `CallId`, `call_id` | The page's field `origin` |
| closing | recovery | The signed label `muster closing`, the names of scenario files, and the verb: a recovery closes a branch |
| radio | wireless network | Gateways, the radio check, and the lab, whose files and reports have the key |
| rung | bitrate level | Ringing |
| mark | timing probe | The store's marks, and expected failures |
| frozen; `muster-frozen` | no majority; `muster-legacy` | The board's JSON, the page's element ids, and the lab, whose reports have `frozen_ms` |

The manual uses the field's words for most of the others too, and [the code's glossary](../crates/README.md) maps them.

## How

Renaming the two types alone would have left `call: BranchId` beside `origin: CallId`, which is worse than before. Many other things are rightly named `call`, so a search for the word could not do it.

| Option | Result |
| --- | --- |
| Rename each declaration, and follow the compiler's errors | Not tried. It takes one build for each layer of crates, and misses every local whose type is inferred |
| **Read rust-analyzer's index, and rename by type** | 776 symbols in 3,142 places. It missed seven captures in format strings, which the compiler found |

The other words were replaced by rule, in chosen folders, in names and comments and never in strings. The changed comments were then read.
The rules had made nonsense of about ten: "Closing a call" became "Recovery a call", and a real radio's busy tone became a wireless network's. Some comments are now longer than the code's lines.

It was done by script, after all other changes, so that nobody had to merge across it.
