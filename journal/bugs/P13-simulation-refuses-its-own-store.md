# P13 `simulate --out` refused its own half-written store after a site was away

Status: fixed

Found by: the outside check of the promises at `9350df9`.

Tests: `tests/test_repeats_after_a_reload.py::test_a_simulation_takes_up_its_own_store_after_a_site_was_away`, `tests/test_claims.py::test_a_steady_model_that_is_solved_again_takes_its_store_up`

**How it showed.** A site was away for over 10 s, and the command was run again at once. From then on it ended with status 2: the store "exists, and nothing is ever written over".

**Cause.** Each run loads the model. With a site absent that makes a twin with a new number, and the store's token had that number.

**Fix.** The token has the hashes of the model's data, so a twin's simulation takes the store up. It keeps the steps that are whole, and takes over one that is not ([G8](G8-export-held-other-heads.md)).
The review's reproduction now finishes the store. The test fails on `9350df9`.
As first written it took for granted that the run with the site away cannot finish, and so met the refusal of a finished store. It now judges that run too, and checks the store's seal and heads.

**Cost.** The twin is still made, and solves the earlier steps again. The store's attributes name the job of each step, which may be of either model.

**Attempt to break it.** An independent review found the bug still there for a steady model, whose store's token had the job's number and the heads' hash. Once `simulate --out` had to solve it again, it refused its own store. That token is now of the data too.
The replaced test is as strict: it also judges the run with the site away, and checks the seal and which cells have heads.
