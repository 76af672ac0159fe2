# No one place may stall a job

**The problem.** Two billion real cells were not certified, because a few places on borders never converged. [Twenty settings](water-on-borders.md) of the older rules had not helped.
