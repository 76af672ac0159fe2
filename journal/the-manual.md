# A manual for a newcomer

## The problem

At `3ea999a3` the manual was 31 pages in one folder, with no built site and no reference for the command or Python. Half of the README was known issues.
The model's format, nightly solves and transient runs were subsections of the page on Python. An operator had one page of 5,000 words, and no alert led to any steps.
