# N824 A repeat is refused after a second move

Status: open

Found by: an independent test of lost sites.

Tests: none yet. Lose a site, submit a night, bring the site back and let the model return; do that twice, and repeat the first night's command.

**How it shows.** The same command with the same key is told that the key asks for something else. Following that advice solves the night twice. `3ea999a3` does it too, but there only an operator moved a model back.

**Cause.** By reading, `are_twins` needs `Layout::is_relocation_of`, which demands that the layouts differ. A later twin that lands where the job's own twin was is therefore not its twin.

**Not tried.** Any fix.
