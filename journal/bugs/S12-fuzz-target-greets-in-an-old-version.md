# S12 The fuzz target `connection` failed at once

Status: fixed

Found by: the independent review of security at `9350df9`.

Tests: `crates/node/src/fuzzing.rs::the_fuzzers_hello_is_welcomed`, `crates/api/tests/fuzz_targets.rs::no_target_is_left_out`

**How it showed.** It panicked with "the hello above is out of date", and `fuzz/run` never reached the other targets.

**Cause.** The target spelt out a hello of version 1, and nothing in CI ran it.

**Fix.** The crate makes the hello, with the code that workers use, and a test in CI sees it welcomed. The review's reproduction finds the bug gone.

**Cost.** None.

**Attempt to break it.** An independent review read the target and ran the test, and found nothing. It did not run the fuzzer.
A second review found that CI only compiled the other targets. It now gives each an empty input, but for the two that need a feature of the node, whose hello has the test above.
It ran all sixteen targets for five minutes each at `6d137ec4`, and none failed. The machine was busy: `frames` took 3,600 inputs, and `etcd_answer` 5.7 million.
