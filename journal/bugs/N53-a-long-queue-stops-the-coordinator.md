# N53 A long queue stopped every coordinator

Status: fixed

Found by: not recorded.

Tests: `tests/test_space_in_etcd.py::test_with_the_queue_full_a_coordinator_takes_office_and_the_work_goes_on`

**How it showed.** With 1,500 jobs queued on one model, two submissions in three timed out, and the coordinator lost its office again and again. After a restart of all workers, a small job of high priority had no answer either.
No fault is needed, and a hundred batches queue as many.

**Cause.** At every step the coordinator searched the whole queue once for each job in it (`coordinator/queue.rs`). And nothing but etcd's quota limited the queue.

**Fix.** Jobs that differ only in age wait in one line, and only the head of each line is weighed. The queue has 5,000 places, of which a running batch or simulation takes up to 16. Beyond that, new work is refused with the reason.

**Cost.** The limit is new. A step still takes time in proportion to the queue.

**Attempt to break it.** An independent review filled the queue with batches of low priority. A job of high priority was then refused too, so a flood could keep out the night's job. Jobs of normal priority now have 100 places more, and those of high priority 200.
A batch or a simulation has none of those, whatever its priority. Repeats of a queued job and of a running batch were answered, the batches that had places went on submitting, and a cancelled one gave its places back. The test now asks for each of these.
It still takes 25 to 60 s on a loaded machine, nearly all of it to queue 5,000 jobs. With 1,400 jobs queued on as many models, every submission was answered within 5 s, and an urgent job was certified 7 s after all workers were killed. More models were not tried.
A second review filled it likewise, and then sent 130 jobs of each priority, 16 at a time. None of the low ones was taken, 92 of the normal and 100 of the high.
