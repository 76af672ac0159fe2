# N24 A sealed copy that was changed at the site which is asked gives the old answer

Status: fixed

Found by: the test of identity across sites, in its random sequences.

Tests: `tests/test_identity_across_sites.py::test_a_sealed_copy_that_was_changed_at_the_site_which_is_asked_is_not_passed_over`, `tests/test_identity_across_sites.py::test_every_answer_is_of_the_copy_that_was_meant_whatever_the_other_site_has`, `tests/test_identity_across_sites.py::test_nor_is_one_in_which_the_change_has_deleted_a_chunk`, `tests/test_identity_across_sites.py::test_nor_if_the_site_has_blocks_and_the_deleted_chunk_lies_away_from_them`, `tests/test_identity_across_sites.py::test_a_copy_may_still_leave_out_all_that_its_site_does_not_read`, `tests/test_identity_across_sites.py::test_a_stray_file_in_a_sealed_store_stops_no_night_and_no_repeat`, `tests/test_identity_across_sites.py::test_a_copy_may_be_cut_down_in_its_recharge_alone_though_most_of_that_is_empty`, `tests/test_identity_across_sites.py::test_a_copy_may_leave_out_a_single_chunk_that_its_site_does_not_read`, `tests/test_identity_across_sites.py::test_a_change_that_deletes_all_that_the_site_does_not_read_and_nothing_else_is_refused`, `tests/test_identity_across_sites.py::test_a_declaration_excuses_no_later_change`, `tests/test_identity_across_sites.py::test_a_site_that_gets_no_blocks_may_have_a_partial_copy_if_it_says_so`

**How it showed.** In seed 73 of the random sequences at two sites. A sealed store was copied to both. At one its recharge was then doubled, and it was not sealed again. `simulate`, asked at that site, certified
19.09 m, which is right for the old recharge, where the user's own copy gives 21.49 m. Asked and changed at the other site, it was refused. A transient store is refused only when it is run a second time.
It is what [G11](G11-a-changed-sealed-store-gave-old-answers.md) left, where sites have copies.

**Cause.** A load compares sealed copies by their seals, and checks only the chunks that it reads (`Seals::Trusted` in `client/load.rs`). A small model is read at one site, so nobody opened the changed chunk.
By reading, the same holds for a large model, if the change lies in windows that only other sites read.

**Fix.** The site that is asked holds every file against the seal, and **a partial copy declares itself**, by `freewheel seal --partial` (`layered/src/partial.rs`). Any other chunk that the copy lacks, and that its seal or another site has, is refused.
A list lapses once one of its chunks is back or the seal is another, or else a copy that was made whole again would excuse a later deletion. A list in the seal itself was rejected, since unsealed copies have none,
and one at the top of the store because zarr-python warns of files there. Emptying a chunk that is declared as left out changes no file, so the manual says to change only whole copies.

**An independent attempt.** Declared copies of both versions of Zarr, sealed or not, were used with no other copy. That found [N182](N182-a-partial-copy-was-solved-alone.md).

## Before partial copies declared themselves

The rest of this page is of the earlier design, which guessed from the pattern of the absent chunks, and of why no guess could do. It was last in `c3f1440b`.

**First fix.** If any other site may read the store, the site that is asked holds every file that it has against the seal, shared among its workers as for a night. The first test fails without it.

That left a chunk which was *deleted* there, away from the site's blocks, as Zarr does to one that is set to the fill value. A site's copy may lack chunks that only other sites read, so the other site's old chunk was used.
Now the pattern tells (`layered/src/holes.rs`): a [partial copy](../../docs/stores.md#partial-copies) is cut down to its site's surroundings, and anything else is a hole, which is refused. That holds for loads, simulations, nights and fields, sealed or not.
The fourth test fails on `6d137ec4`, with a seal and without. By hand, at three sites, holes in `recharge`, a drain, a field and a simulation's last step were refused, also in Zarr 2, shards and single precision, and partial copies with and without a margin were taken.

**What is left.** A change that deletes most or all of the chunks of a variable that the site does not read, at least two, and none that it does, and leaves at most a margin or a rectangle round the site's blocks. The likeliest case is a variable with very few chunks.
Any other variable that is emptied in the same place goes unnoticed with it. The last test shows this, and is expected to fail.
By reading, if the copy is a partial one already, so does a chunk that is deleted from its margin, and a variable that loses all it has where the others are cut down, even if that is one chunk.

No look at the files can mend that. The fifth test makes the very same bytes by cutting a copy down, which the documents have always allowed, and it must be solved. One of the two tests must fail unless a partial copy has to say that it is one, and that would refuse every partial copy that exists.
To take a copy for partial only if it lacks the window in every variable was considered too. It would refuse a copy that leaves out only its large variables, and would miss a night whose only chunked variable is `recharge`.

**Why no fix is left.** The argument holds for *every* set of chunks away from the site. A copy that lacks just those is a sound partial copy by `9350df9`'s documents. It is also what Zarr leaves when they are set to the fill value.
The two have the same files with the same bytes, and other right answers. Nor does the cluster's history help, since both were whole at first. So each such copy that is taken may be a wrong answer, and each that is refused may be sound.
That goes for the three kinds under Cost too: the fourth test and the unit tests in `holes.rs` have their twins, which would be certified from the old chunks if they were taken. They stay refused, since a refusal names its cure and a wrong answer does not show.
The test of a single chunk shows that side, and is expected to fail too. Only a new duty to declare partial copies could end the wrong answer. It was not built, since it refuses every one that the documents allow.

**A bug that the fix caused.** A file of a later step that was bad in every copy had a simulation refused before its first step, against promise Y7. Two tests in `tests/test_simulations.py` failed whenever the asked site got no blocks.
If the asked copy has broken its seal, the copies are now compared file by file, as if they had none. If they agree, the fault is left to stop the simulation at its step. Those tests are unchanged.

**Cost.** On a cluster of several sites, a load of a sealed store reads the copy at the asked site once more, with all its times, while the model is being cut.
If that site gets no blocks it reads it twice, and its copy must be whole or absent, as an unsealed one always had to be.
If it has blocks, a partial copy there is refused if it looks like one with a hole: say, one that keeps most of the `recharge` which its site does not read, while `k` is whole. The refusal says what to do. Copies at the other sites may lack what they always could.
**So `9350df9`'s promise, that a copy may lack the chunks away from its site's blocks, is narrower at the site which is asked.** Unless `k` or the like is cut down in the same places, as it never is in a night's store, these sound copies are refused:
one that lacks a single chunk of a variable, though that is all it could lack; one whose margin is half or more of what its site does not read; and one that cuts down a river or another sparse boundary, but not `recharge`.

**Attempt to break it.** An independent review set the recharge to its fill value, 0, so that Zarr deleted the chunk. A small model was then certified from the other site's copy, with the old recharge. Now a site that is asked and gets no blocks must have every chunk.
The third test failed before. The two older tests lost only their expected failure.
A second review reproduced what is left, and opened the bug again.
A third broke the first mend of the bug that the fix caused, at `999b0e05`. That compared only the first fault, and if every copy had it, left the rest of the asked copy unchecked.
A sealed store of three steps had its `well_rate` tripled at the asked site alone, which got no blocks. That is refused. But with a stray file in both copies (`recharge/c/2/0/0.bak`, or a chunk beyond the last time), which no step reads,
`simulate` ended with 0 and certified the old rate's heads, 19.44 m for 13.37. With the last chunk of `recharge` damaged in both, it certified the old rate's first two steps, and then stopped for that chunk.
The comparison file by file took its place. `test_a_fault_of_every_copy_does_not_hide_a_change_to_the_one_that_is_asked` has both cases, and that of the stray file failed with the first mend.
A fourth review attacked that at two sites, on grids of 12, 152 and 400 cells a side: stray files, and chunks that were changed, gained or deleted, near the asked site's blocks and away, with repeats under the same name, another name and `--send`.
It found no wrong answer but the deleted chunk, which it showed for a simulation too, and two small faults. A sealed store with a stray file was simulated once, and refused when the command was repeated; and a refusal named the stray file, not the changed one.
A file that is neither sealed nor a chunk is now passed over, since nothing reads it, and a refusal names the difference between the copies first.
A fifth attacked the search for holes, at two sites and three, with sealed models and nights. It cut the asked copy down exactly, by rows, by columns, to a box, and with square and round margins, in one variable or several, with seven kinds of chunks, shards and masks.
**A copy that was cut down exactly in its `recharge` alone was refused** if most of that was empty, as on a coast or in dry months, and was advised to do what it had done. `recharge` now passes however sparse it is, and the advice is to give the copy the whole variable.
The test of that failed before. The other refusals were those under Cost. A stray file that had been sealed, and had changed since, still stopped a repeated simulation, which `9350df9` allowed. It is now passed over too.
The changed tests are stricter than the old ones. But their eight blocks were shared by measured speeds, which by reading could leave no chunk away from the site. They now have two, one for each site.
One then failed in its set-up, in one run of three on a busy machine: its model was loaded just as a site's lead changed, and got no blocks there. The set-up now sees to it that both sites have some.
A sixth review read those changes. Every assertion is kept, and a load that is refused still fails its test; only a model that one site holds whole is loaded again. With two blocks, though, no site shares a model among its workers.
The test of stray files had lost its case of an unsealed one among a simulation's steps. That is back, and passes.
A seventh checked the changes to `tests/test_identity_across_sites.py` since `a75dfef3`. They are one comment and the new expected failure of a single chunk, which is strict and covers only its verdict. Every older test is as strict as before.
