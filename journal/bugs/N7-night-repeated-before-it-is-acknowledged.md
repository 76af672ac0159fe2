# N7 A night with a model of its own is refused if it is repeated before it is acknowledged

Status: fixed

Found by: the outside check of the promises at `c6999fa`.

Tests: `tests/test_repeats.py::test_a_night_with_a_model_of_its_own_may_be_repeated_before_it_is_acknowledged`

**How it showed.** In [the outside check](../checks-of-the-promises.md#the-outside-check) at `c6999fa` (`relocation`, seed 27010904), a site went away as a night was submitted, and the request timed out.
Its repeat was refused: "the key job76 belongs to job 13111, which asks for something else; choose another key". That breaks promise G25. The test needs only a disk that hangs. It failed in four runs of four, and **passed on `9350df9`** in four of four: a fix brought this in.

**Cause.** By reading: the repeat is tried on the parent first, where its key conflicts. `submit_forced` then asks `has_edited_model`, which looks the key's job up, and finds none until that is acknowledged. Before `b6693db` it looked for the night's model by name.

**Fix.** A conflict is also passed over if the model that this very night would make exists already. Its name has the hash of the key, the stresses and the edits, so the repeat is compared with the job there, acknowledged or not.

**Cost.** None.

**Attempt to break it.** An independent review read the fix and reran its test, and staged no other fault. It also repeated three acknowledged nights with `--from-job last`, and got the same jobs.
By reading, the model's name only decides where the repeat is compared, so a key that asks for something else is still refused.
