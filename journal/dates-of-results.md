# Where a result's date comes from

**Problem.** Dates were read from the model's store when a result was written. Stores are written over every night, and three bugs followed: T706, T710 and T711.

| Option | Verdict |
| --- | --- |
| Hold the store against the simulation's digests | Not built. The digests are of the latest attempt, and a job outlives its attempt. It could only ever leave a date out |
| Keep all times in the model's layout | Not built. A layout never changes, and a simulation grows |
| Record the time in the step's job | Chosen. The worker that makes the forcing has just read it, and that reading is held against the store's hashes |

The first step, and a step that a client sends, are models of their own and have no forcing. Their layouts have a hash of the times, so they are dated while the store still has those, and otherwise not at all.
