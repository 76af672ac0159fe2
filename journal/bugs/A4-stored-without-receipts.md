# A4 Loading a model again said "Stored" with no receipts

Status: fixed

Found by: the independent review of what the cluster claims of its copies at `9350df9`.

Tests: `tests/test_losses.py::test_loading_a_model_again_is_not_confirmed_without_receipts`

**How it showed.** A load that restored a stored model was refused, or was forgotten with its coordinator. Its next try was told that the model was stored.

**Cause.** With no draft left, `finish` answered with the model's record, which such a model has all along.

**Fix.** The coordinator remembers how each model's latest load ended, and forgets that when another begins. `finish` gives the model only if that load was admitted, repeats a refusal,
and otherwise says `upload-expired`, on which the client begins again. So loads need no numbers, and the API is as it was. The simulator now holds every answer to a load against the disks.
The test fails on `9350df9`. The review's reproduction says that both cases are gone.

**Cost.** If the coordinator changes between admitting a model and saying so, the client sends the blocks again.

**Attempt to break it.** An independent review ran the reproduction again, and loaded one stored model 16 times, eight at once, beside a disk that hung. All were confirmed.
It read the orders in which two clients' loads can meet. An answer is always of a load that was admitted after the asker began, and other data is still refused by its hashes, so numbers would add nothing.
Another failed 8% of the syncs of blobs on three real workers, and after each of 16 results cut the power of all, by killing them and spoiling what was not synced. Every block was still on two machines, and the results verified after one disk was wiped.
