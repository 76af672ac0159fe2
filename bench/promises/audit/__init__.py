"""The parts of `bench/audit`, which holds a cluster to the promises of LIST.md under their IDs.

    recorder, faults, users, modellers     a cluster in the lab, what goes wrong in it, and who uses it meanwhile
    scenarios, disasters, trials           the runs
    history, equations, judge, newer       the verdict on a record, which shares no code with the solver
    forgeries, newer_forgeries             falsified records, which show that each check can fail
    rivals, ordeals, custody               the users, runs, checks and forgeries of deletions, stale answers and bad files
    steppers, long_runs, stepping, march   the users, runs, checks and forgeries of periods, statistics and coupling
    large                                  the runs whose blocks are large enough to keep their results in memory

Scenarios, checks and forgeries enter their lists as their modules are imported.
"""

from . import custody, disasters, large, long_runs, newer, newer_forgeries, ordeals, stepping  # noqa: F401
