# N332 Another version hid the loss of an archived block

Status: fixed

Found by: reading the code, while fixing [N331](N331-a-filed-manifest-has-no-spares-at-its-site.md).

Tests: `tests/test_spares.py::test_another_version_of_a_block_does_not_hide_its_loss`

**How it showed.** A site loses all its copies of an archived result's block, and keeps a version that a takeover left behind. It never fetched the true block from the site that had the spare.
By reading, it also counted the other version in what the result would survive, readers never asked the other site, and that site could have deleted the last true copy for room.

**Cause.** A lead had no manifest of an archived dataset, and took any version for the block. It had the filed one read only to ship blocks.

**Fix.** It has that read before it counts, too. Only the pinned version counts, and gets spares.

**Cost.** One more round trip within the site whenever an archived dataset is counted, with 32 bytes a block from each holder of its manifest. It was not measured on a large archive.
A reader still fails until the block has come home.
