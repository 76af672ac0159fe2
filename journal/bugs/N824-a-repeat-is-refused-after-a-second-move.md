# N824 A repeat is refused after a second move

Status: fixed

Found by: an independent test of lost sites.

Tests: `crates/simulator/src/story/scenes/repeats.rs::a_repeat_finds_its_job_when_the_model_has_come_back_to_where_that_ran`

Lose a site, submit a night, bring the site back and let the model return; do that twice, and repeat the first night's command.

**How it shows.** The same command with the same key is told that the key asks for something else. Following that advice solves the night twice. `3ea999a3` does it too, but there only an operator moved a model back.

**Cause.** `are_twins` needed `Layout::is_relocation_of`, which demands that the layouts differ. A later twin that lands where the job's own twin was was therefore not its twin.

**Fix.** Two models of one name and the same bytes are twins whether or not their blocks are at the same sites.

**Cost.** None known.
