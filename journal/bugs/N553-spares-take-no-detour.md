# N553 With one link cut, results never crossed to another site

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::spares_go_round_a_link_that_is_cut`

**How it showed.** Two sites could not reach each other, and both reached a third. Jobs were certified by the detour, but a result of 100 kB had not crossed 90 s later, and went with its site.

**Cause.** The leads heard each other, so each went on asking the other for blocks. Frames take detours, and shipments do not.

**Fix.** A lead that reaches another only by a detour also asks a third site, and names the origin. That site fetches the block, and ships it on. Choosing other keepers instead would have moved the whole archive whenever a link came or went.

**Cost.** The third site keeps its copy until the dataset is deleted.
