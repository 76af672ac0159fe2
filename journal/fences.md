# Fences

`--max-error` was refused for nonlinear groundwater, which is what most modellers have. We wanted it for drains and rivers, and
expected to have to say that a water table allows no proof. The machine's load was 60 to 300 on 32 cores, and we had two of them.

## Three proofs

1. **The witness of the linear part.** A drain only adds a sink that never falls, so any witness of the rest bounds the error. But
   the rest is singular wherever rivers and drains are the only boundaries, as on the wetland. Not built.
2. **A witness of the slopes that hold near the answer**, with each switch that is on by a margin. That mends the first, but not for a
   water table. A witness's `A v` is a millionth of its terms, so slopes that are off by a ten-thousandth across the box spoil it. Not built.
3. **Solve the true equations twice more**, for a trace more water everywhere and a trace less, and check the two inequalities. Nothing is
   linearised, so a switch may turn inside the box. All that is asked of a kind is that no cell lose more when its neighbour rises.

We built the third. We had thought that a water table breaks that condition, since a higher neighbour also widens the face. It does so only
where the head drops by more than the water beyond is deep, and a row can check that by itself. So the water table came free.

## How far apart

The shift must outweigh the answer's residual, and the gap that it makes is not known beforehand. We could have guessed, measured and tried
again. Instead the job goes to the floor first, and takes the least shift that can work. That is three to five more of Newton's steps, there is never a
second try, and a refusal can name the error that would be certified. The price is that a loose bound costs as much as a tight one.

The fence below starts from the mirror image of the one above. A block simply reflects any value that is on the wrong side of the centre, so
nobody has to know which step is the first.

| `wetland:side=250`, 8 blocks on 2 cores, one run each | Seed 61 | 62 | 63 |
| --- | --- | --- | --- |
| To 1e-8, seconds | 2.3 | 2.2 | 2.7 |
| With `--max-error 0.001`: at the floor after | 3.1 | 3.1 | 4.2 |
| ...and certified after | 4.6 | 4.3 | 5.5 |
| The bound, in metres | 5e-7 | 2e-7 | 3e-7 |

The three MODFLOW models were bounded to 2e-12 (nested grid), 3e-11 (Freyberg) and 4e-9 (TWRI). We have not run fences at ten million unknowns.

## The ending

The centre is stored long before it is certified. Ending the job from that old record would have made a second place where a job converges, with
receipts that may have gone stale. So the centre is frozen again, tallied and stored like any snapshot. If it is lost meanwhile, the job solves on
and finds another. The fences are not kept, so nobody can check them afterwards as they can a witness.

## In exact arithmetic

The exact test had only matrices, and nonlinear jobs were judged in 80 bits. It now has the kinds' formulas in rational numbers, written from their
description, and finds a solution by Newton's method to 1e-25 of the bound under test. Aquifers have every kind of term, conductances that span
ten decades, heads at 4,000 m, water half a metre deep, and flows so small that the heads lie right at a switch.

| Seeds 10,000 to 12,000: 8,000 jobs | |
| --- | --- |
| False certificates, or bounds exceeded | **0** of 5,384 certificates and 8,443 bounds |
| Certified: decision processes; drains and rivers; water tables | 1,903; 1,778; 1,703 |
| Of those, with fences | 793 with drains and rivers, 640 with a water table |
| Tame jobs certified | all 2,254 |
| No fences: rounding; a steep face or a jump; not monotone; did not settle | 496; 163; 13; 55 |
| Still going after 90 simulated seconds, and cancelled | 62 |

With the kinds' bound on rounding taken out, seeds 5, 10 and 11 show false claims. A fence has a margin of several roundings, so this test would not
notice one term missing from its check. `crates/certificate/tests/enclosures.rs` does that, with vectors placed by hand.
