# Solving real ground

**The problem.** On western Europe's real relief, with a water table, a night took 43 to 106 µs of processor time a cell and 47 to 141 sweeps, and some never ended.
