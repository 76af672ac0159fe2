# M1 `import` emptied the user's results

Status: fixed

Found by: the independent review of MODFLOW's routes at `9350df9`.

Tests: `tests/test_import.py::test_no_file_outside_the_copy_is_changed_however_the_input_names_it`

**How it showed.** `import` exited with 0, and the heads of the last MODFLOW run were 0 bytes long. The input had named them by a path that left the temporary copy.

**Cause.** The outputs were guessed from two keywords and two prefixes, in the first 64 kB of the files inside the folder.

**Fix.** The input is no longer searched. The C library's calls that open or remove a file are redirected in MODFLOW and in every library beside it
(`crates/modflow/src/import/confinement.rs`). A path to be written is resolved as the kernel would, and one outside the copy gets a decoy. The import is then refused, with that path.
This needs no feature of the kernel. If the Fortran runtime's `open` cannot be caught, the library is refused before it runs. All seven cases of the test fail on 9350df9, and the review's
reproduction says that no file changed, with 6.2.1 and with 6.7.

**Cost.** Input that sends output outside the folder is refused, and so is a model's name file given by its full path, since the listing is named after it. Intel's builds and those with NetCDF were not tried.

**Attempt to break it.** An independent review sent output outside through a link, a hard link, a dangling link, links to a folder and to `..`, and paths under `/proc`, with 6.2.1 and 6.7. Each was kept in the copy or refused, and no file outside changed or appeared. Input named by its full path is still read.
