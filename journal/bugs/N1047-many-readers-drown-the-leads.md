# N1047 Many readers of a large result drown the leads

Status: fixed

Found by: [the first run of ten billion cells](../ten-billion-cells.md), whose answer could not be recomputed.

Tests: `tests/test_many_blocks.py::test_places_are_told_by_pages_and_every_page_is_read`

**How it showed.** On 111 machines, each with eight `fetch --zone` at once, all gave up after 62 s: the cluster did not answer in time. Nothing was lost.

**Cause.** We found it by reading, since the logs say nothing of reads. Each reader had its site's lead list the places of all 4,000 blocks there, which takes about a megabyte, for the rows and again for the values.
A request that is not answered is repeated each second, and answered each time. After 0.7 s the reader's worker also asked the other two leads for their copies of all 12,000 blocks, across the slow links, before it had seen whether the site was out of reach.

**Fix.** A reader of a model with over 1,024 blocks asks by pages of 256. The other sites are asked only once the coordinator says that this one is out of reach.

**Cost.** A reader of a whole large vector makes 47 small requests for three large ones. The test shows the pages, and not the crowd.
