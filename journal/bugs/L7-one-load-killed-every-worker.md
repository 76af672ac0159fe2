# L7 One admitted load killed every worker

Status: fixed

Found by: an independent review under heavy, ordinary use, at `c3f1440b`.

Tests: `tests/test_crowds.py::test_a_block_that_no_worker_could_make_is_refused`

`load --blocks 1` of four million cells was admitted by what solving takes. Making the block was reckoned at little over 48 bytes a cell, and took over 400. The client then gave it to the next worker.

**Fix.** A worker refuses to make a block that may not fit, by [measured figures](../clients-and-memory.md#making-a-block), and that ends the load. Blocks that fit take turns by their size.
