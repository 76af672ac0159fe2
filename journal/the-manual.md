# A manual for a newcomer

## The problem

At `3ea999a3` the manual was 31 pages in one folder, with no built site and no reference for the command or Python. Half of the README was known issues.
The model's format, nightly solves and transient runs were subsections of the page on Python. An operator had one page of 5,000 words, and no alert led to any steps.

## What was done

The pages were rewritten around tasks, and `docs/README.md` orders them: start, concepts, groundwater, matrices, operating, reference, internals. Paths stayed where they could, since tests and messages name them.
Tables that repeated `--help`, the docstrings or `openapi.json` gave way to generated references. [The workings of the methods](the-methods.md), and measurements that only compare us with ourselves, moved here.

Counted without code blocks, tables' rules and links' targets, the rewritten pages went from 33,500 words to 23,000. The old text was already terse, so most of that came from moving and from dropping reasons, and little from wording.

**The mark of 32,000 words was missed.** By `wc -w`, which gave 56,000 before, `docs/` has 44,800. Of those, over 16,000 are in seven pages that were not rewritten, since their subjects were changing: the architecture, guarantees, promises, figures, stores, free levels and one solution.
Cutting the rest further would drop limits and formats that still hold.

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
- Messages still say *spare*, *twin* and *set aside*. The pages explain each where it first matters.
- Messages name pages such as `docs/models.md`, which a wheel does not include.
