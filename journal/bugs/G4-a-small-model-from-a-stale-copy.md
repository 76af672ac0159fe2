# G4 A small model was made from a stale copy, though the user's site had the right one

Status: fixed

Found by: the independent review of groundwater at `9350df9`.

Tests: `tests/test_changing_data.py::test_a_small_model_is_not_made_from_another_copy_than_that_at_the_site_which_is_asked`

**How it showed.** A small model goes to the coordinator's site. With last month's copy there, the heads were last month's, with no warning.

**Cause.** Only the sites that got blocks had their copies compared.

**Fix.** The copy at the site which the user asks is compared too: at a load, for a night, and when a batch is begun. The seals that the asked worker read must be the
model's. A site that definitely has no such store is passed over. The test fails on `9350df9`. The review's reproduction is refused, with the sites and the variable.

A third site, which gets no blocks and is not asked, is left out: nothing of its copy is used or meant, and comparing it would make a small model wait for every site.

**Cost.** One more site hashes its copy, if the model has no blocks there.

**Attempt to break it.** An independent review ran the reproduction again on the merged code: gone. The rest it only read. A third site's copy is neither read for blocks nor named by the user, so no answer
can be of it, and it found no way past the comparison for a load, a night or a field.
