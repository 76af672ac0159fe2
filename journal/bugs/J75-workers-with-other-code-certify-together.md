# J75 Workers with other code for one kind certified together

Status: fixed

Found by: an independent reading of the manual.

Tests: `crates/model/src/kind/specimens.rs::a_block_opens_only_where_its_kind_has_the_equations_that_it_was_loaded_with`

**How it showed.** A model records only its kind's name. A program whose kind of that name had another constant opened the model's blocks, and so would have tallied them by its own equations.

**Cause.** Nothing compared the code of two programs.

**Fix.** The layout of a model whose kind is not built in records up to twelve of its rows, each with its value at four points. A block opens only where the kind gives those values, to within their rounding.

**Not chosen.** A version in the trait is right only if somebody remembers to raise it. A hash of the program would refuse two builds of one source, and every model after an upgrade.

**What is left.** A difference that none of those rows and points shows is not seen, and models of earlier formats have no such rows.

**Cost.** A few kilobytes in such a layout.
