# An independent review of gateways, guests, tokens and upgrades

The reviewer wrote none of them, and tried them as a stranger, a reader, a submitter and the holder of a guest's key. The clusters were real processes on one computer: 3 to 9 workers, at 1 to 3 sites.
The trials began from the user documents. The checks of roles and owners were then read, to aim more trials, and that led to every find but the guest's folder.

## What it found

| Find | Outcome |
| --- | --- |
| A submitter could write the request that the cluster repeats when a site is lost. He got a wrong member certified in another user's batch | Fixed: [N530](bugs/N530-a-forged-request-was-repeated-as-an-operators.md) |
| A submitter hid that his right-hand side had a matrix of its own. Its amplification became that of another user's model. A forged `matrix` alone did no harm | Fixed: [N531](bugs/N531-a-hidden-matrix-gave-a-model-its-amplification.md) |
| A submitter began a load and left it. An operator then loaded the same layout under that name. The model was the submitter's, and he deleted it | Fixed: such a load begins afresh |
| A guest whose folder was deleted stayed, and failed its writes. Jobs were still right | Fixed: it exits with 1 |
| The guarantees said that a guest's key does not open the API. But its holder may send the coordinator any request, and one of those adds an operator's token. Only a greeting in a worker's name was tried | The promise is corrected. Open: [N532](bugs/N532-a-guests-key-passes-for-a-workers.md) |

The roles and the owners' checks held wherever a request was judged as it came. All three finds about tokens were in what one caller left and another took up later.

## What held

| Door | Tried |
| --- | --- |
| A stranger | Junk and a `CONNECT` at a gateway. With its pass, a port that is no member's, in three spellings, and the other gateway. Its cluster file broken, emptied and deleted under it |
| A reader | `drain`, and the tokens' route by `HEAD`, dots and escapes. Another store's coordinates. A token revoked while its worker was paused, shown as that woke with etcd paused |
| A submitter | Another's job as a discarded member, in `again` or `replaces`, or as the start of a job that is then deleted. Her datasets as his uploads. A place in her batch. Her job on a model that goes with his batch or his `--keep-last`. Line breaks for the log. Exports into the workers' folders and credentials. Owners after a revocation, and after a site's loss |
| A guest's key | At the API, and at both of etcd's ports. Guests at the addresses of two dead workers, which counted as no copies. A drain with one other worker and two guests left, which did not end in 8 s. Bad options, a worker's name, and files damaged between jobs |
| Guests' answers | Other conductivities, `--max-error`, Krylov with `--audit`, a water table, a gradient and a simulation, by a submitter through gateways. They ran once with three guests, and twice while 15 guests, workers and gateways were killed or paused. All were within 3e-10 of the answers without guests, relative to their largest value |
| Upgrades from `d4852355` | Forward, back and forward again, under the earlier client's batch of 400 and simulation of 149 steps. Both finished, the 8 members that were checked were right, and the heads were within 2e-9 m of a fresh run's. `--finalize` past a paused lead. A first gateway at every site in the same stop. Times added to the earlier build's export. Restores given backups of both formats, which kept owners and a revocation |

## Seen and left

After a site's gateways were taken away, `drain NAME` had not ended in 45 s. The old ids of that machine and another had not been forgotten, as [the guide](../docs/gateways.md#setting-up) says to do. With the old ids forgotten, it took 1 s.

## Not tried

Real firewalls, floods, Slurm, the packages, object stores, and the workers' own protocol beyond its greeting.
