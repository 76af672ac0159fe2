# S11 An object store's refusal was passed on with the credentials that it quoted

Status: fixed

Tests: `tests/test_confinement.py::test_of_a_refusal_only_the_status_and_the_code_are_passed_on`

**How it showed.** A gateway refused in JSON, quoting the request, and the client was shown the worker's `AWS_SESSION_TOKEN`.

**Cause.** All that came before the first `<` was kept.

**Fix.** The body of every refusal is dropped as it arrives, but for a code that is one word (`location/answers.rs`). The test fails on `9350df9`, and the review's reproduction is told only the status.

**Cost.** A gateway's own explanation is not shown.

**Attempt to break it.** An independent review reran the reproduction, and read the way of every answer through `vet`, uploads and listings included. It found no body of a refusal that gets past.
