# J69 A dead writer's late request put its values into the next store

Status: fixed

Found by: a trial of what the journal and the manual had admitted.

Tests: `tests/test_claims.py::test_nor_does_it_change_a_value_if_its_writer_is_gone`

**How it showed.** A request to create a chunk was held up, its writer was stopped, and another model was exported to that place. The chunk then arrived where the finished store had none.

**Cause.** An object store has no condition on another key, so a request to create may succeed at any later time.

**Fix.** A chunk is created blank, with only the fill value. Its values replace that very version, once the claim is seen to stand. A late request so adds at most a blank, which reads as no file does.
On a server that ignores conditions a late blank could replace a good chunk, so each process first tries them on a draft, and otherwise writes as before.
To fill every gap at the end was rejected, since most chunks of most flows are empty.

**Cost.** A chunk takes six requests in place of three. `seal --check` names a late blank, and a reader fails on it if the next store's chunks have another size. A server with no conditions has no fence, as before.
