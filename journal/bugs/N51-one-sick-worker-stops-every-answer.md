# N51 One worker's sick disk made its whole machine no witness, and could stop every answer

Status: fixed

Found by: an independent review of the fix of [X9](X9-confirmation-told-before-it-is-remembered.md).

Tests: `tests/test_witnessing_machines.py::test_a_sick_disk_on_each_machine_stops_nothing_if_the_voter_is_well_and_those_workers_cannot_start_the_cluster`,
`tests/test_witnessing_machines.py::test_a_cluster_starts_although_its_workers_have_changed_their_addresses`

**How it showed.** Each machine had two workers. With one disk read-only in a cluster of two machines, or one hung on each of two machines of three, `submit` and `jobs` were refused until they gave up.
Every machine still had a worker that was well. On `9350df9` the job ended within 5 s.

**Cause.** The fix of [X9](X9-confirmation-told-before-it-is-remembered.md) counted a machine as present at a restart once any one of its workers had started. So it could be a witness only if all of them were.

**Fix.** A machine is a witness although one of its workers is not, and is present once two have started, or its only one. The first test fails on `6d137ec4`.
A first form of this took a worker's former address for a second worker, so that a cluster whose addresses had changed did not start. Workers are now counted by their folders, and that is the second test.

**Cost.** At a restart, a machine of which just one of several workers starts does not count until the others are forgotten. A worker that was added after a backup is not on its roster, and so is not waited for.
As before, a cluster of two machines gives no answer while two workers of one machine, or its only one, cannot write and are left running.

**Attempt to break it.** An independent review hung one disk on each of three machines of two workers. A job ended, and verified after a restart without one of the machines. It mended the case of a site's only machine as [N58](N58-a-sites-only-machine-stopped-every-answer.md).

**Since then.** [One majority of voters](../one-majority.md) has replaced the rules that this page tells of, and its tests hold that.
