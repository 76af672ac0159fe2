# N301 A new coordinator refused a reload

Status: fixed

Found by: a process test on a crowded machine.

Tests: `tests/test_repeats_after_a_reload.py::test_an_edit_to_a_well_in_a_water_table_can_be_repeated_after_a_reload`

**How it showed.** A site was away, and its model was loaded again. The load was refused with "has other data, or is cut differently". The coordinator had changed in that second.

**Cause.** By reading: the client had heard from the old coordinator that the site was absent, and had given its share to another. The new one had yet to find it so.

**Fix.** A load that moves only the shares of silent sites gets no answer until those are absent, or are back. No test stages the change of coordinator, so the fix has not been seen to cure it.
