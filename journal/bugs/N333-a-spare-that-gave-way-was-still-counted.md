# N333 A spare that gave way was still counted

Status: fixed

Found by: the simulator, in 1 of 300 seeds (`--disaster`, 2710900241).

Tests: `crates/simulator/tests/seeds.rs::results_outlast_racks_and_sites_and_their_spares_give_way`

**How it showed.** A result's third copy was deleted for room, and never made again.

**Cause.** A lead counts a complete dataset again only if the number of its blobs has changed. A paused worker came back with one blob just as another was deleted.
The wait for the manifest that [N332](N332-another-version-hid-a-lost-block.md) added makes that likelier.

**Fix.** An order to delete a spare has its dataset counted again. Every other loss already did.
