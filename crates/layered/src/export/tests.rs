//! The moments at which a rival or a late writer could come between, staged one by one in a folder.

use std::{cell::Cell, fs};

use freewheel_model::Hash;

use super::{HEAD, Record, claim::Claim};

const MINE: Hash = Hash([1; 32]);
const THEIRS: Hash = Hash([2; 32]);

fn stake(store: &str, token: Hash) -> Claim {
    Claim::stake(store, (token, None), &[], |_| Ok(None), || Ok(())).unwrap()
}

fn nothing() -> Record {
    Record::default()
}

#[test]
fn a_rival_that_comes_after_the_place_was_found_empty_keeps_it() {
    let folder = tempfile::tempdir().unwrap();
    let (store, nonce) = (folder.path().to_str().unwrap(), Cell::new(0));
    let late = Claim::stake(
        store,
        (MINE, None),
        &[],
        |_| Ok(None),
        || {
            nonce.set(stake(store, THEIRS).nonce);
            Ok(())
        },
    );
    assert!(late.is_err());
    assert_eq!(stake(store, THEIRS).nonce, nonce.get());
}

#[test]
fn a_writer_that_sleeps_after_it_has_seen_its_claim_writes_nothing_in_the_next_store() {
    let folder = tempfile::tempdir().unwrap();
    let store = folder.path().to_str().unwrap();
    let late = stake(store, MINE);
    let written = late.write_while(HEAD, "c/0", "late".into(), None, || {
        let stands = late.stands()?;
        if stands {
            fs::read_dir(store).unwrap().for_each(|file| fs::remove_file(file.unwrap().path()).unwrap());
            stake(store, THEIRS).write(HEAD, "c/0", "theirs")?;
        }
        Ok(stands)
    });
    assert!(written.is_err());
    assert_eq!(fs::read(folder.path().join("head/c/0")).unwrap(), b"theirs");
}

#[test]
fn a_state_is_taken_over_and_its_earlier_writers_are_fenced_off() {
    let folder = tempfile::tempdir().unwrap();
    let (claim, [earlier, later]) = (stake(folder.path().to_str().unwrap(), MINE), [Hash([3; 32]), Hash([4; 32])]);
    assert!(claim.open_state(0, earlier).unwrap());
    let written = claim.write_while(HEAD, "c/0", "earlier".into(), None, || {
        let is_writing = claim.is_writing(0, earlier)?;
        assert!(claim.open_state(0, later)?);
        Ok(is_writing)
    });
    assert!(written.is_err() && !folder.path().join("head/c/0").exists());
    assert!(claim.record_state(0, earlier, nothing()).is_err());
    claim.record_state(0, later, nothing()).unwrap();
    assert!(claim.open_state(0, later).unwrap() && claim.state(0).unwrap().unwrap().record.is_some());
}

#[test]
fn a_store_is_finished_with_a_state_or_that_is_taken_over_and_never_both() {
    let folder = tempfile::tempdir().unwrap();
    let (claim, [earlier, later]) = (stake(folder.path().to_str().unwrap(), MINE), [Hash([3; 32]), Hash([4; 32])]);
    let finish = |vector| claim.finish(serde_json::json!({}), (HEAD, MINE), &[vector]);
    assert!(claim.open_state(0, earlier).unwrap());
    claim.record_state(0, earlier, nothing()).unwrap();
    assert!(claim.open_state(0, later).unwrap());
    assert!(finish(earlier).is_err() && !claim.is_finished().unwrap());
    claim.record_state(0, later, nothing()).unwrap();
    finish(later).unwrap();
    assert!(!claim.open_state(0, earlier).unwrap() && claim.is_writing(0, later).unwrap());
}
