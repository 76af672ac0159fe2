# What `rtol` means for groundwater

## The problem

`rtol` had three meanings. For a layered model it was of `‖b‖`, for a nonlinear one of `‖b − f(0)‖`, and for a MODFLOW model of the flows
through the boundaries, which Python enforced by solving again. The first two hold conductances times heads, so the same aquifer was solved less
accurately the higher it lay above its datum. On the linear province at side 500, `‖b‖` is 6.7 times the outer flows.

Now every door divides by the norm of the *outer flows*: each cell's net gain from wells, recharge, boundaries, fixed heads and storage.

## Where the flows come from

The first idea was to store each linear cell's boundary conductance and sources beside its row. That is not needed. A linear row loses
`−aᵢⱼ (xᵢ − xⱼ)` to each other cell, and what is left is `bᵢ − xᵢ Σⱼ aᵢⱼ`. So the stored format is as it was, and edits and time steps need no care.
The row's sum cancels badly, but its rounding is of the order of the residual's own, which is a hundred-millionth of the flows. Each flow is
counted at the least that its rounding allows.

An independent check in extended precision agrees with our figure: 1.497e-10 against 1.497e-10 on the linear province, and 1.656e-9 against
1.656e-9 with a water table.

## Knowing the target before the first snapshot

The flows depend on the answer, and the last snapshot should be called just when it will pass.

- Aiming at `‖b‖` would spend a snapshot on learning the flows.
- The norm of the wells and recharge alone is known from the start and is a safe guess, but the rivers' flows are several times larger.
- **Each block gauges its own flows** whenever its residual has fallen by another 1e4, which is about twice in a job. That is what we do.

The basin does none of this: a plain matrix is not known to be an aquifer.

## What the stricter meaning uncovered

**The bound on rounding became the limit.** For `wetland:side=300` it was 1.1e-8 of the flows, so 1e-8 could no longer be certified, though the
iteration reaches 4e-10. The bound had charged every partial sum with the magnitude `m` of all a row's terms. But a partial sum cannot exceed the sum
of the terms of one sign, which is `m / 2` near a solution. That makes the bound 2.25 times smaller for seven entries, for every model, and it still covers a
checker who sums in any order. Evaluating by differences of heads would gain about twice as much again, but only by giving up that promise.

**An aquifer at rest has no flows**, and no relative tolerance can be met. Ending such a job as not certified would be true but unkind, since
any transient run may come to rest. So a tolerance that the user did not name gives way to twice the bound on rounding, and the certificate shows that as its
`atol`. It is never more than `1e-8 ‖b‖`, the old meaning, or else a vector that had run away would pass on the strength of its own rounding.

**Nonlinear Gauss-Seidel could swing for ever.** One of the 30 random aquifers in the tests had been "certified" at 5.5e-8 of `‖b − f(0)‖`, which was
3.6e-5 of its flows, and could get no further. A pointwise Newton step that overshoots is now cut back to the secant, and that aquifer reaches 4e-13.
