# J72 A file that was still being written through a mapping was solved

Status: fixed

Found by: a trial of what the journal and the manual had admitted.

Tests: `tests/test_misread_input.py::test_a_mapped_file_is_refused_while_it_changes_and_read_once_it_rests`

**How it showed.** `b.npy` was certified while another thread kept changing it through `numpy.memmap`.

**Cause.** Such writes move neither the file's size nor, mostly, its time.

**Fix.** Linux grants no lease on a file that is open for writing. Such a file is compared with its copy a second later, and refused if it differs. To refuse it at once would refuse every finished file that a script has left open.

**Cost.** A second for each reading of such a file, and perhaps of any file on NFS, which may refuse leases. A writer that rests longer, or another user's file, is not noticed.
A MODFLOW list in a file of its own that is cut at a line's end is a valid shorter list, since `MAXBOUND` is only a limit. No reader can tell.
