# N603 The library aborted its host when memory ran out

Status: fixed

Found by: an independent test.

Tests: `tests/test_library_hosts.py::test_a_host_with_too_little_memory_gets_a_status_and_can_try_again`

**How it showed.** Under `ulimit -v 300000`, a C program with a million unknowns got SIGABRT within `freewheel_solve`.

**Cause.** Rust aborts when an allocation fails, and only the factorisations asked first.

**Fix.** Each stage first reserves about the most that it can take, and gives that back: the copy, each level of multigrid, a factorisation and each new direction. The call ends with status 2 or 3 and says why, and the solver can be used again.
An allocator may not unwind, and the hook that could is not in stable Rust.

**Cost.** The sizes are estimates with a margin, so a solve that would only just fit is refused. Another thread of the host can still take the memory in between, and a matrix whose coarse level is far denser than itself can exceed them.
