# N24 A sealed copy that was changed at the site which is asked gives the old answer

Status: open

Tests: `tests/test_identity_across_sites.py::test_a_sealed_copy_that_was_changed_at_the_site_which_is_asked_is_not_passed_over`, `tests/test_identity_across_sites.py::test_every_answer_is_of_the_copy_that_was_meant_whatever_the_other_site_has`, `tests/test_identity_across_sites.py::test_nor_is_one_in_which_the_change_has_deleted_a_chunk`, `tests/test_identity_across_sites.py::test_nor_if_the_site_has_blocks_and_the_deleted_chunk_lies_away_from_them`

**How it showed.** In seed 73 of the random sequences at two sites. A sealed store was copied to both. At one its recharge was then doubled, and it was not sealed again. `simulate`, asked at that site, certified
19.09 m, which is right for the old recharge, where the user's own copy gives 21.49 m. Asked and changed at the other site, it was refused. A transient store is refused only when it is run a second time.
It is what [G11](G11-a-changed-sealed-store-gave-old-answers.md) left, where sites have copies.

**Cause.** A load compares sealed copies by their seals, and checks only the chunks that it reads (`Seals::Trusted` in `client/load.rs`). A small model is read at one site, so nobody opened the changed chunk.
By reading, the same holds for a large model, if the change lies in windows that only other sites read.

**Fix.** If any other site may read the store, the site that is asked holds every file that it has against the seal, shared among its workers as for a night. The first test fails without it.

**What is left.** A site's copy may lack chunks that only other sites read. So if the asked site has blocks of the model, a chunk that was *deleted* there, away from them, is not taken for a change, and the other site's old chunk is used.
Zarr deletes a chunk that is set to the fill value. The last test shows this for a sealed model, and is expected to fail. By reading it holds for an unsealed store too, and for a night.

No look at the files can mend it: that copy is, byte for byte, one that the documents allow a site to have. To take a copy for partial only if it lacks the window in every variable was considered, and not built.
It would refuse a copy that leaves out only its large variables, as `tests/test_zarr.py` has one, and would miss a night whose only chunked variable is `recharge`.
What would close it takes something from that promise: the copy at the asked site must be whole, or must say that it is partial.

**A bug that the fix caused.** A file of a later step that was bad in every copy had a simulation refused before its first step, against promise Y7. Two tests in `tests/test_simulations.py` failed whenever the asked site got no blocks.
If the asked copy has broken its seal, the copies are now compared file by file, as if they had none. If they agree, the fault is left to stop the simulation at its step. Those tests are unchanged.

**Cost.** On a cluster of several sites, a load of a sealed store reads the copy at the asked site once more, with all its times, while the model is being cut.
If that site gets no blocks it reads it twice, and its copy must be whole or absent, as an unsealed one always had to be.

**Attempt to break it.** An independent review set the recharge to its fill value, 0, so that Zarr deleted the chunk. A small model was then certified from the other site's copy, with the old recharge. Now a site that is asked and gets no blocks must have every chunk.
The third test failed before. The two older tests lost only their expected failure.
A second review reproduced what is left, and opened the bug again.
A third broke the first mend of the bug that the fix caused, at `999b0e05`. That compared only the first fault, and if every copy had it, left the rest of the asked copy unchecked.
A sealed store of three steps had its `well_rate` tripled at the asked site alone, which got no blocks. That is refused. But with a stray file in both copies (`recharge/c/2/0/0.bak`, or a chunk beyond the last time), which no step reads,
`simulate` ended with 0 and certified the old rate's heads, 19.44 m for 13.37. With the last chunk of `recharge` damaged in both, it certified the old rate's first two steps, and then stopped for that chunk.
The comparison file by file took its place. `test_a_fault_of_every_copy_does_not_hide_a_change_to_the_one_that_is_asked` has both cases, and that of the stray file failed with the first mend. Nobody else has attacked the second.
