# S11 An object store's refusal was passed on with the credentials that it quoted

Status: fixed

Found by: the independent review of security at `9350df9`.

Tests: `tests/test_confinement.py::test_of_a_refusal_only_the_status_and_the_code_are_passed_on`, `tests/test_confinement.py::test_a_buckets_name_cannot_have_the_credentials_sent_to_another_host`

**How it showed.** A gateway refused in JSON, quoting the request, and the client was shown the worker's `AWS_SESSION_TOKEN`.

**Cause.** All that came before the first `<` was kept.

**Fix.** The body of every refusal is dropped as it arrives, but for a code that is one word (`location/answers.rs`). The test fails on `9350df9`, and the review's reproduction is told only the status.

**Cost.** A gateway's own explanation is not shown.

**Attempt to break it.** An independent review reran the reproduction, and read the way of every answer through `vet`, uploads and listings included. It found no body of a refusal that gets past.
A second review found another way to the session token. With `AWS_VIRTUAL_HOSTED_STYLE_REQUEST`, `s3://HOST#/x` made the reader connect to that host for its signed requests. A bucket's name may now have only letters, digits and `.-_:`.
A third review tried names with capitals, `_`, `.`, `..`, `:` and bad punycode, with such requests and no network. Each ended as on `9350df9`, and none crashed.
