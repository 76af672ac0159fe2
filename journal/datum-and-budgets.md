# Verdicts that no datum changes

**The problem.** Two limits of the certificate moved with the datum. High ground hid a well on an island under rounding ([T801](bugs/T801-a-pumped-island-was-certified.md)).
At sea level the tolerance could not give way at all ([T601](bugs/T601-a-water-table-at-sea-level-could-not-rest.md)), or had nothing to give way to ([T606](bugs/T606-heads-that-recover-to-zero-stepped-down.md)).

## What cannot balance

| Option | Outcome |
| --- | --- |
| Hold each row nearer to its rounding | Not built. T801's well, spread over its island, is 2.8e-4 a cell, and one rounding of a row is 8e-4. No test of rows can see it |
| Drop the factor of 1,000 from the island's budget | Not built. The sum of its rows' bounds on rounding is still far more than the well |
| **Sum the sources, with the most that the outlets could take** | Chosen. That needs no heads, so no datum, guess or method has a part in it, and the job can end at once |

## Water at the datum

| Option | Outcome |
| --- | --- |
| Solve for heads above some level of the model's | Not built. Every stored row and vector would change, and water may rest at that level too |
| Round a head by its cell's thickness | Not built. A linear row has no thickness |
| **No head counts as nearer to the datum than 1e-3** | Chosen |

That length has no unit, but it is harmless in any: it resolves 2e-19 of one. With 1, a drawdown of 1e-4 would lose digits that it has today. With 1e-8, residuals in metres and seconds would come near the least number of single precision.

`tests/test_invariance.py` holds small aquifers to one verdict and one set of heads at three datums, in metres, feet, centimetres and kilometres, in seconds, days and years, from four guesses and in 1 to 9 blocks. `INVARIANCE_SEEDS=3:50` runs more of it.
