# N492 `tiers` stalls on the equilibrated residual

Status: open

Found by: the simulator, once it no longer excused a stall in peace.

Tests: `crates/simulator/tests/seeds.rs::clay_beside_gravel_is_solved_to_the_equilibrated_tolerance`

**How it showed.** In `--lost-store` 2730011655 and `--lost-site` 2730011806, a job that named `tiers` ended as stalled. Each was on a wet basin of under 400 unknowns at several sites, with a tolerance just under 1e-8.
In 2730024923 a job that named no method stepped down after 84 simulated seconds, and was certified. No answer was wrong.

**Cause.** Not proved. In 2730011806 the residual was at its floor, 2.5e-14. The equilibrated one stood at 5e-8, which is 100,000 times its own rounding.
The likely cause is that multigrid spreads the rounding of gravel's rows over clay's.

**What failed.**

- Releasing the dead band whenever it withheld over 1,000 roundings of any head changed no snapshot that we compared. So it is not the band.
- Polishing is meant for rough rows, but is judged by a norm that the equilibrated residual keeps far from the floor. Forcing it cured 2730011806. In the other two, Gauss-Seidel drifted off the floor again and again.
