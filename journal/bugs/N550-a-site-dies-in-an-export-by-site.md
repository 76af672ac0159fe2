# N550 A site that died during `--by-site` ended it as bad input

Status: fixed

Found by: an independent test.

Tests: `tests/test_exports_by_site.py::test_a_site_that_dies_during_an_export_is_waited_for_and_named`

**How it showed.** The command ended with status 2, and blamed the store of a site that was well.

**Cause.** The order went to a holder of a spare at another site, with the nonce of the dead site's place.

**Fix.** An order names the site at which its place was claimed. A worker elsewhere carries it out only if it sees the same claim. Otherwise it says that the site does not answer, which the client waits out.

**Cost.** One listing for each order that a stand-in takes. For a state that is begun while a site is away, see [N589](N589-a-rerun-without-a-site-left-its-part-unfinished.md).
