# G8 A finished export could hold another job's heads

Status: fixed

Found by: the independent review of groundwater at `9350df9`. Also by the review of durability (as D7).

Tests: `tests/test_claims.py::test_of_two_exports_to_one_folder_just_one_succeeds`, `tests/test_claims.py::test_an_export_that_found_a_place_empty_leaves_the_store_that_was_finished_there_since`, `tests/test_claims.py::test_a_writer_that_wakes_after_its_store_was_replaced_changes_nothing`, `tests/test_claims.py::test_a_request_that_reaches_the_object_store_late_leaves_no_trace`, `tests/test_claims.py::test_what_another_model_left_unfinished_is_not_taken_up`, `tests/test_claims.py::test_a_command_that_was_killed_takes_its_store_up_again_though_it_solves_the_steps_anew`, `crates/layered/src/export/tests.rs::a_rival_that_comes_after_the_place_was_found_empty_keeps_it`, `crates/layered/src/export/tests.rs::a_writer_that_sleeps_after_it_has_seen_its_claim_writes_nothing_in_the_next_store`, `crates/layered/src/export/tests.rs::a_state_is_taken_over_and_its_earlier_writers_are_fenced_off`, `tests/test_claims.py::test_a_server_that_cannot_write_conditionally_is_refused_with_the_cure`

**How it showed.** Two exports to one path both ended with 0 (also found as D7). A paused worker woke, and wrote over the next store at that path. `simulate --here --out` took up what another model had left. Each store opened, and said `certified`.

**Cause.** Each export's marker had its own name, and so excluded nobody. A writer looked at it once, and then replaced whatever it met. A simulation's token had the model's number, and not its data.

**Fix.** One protocol, for folders and object stores (`export/claim.rs` and `state.rs`).
- A place is claimed by creating one lock exclusively, and is listed again before the marker is written.
- Every write is fenced. In a folder the draft is made before the claim is checked, and whoever ends a claim removes the drafts. At an object store a write creates, or replaces only the version that it saw before the check. A writer that finds afterwards that it was late takes back the file that it made.
- Each state names the vector that it is written from. A later run takes over a state that it has solved again (see [N30](N30-store-mixes-two-runs.md)).
- The token has the hashes of the model's variables.

The first five tests fail on `9350df9`; the sixth holds what must go on working, and the Rust tests are of the new code. The reproductions of G8 and D7 now find every store sound.

**Cost.** At an object store a chunk takes three requests in place of one, and the server must take conditional writes, or be [declared not to](../../docs/stores.md#object-stores). Each state takes one more order.
An export of 64 chunks by three workers on three cores took 0.19 to 0.22 s to a folder, for 0.18 to 0.21 before. To `s3s-fs` on loopback it took 1.2 to 1.3 s, for 0.34 to 0.36 (medians of five, measured twice).
The bodies of `/v1/exports` and the files of an unfinished store have changed, so a store that `9350df9` left unfinished must be removed. Finished stores are as before.
An object store has no condition on another key. So a late request can still add a chunk where the next store has none, until its writer takes it back; if that writer is killed just then, it stays, and `seal --check` names it.

**Attempt to break it.** An independent review ran three exports of the same or other models to one place at once, stopped and killed them at random, and took up what was left: 57 times in a folder and 28 at `s3s-fs`.
Each store ended whole, sealed and one model's, and no other model's command ended with 0.
A server that answers 501 to a condition, or never finds an object unchanged, was refused with no word of the cure, the latter as "others keep writing here". Both errors now name `AWS_CONDITIONAL_PUT=disabled`.
