# N24 A sealed copy that was changed at the site which is asked gives the old answer

Status: fixed

Tests: `tests/test_identity_across_sites.py::test_a_sealed_copy_that_was_changed_at_the_site_which_is_asked_is_not_passed_over`, `tests/test_identity_across_sites.py::test_every_answer_is_of_the_copy_that_was_meant_whatever_the_other_site_has`, `tests/test_identity_across_sites.py::test_nor_is_one_in_which_the_change_has_deleted_a_chunk`

**How it showed.** In seed 73 of the random sequences at two sites. A sealed store was copied to both. At one its recharge was then doubled, and it was not sealed again. `simulate`, asked at that site, certified
19.09 m, which is right for the old recharge, where the user's own copy gives 21.49 m. Asked and changed at the other site, it was refused. A transient store is refused only when it is run a second time.
It is what [G11](G11-a-changed-sealed-store-gave-old-answers.md) left, where sites have copies.

**Cause.** A load compares sealed copies by their seals, and checks only the chunks that it reads (`Seals::Trusted` in `client/load.rs`). A small model is read at one site, so nobody opened the changed chunk.
By reading, the same holds for a large model, if the change lies in windows that only other sites read.

**Fix.** If any other site may read the store, the site that is asked holds every file that it has against the seal, shared among its workers as for a night. The first test fails without it.

**Limits.** A site's copy may lack chunks that only other sites read. So if the asked site has blocks of the model, a chunk that was *deleted* there, away from them, is not taken for a change.

**Cost.** On a cluster of several sites, a load of a sealed store reads the copy at the asked site once more, with all its times, while the model is being cut.
If that site gets no blocks it reads it twice, and its copy must be whole or absent, as an unsealed one always had to be.

**Attempt to break it.** An independent review set the recharge to its fill value, 0, so that Zarr deleted the chunk. A small model was then certified from the other site's copy, with the old recharge. Now a site that is asked and gets no blocks must have every chunk.
The last test failed before. The limit above stays, since such a copy is just what the documents allow a site to have. The two older tests lost only their expected failure.
