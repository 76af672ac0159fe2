# Hundreds of small machines

**The problem.** No job had run on over 63 real machines. On hundreds with two cores each, the first worker to start would lead its site, usually beside etcd, and several rules had been set for 18 machines a site.

*Simulated* figures are single runs of the forecast, on a crowded machine, with the protocol optimised less than in a release.
*Mid-size* is `--workers 132 --cores-a-machine 2 --wetland --blocks 1440 --side 13000 --shrink 20.5`, from zero with the set-up kept. Its calm night takes 7.7 s.

| Change | Why | By itself |
| --- | --- | --- |
| Among 16 members, heirs rank by threads, up to four, and then by having no etcd member. An idle lead makes way for a better heir | etcd's leadership follows the coordinator, so one machine took both with it | Simulated on 27 machines, losing the coordinator costs 1.27 times a calm night, and 1.40 with etcd's leader |
| Among 32 members, a lead that is merely slow gives up its seat | Relaying takes half a core there | Mid-size, a lead at a fifth costs 1.25 times a calm night, for 1.73. At nine machines a site it gained nothing, so those keep the old rule |
| Among 32 hosts, relief acts from 10 blocks each, and not 32 | The default cut gives 216 machines 27 each | Mid-size, a host at half speed takes the night to 7.7 s, for 9.0 |
| In a job, silence is suspicious after 1 s or four beats, and a lead's after 1.5 s, unless answers have been slow | At 256 members these took 1.5 and 3.5 s | Only in the simulator, at 320 members. No real site that large has run it |
| Workers that wait for `init` ask etcd ever less often | 768 would ask 3,800 times a second | Not measured |

## The forecast

Two billion cells in 4,320 blocks, on machines of two cores, before most of those changes.

| Machines | Night | Seconds | Sweeps | The busiest lead's thread |
| --- | --- | --- | --- | --- |
| 216 | Cold; warm | 19.2; 7.3 | 50; 20 | 57%; 77% |
| 768 | From zero, with the set-up kept | 6.5 | 73 | 92% |

At 768 the time goes to crossings and to the upper tiers, and rings arrive 76 ms old for 45. A second relay was not built.

## 216 real machines

The province by `bench/fleet`, on `e7bd37eb`, which had the first and third of those changes. Each site had three machines of 8 cores and 69 of 2. Single runs.

| Seconds | Cold | Nights from the last | An ordinary machine is destroyed | A lead is |
| --- | --- | --- | --- | --- |
| 216 machines | 16.9 | 13.3, 13.3, 11.6 | 13.3 | **28.5** |

The forecast had foretold about 1.1 times a calm night for the lead. It has no TCP, and so no cold link on which [repeated letters could starve the rings](bugs/N1036-a-new-leads-link-carries-no-rings.md).

## Faults, simulated

On 27 machines of 4 cores, from zero with the set-up kept, and before the changes below. The calm night takes 6.4 s.

| Times the calm night | | Mark |
| --- | --- | --- |
| A lead falls silent | 1.29, 1.25 | 1.3 |
| It gets a fifth of its processor | 1.31 | 1.3 |
| It is five times slower, and its vitals do not show it | 1.14 | 1.3 |
| The coordinator falls silent; with etcd's leader | 1.27; 1.40 | 1.3 |
| A worker does, during the last snapshot | 1.32 | 1.3 |
| The worst of 30 nights of weather; of 31 others, after those changes | 1.62; **1.77** | 1.5 |

The two worst of the 30 were N1035, and now take 1.2. The worst of the 31 had two slow machines, and one held the last snapshot for 2.5 s before it was given up. The next worst took 1.40.
No change was aimed at the first five rows. Earlier pages have higher figures for warm nights, which are shorter.

## Relief on real ground

On 54 real machines, relief began some 550 of 3,888 blocks on a second host in each of two nights. Their set-up and settling took 2,000 to 2,700 thread-seconds, a tenth of the job, and the givers then finished long before the takers.

- **It also moved blocks that it had not chosen** ([N1035](bugs/N1035-relief-moves-every-block-that-is-away-from-home.md)).
- **A pace on hard ground does not last.** One host's sweeps took 179, 342 and 201 ms in three successive spans of ten seconds. Of the six slowest hosts at the first look, two were among them at the second.
  So where standbys are cold, a host is now judged by the better of its last two paces. We tried the quickest quarter and tenth of each host's sweeps on the logs, and those wandered as much.

Neither change has run on a fleet.

## What is left

- A host that is slow from a night's start holds up the first sweep of all. Such nights take up to 1.5 times a calm one.
- A host that turns slow during the last snapshot is waited for too long.
- A thousand processes on one machine are bound by its processors: 544 processor seconds on 32 cores.
