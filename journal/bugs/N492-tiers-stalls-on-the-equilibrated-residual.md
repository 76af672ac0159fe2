# N492 `tiers` stalled on the equilibrated residual

Status: fixed

Found by: the simulator, once it no longer excused a stall in peace.

Tests: `crates/simulator/tests/seeds.rs::clay_beside_gravel_is_solved_to_the_equilibrated_tolerance`

**How it showed.** In `--lost-store` 2730011655 and `--lost-site` 2730011806, a job that named `tiers` ended as stalled. Each was on a wet basin of under 400 unknowns at several sites, with a tolerance just under 1e-8.
In 2730024923 a job that named no method stepped down after 84 simulated seconds, and was certified. No answer was wrong.

`--crowd` 440, which is in the suite, had three such jobs, and had passed.

**Cause.** The residual was at its floor, and the equilibrated one stood at 100,000 times its own rounding. Two jobs from different guesses stood at the same value to seven digits, so it is the method's fixed point.
Most likely the coarse equations put the rounding of gravel's rows into clay's. Polishing is meant for that. But it was judged by a norm that includes the equilibrated residual, so the vector never seemed near enough to the floor.

**Fix.** A linear job that stalls, with only the equilibrated residual missing and that under 1e-6, is polished. The polishing goes on for as long as that holds. All five seeds are then certified by their own method.

**What failed.**

- Releasing the dead band whenever it withheld over 1,000 roundings of any head changed no snapshot that we compared. Nor is it trimming, which 440 does without.
- Polishing at the first such snapshot cured one seed of three. In the others it was called off as soon as the residual left its floor, though that was still far within the tolerance.

**Cost.** The job still waits for two stalls before it is polished, which took 28 to 150 simulated seconds. Not waiting could take a matrix with penalty rows from a method that is still gaining.
