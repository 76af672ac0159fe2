# The start and the end of a night

**The problem.** At full size a warm night [waited 3.7 s for its first sweep, and took 4.3 s after its last call](where-the-time-goes.md#the-province), of 17.

*Simulated* figures are single runs of `bench/nights --warm --early-rtol 1e-8 --workers 27 --blocks 1080 --side 8200 --network-mb-s 140`. Its calm night varies by 0.1 s.
It has half of a real machine's result to send, no slow start, and cores that never hinder each other. So it shows that a rule works, and little of what that gains.

## The start

| Change | Why | By itself |
| --- | --- | --- |
| **The upper tiers resume.** A middle block or a top goes on with the last night's shares, until each child has a new one | One late block held all | In the simulator, blocks sweep while one machine stalls for 2 s. They made no sweep before |
| A block of 100,000 rows or more keeps its result in memory | Each machine read, hashed and unpacked 260 MB as the night began, and the forcing's writes queued behind that | Not timed alone. An idle worker holds 8 bytes a cell more, and the peak is the same. It also writes that copy again if its disk's has rotted |
| A forcing is used once it is made | A block waited for its sync | In the simulator, blocks sweep while no disk syncs |
| Spares wait within a site while a job starts or ends | They took 120 to 160 MB/s of each machine | Not timed |

On the 54 machines, three warm nights with these changes had swept on half of the machines after 1.3 to 1.6 s, and on all after 1.8 to 3.7. Other fleets had taken 2.1 to 3.8 s, and 3.5 to 8.2.
Those nights ended 1.8 to 3.0 s after their calls, without bases. They were acknowledged 1.8 to 3.3 s after their orders, and the client had waited 0.9 s before the order, which we did not trace.
Machines still sent 130 to 185 MB/s as each began. We took that for spares, but it is [the forcing](ten-billion-cells.md#cheaper-nights).

Simulated, with all but the last, the median block first sweeps at 0.88 s for 1.09, and the night takes 5.70 s for 5.87.

A nonlinear share is a residual at stated coarse values. So an old one is just that of a block whose forcing has yet to change, and needs no special care.
A block beside one that has not begun stops after six sweeps, so that it does not blame its own ground.
A linear system's tiers do not resume, since its shares depend on how each run splits its guess. Nor does anything resume if another job has used the set-up since.

## The end

| Change | Why | By itself |
| --- | --- | --- |
| **A base.** A block within a factor of 100 of its aim sends its mirror 30 bits of each value. The frozen values go as a difference from that | 260 MB through 140 MB/s take 1.9 s, and a slow machine's twice that | In the lab, at 12 million cells and a factor of 40, every block's difference went, in 36% of the bytes. Simulated, the receipts come with the tallies, and not 0.25 s later |
| A frozen block rests for 15 of its worker's rounds | Sweeps took half of the cores from packing, sending and tallying | Simulated, no sweeps follow the freeze. The gain needs real cores |
| A late copy is not sent elsewhere while its sender is still busy with others | The lead takes the last sixteenth for late. Those are the slowest sender's, which was then asked to send them twice | By reading: machines sent 308 MB for a result of 260 |

The base lives in the transport, and the mirror checks the sum against the blob's hash. So receipts, disks and the certificate know nothing of it.
It costs a copy of the values, two more packings and three unpackings, and 3 bytes a cell on each side. On a quick network it can only lose, so a worker whose round takes under 80 ms sends none.

| Not built | Why |
| --- | --- |
| The last night's result as the base | Heads move by centimetres between nights, which leaves all but a few bits |
| Storing the base, and the difference beside it | It would halve the writing too. But a blob would then be two files, for every reader, repair and scrub |

## Relief on real ground

At two billion real cells, setting blocks up and settling them took a third of all computing, and most of it once nearly all blocks rested. We blamed the pace, which misjudges blocks whose sweeps differ fivefold.
But only some 600 blocks ever had a second host. Each move [made all other hot standbys begin again](bugs/N970-a-move-restarts-every-hot-standby.md), so the same moves were tried for 110 s.

Beside that mend, a block now gets a hot standby only while its residual is 300 times its aim, and loses it at 3 times. A standby must make all of the block's sweeps again, which late in a job gains nothing.
A relieved host also keeps only its share of the second copies. Simulated, a worker that turns five times slower costs 1.06 times the calm night, for 1.32 in one run before. None of this has run on a fleet.

## Memory

**Standbys for the upper tiers alone do not do.** Simulated, a killed worker then costs 1.50 times the calm night, for 1.12, and one that turns five times slower 1.35.
So blocks keep theirs, within three quarters of a worker's memory as before. But a warm one now stops at its set-up. It used to start too, and so held an iterate, slopes and a right-hand side that it never used.
A block also drops its guess once its neighbours have started, which takes 8 bytes a cell off the peak.

## Faults

| Simulated, times the calm night | | Mark |
| --- | --- | --- |
| A worker is killed | 1.12 | 1.15 |
| A lead falls silent | 1.36; 1.29 on 54 machines, cold | 1.3 |
| The coordinator does, with etcd's leader | 1.57 | 1.3 |
| A worker does, during the last snapshot | 1.45 | 1.3 |
