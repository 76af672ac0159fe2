# N767 A night is sometimes not admitted for a minute

Status: open

Found by: the promise check and the timing of `b0c40738`.

Tests: none. It showed in `bench/audit lost-etcd --seed 27013103`, which broke promise S12, and it seems also in 1 run of 3 of `bench/nightly --model province --physics table --workers 6 --threads 4 --seed 27013190`.

**How it shows.** In the promise check, 155 s after the last restore, four of six `submit --stresses --from-job last` were told "may yet submit" every 4 s, and gave up after 62 s. All four had asked the same worker, and started from archived results. One went through at once when two sites' leads were replaced. Just after that restore two other nights had waited as long, and were admitted when they were sent again. Nothing was lost or wrong.

In the timing, with no fault, the next night took 68 s, of which the job ran 3.2. Each link carried 16 times its usual bytes, as if the night had been sent again every 4 s. Its logs were not kept, so it may be another bug.

**Cause.** Not known. A draft is admitted once every site's lead gives receipts for what it needs, and by the replaced leads one of them did not. It is not known whether this is new: no change since `f80abde8` is in the code of admission, and 13 runs of the check on that build were clean.

**Tried.** Only reading.
