# P13 `simulate --out` refuses its own half-written store after a site was away

Status: open

Tests: `tests/test_reloads.py::test_a_simulation_takes_up_its_own_store_after_a_site_was_away`

**How it showed.** A site is away for over 10 s, and the command is run again at once. From then on, also with the site back, it ends with status 2: the store "exists, and nothing is ever written over".

**Cause.** Each run loads the model. With a site absent that makes a twin, with a new number, and the store's token has the model's number (`cli/src/commands/simulate.rs`).

**Proposed fix.** Follow the simulation that is already running on that data, and make no twin unasked. Put the model's hashes in the token, and not its number.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
