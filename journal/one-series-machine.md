# One machine for every series

**The problem.** Four loops ran series: a feeder beside the coordinator, and three in the client, for steps given as edits, for `simulate --send` or `--here`, and for a batch with `--discard`.
Each had its own way to be found again: a record, keys, or notes in the user's home. Twenty-five bugs had been there, and the simulator could reach none, since its story only played a feeder.
A job and its model were deleted by two requests, and the last job was chosen by one request and held by another.

## Who does what

| Option | Verdict |
| --- | --- |
| The coordinator reads the plan, and orders each block's making | It would import Zarr, edits and hydrology, and repeat the upload's handling of sick homes. Not built |
| Keep the feeder, and run it in the simulator through a trait | Its deletions would still be two requests, and the clients' loops would stay. Not built |
| **The coordinator decides, and gives its driver opaque chores** | Built. The list of chores is a state, as every message is. A new coordinator draws it up from the record |

The feeder looked every 50 ms, and a reader fetched the whole record every 30 ms. Now a chore is given in the step that calls for it, and a reader waits for the next members alone.

**Notes became extracts.** A reader that discards a member hands in what it saw, and one write stores that and deletes the job. Kept for good, those would fill etcd under a calibration, and stop a model from being deleted.
So they go with the model, and only 16 such batches stay.

**Pace.** A cluster that takes steps by itself would fill its disks once a `--discard` command had died, and an embedded worker its memory. In those two cases a member counts against the window until it is discarded.

**Plans have a limit that the client's loop had not.** Steps beyond 768 kB are now several batches in a row. One step beyond it is refused on a cluster.

## Growing

Appending a time rewrites descriptions and the last chunk, and `mode="w"` may chunk everything anew. So the hashes of files cannot show that the past is unchanged.

| Way | Against it |
| --- | --- |
| Make each old step's forcing again, and compare hashes | Deleted steps have none, and it names no variable |
| Compare the files of whole chunks, and decode only the last | It refuses a store that was merely written again |
| Load the grown store as a twin | A model and a set-up for every night |
| **A digest of the values of each variable at each step** | Every variable with `time` is read once more when a simulation begins or grows |

The record keeps 64 digests of a variable, so beyond 64 steps a refusal names a range of steps. The model stays as it was loaded, and the series holds the hashes that its steps are read against.
Heads from a job with other blocks, or from an export, are copied into the model's own blocks, and are then a past like any other.

## What the simulator found

The machine passed every process test but one, which read the notes, at its first run. The new story then found these in its first 1,600 seeds:

| Seed of `--chain` | |
| --- | --- |
| 24, and nine more of the first 150 | The uploads of members that a cancelled series had in the making stayed for six hours |
| 139 | A deposed coordinator acknowledged the outcome of its successor's chore, which then waited for ever |
| 3200001, 3201168 | In a batch of transient scenarios, a step was deleted before the next was made, which ended the series; or the deletion was refused and never tried again |
| 3201441 | Lengthening a running chain cancelled a step that had been acknowledged before the one that it follows |

Seeds 77, 82, 109 and 3202914 were faults of the story. Its users did not delete a step whose heads were destroyed, as the job advises, and two of them took up each other's failed attempts until their count ran out.

## What the machinery costs

All of this is from a busy machine, on three cores.

`bench/scenarios` on a basin of 7,200 unknowns, across Riverbend's links, gave 11,300 members an hour against 10,800 at `c3f1440b`, with the two running at once. At 320,000 unknowns it gave 5,850 against 5,580.
Wells alone on the small one end at about nine a second, after 2.3 s for the first. **We had expected the polling to matter, and it did not**: six jobs side by side hid it. A large scenario is [bound by its sweeps](sharing.md).

At its full size, on a quiet machine with a worker killed, 20 scenarios gave 4,056 an hour against 3,586, in one run each with seed 4901. **The mark of four times is missed.**

`bench/kept.py wells` cost the workers 27 ms of processor at the 100th member and 26 ms at the 9,900th, with 23 to 32 ms between, before results had spare copies. A profile put about an eighth of the later cost on walking the archive.
Since then a long archive takes jobs eight at a time, and a lead's plan passes over complete spares. What each of those gains has not been measured.

**A slip.** The digests of `time` and of the wells were first taken with the block that has the grid's first cell. On a coast no block has it, so the province was refused. Only `bench/months` showed that.
