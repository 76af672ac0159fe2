# Models that rest

**The problem.** A member with edited coefficients, a step that a client sends and an adjoint each have a model. Their jobs went to the archive and the models did not,
so every order, plan and inventory listed them all: [N320](bugs/N320-kept-edited-models-slow-the-coordinator.md).

| Option | Against it |
| --- | --- |
| Put the edits in the job's forcing, as for conductivities | A variation is of a tile, and edits are of any matrix. It changes what `model` and `matrix_hash` mean, and does nothing for sent steps or adjoints |
| Archive the model's record with its job | It could no longer be listed, solved or deleted without being read back, and every reader of the catalog would learn that |
| **Keep the record, and take the model out of the orders** | Each write to etcd still walks all records once |

Only the last was built. A worker deletes an old file only when its number is recorded as deleted, and that follows from the catalog, which has not changed. So a mistake here cannot delete a model.

- The job's line in the archive lists the model's datasets too. That says that their manifests are filed, with no new stored form.
- A lead needs a placement to repair a dataset, and a thousand placements were much of the cost. So the archive lists them all under the oldest sibling that is cut alike.
  The parent would have been steadier, but may be deleted, and an adjoint's rows are far larger than its parent's, which the spares' accounts go by.
- **A model's number now comes back to life.** A worker that had an older list would have thrown away the layout that it had just been told, and never been told again. Layouts now carry the `since` that manifests had.
- A lead took a woken model's rows for missing until its workers had answered for them. It now waits for that.
- The API read every model to find one by number, and a member asked for its own by name five times. It now reads one key, and a member makes its model without asking first.

`bench/kept.py walls` now takes 64 ms of processor at the 100th member and 66 ms at the 2,900th, in one run. The build just before was not measured. `c3f1440b` did not finish 1,000 in 69 s.
