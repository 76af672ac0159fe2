# M5 `modflow.solve` misread valid files

Status: fixed

Found by: the independent review of MODFLOW's routes at `9350df9`.

Tests: `tests/test_modflow_reader.py::test_valid_files_give_modflows_heads`, `tests/test_modflow_reader.py::test_what_we_are_not_sure_to_read_as_modflow_does_is_refused`

**How it showed.** Certified heads were 1 to 3 m from MODFLOW's for surplus values in rows, rows after `OPEN/CLOSE`, an array given twice, a word before `FACTOR`, and `IRCH` with a `FACTOR`.

**Cause.** FloPy read the files, and we refused only a list of its known misreadings.

**Fix.** FloPy no longer reads them. A strict grammar needed a whole parser, so that parser now gives the values too (`python/freewheel/modflow/text.py`, `arrays.py`, `lists.py`).
It follows MODFLOW's source, external and binary files included, and refuses what is not in its grammar. All but one case of the tests fail on 9350df9. The review's reproduction is gone, with 6.2.1 and with 6.7.
Of 125 third-party simulations, the 63 that were read before still are: 62 give the same bits in every array and stress, and one has its packages in another order. Three more are now read, and match MODFLOW.
Of 2,500 random mutations of small models, none hung or raised anything but our own errors. 1,024 gave the heads of every version that ran them, and 1,407 that some version refuses, or on which they differ, were refused.
21 that both versions take were refused, and 46 that neither takes, mostly for a spare `END` or a fault in naming IMS or OC, were solved. Two made cells convertible, and match only 6.7, whose storage is ours.

**Cost.** Some odd input that MODFLOW takes is refused, such as blocks out of order or DISV's vertices out of order. `Solution.model` is now loaded when it is first asked for, so the folder must still be there.

**Attempt to break it.** An independent review read the parser, and ran 250 new mutations against both versions: 105 matched, 142 were refused, none of them sound, and three that neither version takes were solved. It did not look into the 21 refusals above.
The change to `AWKWARD_REFUSALS` is stricter: the three cases that left it must now match MODFLOW to 1e-6, and the fourth must be refused in more exact words.
A second review compared 144 habits of hand-written files with 9350df9, and found ten that MODFLOW 6.7 and that build take, but we refused. Five were notes or leftovers that MODFLOW never reads: anything after a file's last block, and a line between blocks
that only begins with `End`. Those are now passed over, and the first test has two such cases. `MAXBOUND` or `AUXILIARY` given twice, a `MAXBOUND` or an `NVERT` that is wrong, a block out of order and an OC file that is cut short are still refused.
A third review tried that change with ten misspelt or stray `BEGIN` and `END` lines. Three were solved as MODFLOW 6.7 solves them, and five were refused by both. Two with a known block after the last were refused by us alone, as is meant.
