# P4 Batches and simulations wait for a cut between sites that plain jobs go round

Status: fixed

Found by: the outside check of the promises at `9350df9`.

Tests: `tests/test_detours.py::test_a_batch_goes_round_a_cut_between_the_coordinators_site_and_another`, `tests/test_detours.py::test_a_simulation_and_a_batch_of_nights_go_round`, `tests/test_detours.py::test_a_user_whose_site_is_cut_from_the_data_uploads_and_reads_an_archived_result`, `tests/test_detours.py::test_a_relay_calls_only_other_workers_and_only_for_who_has_the_token`

**How it showed.** The coordinator's site and one other cannot reach each other, and the third reaches both. A batch submits none of its members, and a simulation stops after its first step. Both say `running`, with no obstacle.

**Cause.** The feeder runs beside the coordinator as an ordinary client, and called each block's home directly (`client/src/commission.rs`). Only the workers' own letters took detours.

**Also seen.** In [the outside check](../checks-of-the-promises.md#the-outside-check) at `53ee90c` (`sick`, seed 27011101), a batch waited while the coordinator was cut from one worker of its own site.

**Fix.** Every call to a particular worker, a user's or a worker's, passes through one function, which goes round a cut (`client/src/detours.rs`). When a call is late the client knocks directly and through two machines of each site,
and then takes the way that answered. The relay streams the call on (`api/src/server/relay.rs`), and may use one more relay itself. It wants the token, and calls only APIs that are on the roster, since its certificate would open etcd.
A blob that one worker fetches from another, such as an archived result's manifest, takes the same way. The tests of cuts fail on `9350df9`, and the review's reproduction now passes.

The first version sent a waiting call again only when a new detour was found. When the cut moved on to the relay, the call waited 9 s although the direct path was back. It is now sent again by any new way.

**Cost.** The first call across a cut takes about two seconds more, and one with a body of over a megabyte nine. A call that takes over 0.3 s causes up to one more request for health a second.
A direct path that is silent for over a second, while another answers, is left too, so on a link that is badly overloaded some bulk may cross a third site.

**Attempt to break it.** An independent review asked a relay for etcd's two ports, the peers' ports, misspelt APIs and itself in five disguises, with odd methods and paths, and without the token. None got through, and no answer held the token.
200 stalled calls cost the relay 18 MB and three descriptors each, which it gave back. Of an endless body for a paused worker it took 3 MB. On links of 8 Mbit/s that were full, no upload or download was seen to cross a third site.
For a minute, while cuts in one or both directions and pauses moved every few seconds, 21 loads, 21 uploads, 28 exports and 156 fetches all succeeded, the values were right, and no model was there twice.
By reading, a relay remembers an address after its worker has left the roster. It would still ask there only for paths under `/v1/`, and only of a holder of the cluster's certificates.
