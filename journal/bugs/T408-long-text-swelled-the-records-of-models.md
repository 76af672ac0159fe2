# T408 Long text swelled the records of models

Status: fixed

Found by: an independent test of a shared cluster.

Tests: `tests/test_heavy_use.py::test_a_models_record_takes_no_long_text`, `tests/test_heavy_use.py::test_a_layout_takes_no_long_text`

**How it showed.** Twelve tiny models had 7 MB of text in `units`. Another user's `models` then took a worker past its limit.

**Cause.** Only the reader of stores bounded that text. The route that begins a load took any.

**Fix.** The route bounds `units` and `derivation` together, at 4 KiB. They are the only free text in the record besides its name.

**The first fix missed layouts**, as an independent test found: 40 models with 7 MB for a store's name took a worker to three times its limit. A layout's names and paths now have 128 KiB together,
and the list of loaded stores keeps only hashes. For its lists of numbers, see [N605](N605-lists-in-a-layout-had-no-bound.md).
