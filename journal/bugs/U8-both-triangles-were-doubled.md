# U8 A symmetric file with both triangles had its couplings doubled

Status: fixed

Found by: an independent review of other people's files and programs at `c3f1440b`.

Tests: `crates/model/tests/formats.rs::a_symmetric_file_may_list_each_coupling_on_either_side_but_not_on_both`

**How it showed.** A Matrix Market file that said `symmetric` and listed the whole matrix was certified as another system.

**Cause.** Every entry was mirrored, and repeated entries are summed.

**Fix.** A coupling that is listed on both sides is refused by its place. It may be the whole matrix or two parts of a sum, so it is not guessed at. The upper triangle alone, or each coupling on either side, is still read.

**An independent attempt.** Files with the upper triangle, mixed triangles, repeated entries and a mirrored zero gave the right answer. One with a single mirrored entry was refused.
