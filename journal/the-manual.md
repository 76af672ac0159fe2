# A manual for a newcomer

## The problem

At `3ea999a3` the manual was 31 pages in one folder, with no built site and no reference for the command or Python. Half of the README was known issues.
The model's format, nightly solves and transient runs were subsections of the page on Python. An operator had one page of 5,000 words, and no alert led to any steps.

## The first rewrite

The pages were rewritten around tasks, and `docs/README.md` orders them: start, concepts, groundwater, matrices, operating, reference, internals. Paths stayed where they could, since tests and messages name them.
Tables that repeated `--help`, the docstrings or `openapi.json` gave way to generated references. [The workings of the methods](the-methods.md), and measurements that only compare us with ourselves, moved here.

Counted without code blocks, tables' rules and links' targets, the rewritten pages went from 33,500 words to 23,000. The old text was already terse, so most of that came from moving and from dropping reasons, and little from wording.

It missed the mark of 32,000 words. By `wc -w`, which gave 56,000 before, `docs/` had 44,800. Of those, over 16,000 were in seven pages that were not rewritten, since their subjects were changing: the architecture, guarantees, promises, figures, stores, free levels and one solution.
We guessed that cutting the rest further would drop limits and formats that still hold.

## The second rewrite

That guess was mostly wrong. The text at `a598f807` was terse, but it also said things in three places, repeated `--help`, and listed refusals whose messages already give the remedy.
Its dialect hid that: a disk was *well* or *sick*, a copy *rotted*, and etcd was *put back*, in a manual whose wells pump water.

| Words, counting the page of figures as 1,100 | Before | After |
| --- | --- | --- |
| Prose, tables and examples, which `tests/test_documents.py` counts | 43,100 | 30,800 |
| The same without fenced examples | 40,300 | 28,200 |
| `wc -w`, which also counts each rule of a table | 47,100 | 34,000 |
| The changelog, by `wc -w` | 5,400 | 2,600 |

| Where the words went | Saved | What was lost |
| --- | --- | --- |
| The architecture | 3,000 | A table from each kind of problem to its files, and glossary entries that the pages define in place |
| The page on checking promises | 2,200 | Tables from promises to tests, which `bench/promises/audit/LIST.md` also has, and prose about each scenario |
| Stores and sealing, merged | 1,000 | Exactly which variables each doubtful fill value is refused in |
| Undetermined levels, and uniqueness | 1,200 | How a survey is triggered and run, which [exact-levels.md](exact-levels.md) and the code have |
| The guarantees | 600 | Nothing intended. They are grouped by subject |
| All other pages | 4,300 | Options that the generated references have, and some timers and thresholds that a user cannot act on |

Nothing was moved out of the count. The changelog lost features, fixes that need no action, and steps that a later format undid. `git show a598f807:CHANGELOG.md` has them.
Recovering etcd became a page of its own, with a heading for each symptom.

## The site

| Option | Verdict |
| --- | --- |
| MkDocs with Material, and hooks | Built first, and worked. Material then warned that it reaches its end of life in May 2027 |
| **Zensical**, its successor | Chosen. It has no hooks, so `docs/generate/build.py` prepares a copy of the pages. It builds in 4 s. It is young, so its version is pinned |
| A list of pages in the site's settings | Not needed: the navigation is read from `docs/README.md`, which a test already keeps complete |
| A plug-in that shows OpenAPI in the browser | Not tried. Sixty lines make plain Markdown, which the site's search and its check of links then cover |

The project has no public address, so links to source files and to this journal become paths in the site. In a checkout they stay links.

clap has one heading for all subcommands. `crates/cli/src/help.rs` writes the groups itself, and lists any command that it does not know under "Other".

## What is left

- An error of the cluster leads to the runbook by its `kind`, which only `--json` and the API show. Several faults share `unavailable` and `storage`.
- Messages still say *spare*, *twin*, *night* and *set aside*. The pages explain each where it first matters.
- The rules for when a tolerance settles for rounding are still a list of thresholds. Only a simpler rule would shorten them.
- Messages name pages such as `docs/models.md`, which a wheel does not include.
