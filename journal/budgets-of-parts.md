# A budget for each part of an aquifer

**The problem.** Only islands that a load had marked had budgets of their own. Three wrong certificates were of other parts: one that [a later well overdrew](bugs/N538-a-later-well-may-overdraw-a-river.md),
one that [dry cells cut off](bugs/N571-a-pumped-pocket-is-certified.md), and one that was [weakly held](bugs/N572-the-datum-moves-a-weakly-held-part.md).

## Finding the parts

| Option | Outcome |
| --- | --- |
| Label all parts at the load | Not built. Stored models would lack the labels, and pockets depend on the heads |
| A survey before each certificate | Not built. It costs a stored vector and a run |
| **Each tally labels its block, and lists its borders by runs** | Chosen. It needs no further message, and `verify` gets the same parts |

## What is asked of one

| Option | Outcome |
| --- | --- |
| `rtol` of its own flows | Not enough alone. A part at rest has none |
| That, or its rows' bounds on rounding | Those come to over 1 m³/d in N572, whose false flow was 0.011 |
| That, or a level that is right to `rtol` of the heads | `nonlinear-tiers` came to rest at 2.1e-8 on N572's model in four blocks, which is 8 micrometres. One job of 24 ran out of time |
| **As the last, plus the bounds on rounding, as far as they move the level by no more than 1e-6 of the heads** | Chosen |

So round factors remain, but only as caps on what measured rounding may excuse. The 1e-4 of the whole model's budget was an allowance, and is now such a cap too.

## What a test then found

A shore was first taken for an endless supply, which hid overdrawn [islands](bugs/N636-a-cliff-hides-an-overdrawn-island.md) and [pockets](bugs/N637-a-damp-ledge-excuses-a-pumped-pocket.md).
And a level's error was first read from a slope, which [drains at their brink](bugs/N638-idle-drains-excuse-an-open-budget.md) overstate.
