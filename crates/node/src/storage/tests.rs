use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use freewheel_model::{BlockId, Hash};
use freewheel_protocol::DatasetId;
use tempfile::tempdir;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use super::*;
use crate::Error;

const AUTHORITY: Hash = Hash([1; 32]);
const SITE: &str = "north";
const STORE: Hash = Hash([2; 32]);

fn open(path: &Path) -> (Arc<Shelf>, UnboundedReceiver<Input>) {
    let (worker, news) = unbounded_channel();
    let folder = Folder::open(path, AUTHORITY, SITE).unwrap().adopt(STORE).unwrap();
    (Arc::new(Shelf::on_disk(folder, worker).unwrap()), news)
}

pub fn blob(block: u32, length: usize) -> (BlobName, Bytes) {
    let bytes: Bytes = (0..length).map(|at| (at % 251) as u8 ^ block as u8).collect();
    (BlobName { dataset: DatasetId(7), block: BlockId(block), hash: Hash::of(&bytes) }, bytes)
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(folder.join("blobs")).unwrap().map(|entry| entry.unwrap().path()).collect();
    files.sort();
    files
}

fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes[100] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn a_restart_keeps_sound_blobs_and_drops_the_rest() {
    let folder = tempdir().unwrap();
    let (shelf, _) = open(folder.path());
    for (name, bytes) in (0..3).map(|block| blob(block, 700_000)) {
        shelf.save(name, bytes).await.unwrap();
    }
    drop(shelf);
    let saved = files(folder.path());
    flip_a_bit(&saved[0]);
    fs::File::options().write(true).open(&saved[1]).unwrap().set_len(4096).unwrap();

    let ((shelf, _), (name, bytes)) = (open(folder.path()), blob(2, 700_000));
    assert_eq!(shelf.holdings(), [name]);
    assert_eq!(shelf.load(name).await.unwrap(), bytes);
    assert_eq!(files(folder.path()), saved[2..]);
}

#[tokio::test]
async fn a_blob_that_rots_is_reported_lost_and_can_be_saved_again() {
    let folder = tempdir().unwrap();
    let ((shelf, mut news), (name, bytes)) = (open(folder.path()), blob(0, 1000));
    shelf.save(name, bytes.clone()).await.unwrap();
    flip_a_bit(&files(folder.path())[0]);

    assert!(matches!(shelf.load(name).await, Err(Refusal::NotFound(_))));
    assert!(matches!((news.try_recv(), news.try_recv()), (Ok(Input::Saved(_)), Ok(Input::Lost(lost))) if lost == name));
    shelf.save(name, bytes.clone()).await.unwrap();
    assert_eq!(shelf.load(name).await.unwrap(), bytes);
}

#[tokio::test]
async fn a_fresh_blob_is_not_read_back_for_the_worker_nor_handed_over_once_deleted() {
    let folder = tempdir().unwrap();
    let ((shelf, mut news), (name, bytes)) = (open(folder.path()), blob(0, 1000));
    let mut loaded = async || {
        shelf.load_for_worker(name).await;
        let last = std::iter::from_fn(|| news.try_recv().ok()).last();
        if let Some(Input::Loaded(_, bytes)) = last { Some(bytes) } else { None }
    };
    shelf.save_fresh(name, bytes.clone().into(), bytes.clone()).await.unwrap();
    assert_eq!(loaded().await.unwrap().as_ptr(), bytes.as_ptr());
    assert!(loaded().await.is_some_and(|read| read == bytes && read.as_ptr() != bytes.as_ptr()));

    shelf.save_fresh(name, bytes.clone().into(), bytes.clone()).await.unwrap();
    drop(shelf.delete(name));
    assert_eq!(loaded().await, None);
}

#[tokio::test]
async fn a_slow_deletion_does_not_remove_a_later_save() {
    let folder = tempdir().unwrap();
    let ((shelf, _), (name, bytes)) = (open(folder.path()), blob(0, 1000));
    shelf.save(name, bytes.clone()).await.unwrap();
    let deletion = shelf.delete(name);
    assert!(!shelf.holds(&name));
    shelf.save(name, bytes.clone()).await.unwrap();
    deletion.await;
    assert_eq!(shelf.load(name).await.unwrap(), bytes);

    shelf.delete(name).await;
    assert!(files(folder.path()).is_empty());
}

#[tokio::test]
async fn the_same_block_in_another_dataset_shares_its_file_unless_that_has_rotted() {
    use std::os::unix::fs::MetadataExt;
    let folder = tempdir().unwrap();
    let ((shelf, _), (name, bytes)) = (open(folder.path()), blob(0, 1000));
    let twin = |dataset| BlobName { dataset: DatasetId(dataset), ..name };
    let links = || files(folder.path()).iter().map(|file| file.metadata().unwrap().nlink()).collect::<Vec<_>>();
    shelf.save(twin(1), bytes.clone()).await.unwrap();
    shelf.save(twin(2), bytes.clone()).await.unwrap();
    assert!(shelf.confirm(twin(3)).await);
    assert_eq!(links(), [3, 3, 3]);

    shelf.delete(twin(1)).await;
    assert_eq!(shelf.load(twin(3)).await.unwrap(), bytes);
    flip_a_bit(&files(folder.path())[0]);
    assert!(!shelf.confirm(twin(4)).await);
    shelf.save(twin(4), bytes.clone()).await.unwrap();
    assert_eq!((links(), shelf.load(twin(4)).await.unwrap()), (vec![2, 2, 1], bytes));
}

/// Saves them all at once.
async fn save_together(shelf: &Arc<Shelf>, blobs: &[(BlobName, Bytes)]) -> Vec<Result<(), Refusal>> {
    let mut saves = tokio::task::JoinSet::new();
    for (shelf, (name, bytes)) in std::iter::repeat(shelf.clone()).zip(blobs.to_vec()) {
        saves.spawn(async move { shelf.save(name, bytes).await });
    }
    saves.join_all().await
}

#[tokio::test]
async fn small_blobs_that_come_together_share_files_and_still_go_one_by_one() {
    use std::{collections::BTreeSet, os::unix::fs::MetadataExt};
    let folder = tempdir().unwrap();
    let in_two_datasets = |block| {
        let (name, bytes) = blob(block, 3000 + 100 * block as usize);
        (BlobName { dataset: DatasetId(u64::from(block % 2)), ..name }, bytes)
    };
    let ((shelf, _), blobs) = (open(folder.path()), Vec::from_iter((0..200).map(in_two_datasets)));
    assert!(save_together(&shelf, &blobs).await.iter().all(Result::is_ok));
    let inodes = |dataset: &str| -> BTreeSet<_> {
        let is_of_it = |path: &&PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with(dataset);
        files(folder.path()).iter().filter(is_of_it).map(|path| path.metadata().unwrap().ino()).collect()
    };
    assert!(inodes("").len() < 100 && inodes("0-").is_disjoint(&inodes("1-")));

    let (deleted, kept) = blobs.split_at(77);
    for (name, _) in deleted {
        shelf.delete(*name).await;
    }
    drop(shelf);
    let (shelf, _) = open(folder.path());
    assert_eq!(shelf.holdings().len(), kept.len());
    for (name, bytes) in kept {
        assert_eq!(shelf.load(*name).await.unwrap(), bytes);
    }
}

#[test]
fn any_flipped_bit_or_cut_in_a_parcel_is_noticed_and_gives_no_wrong_blob() {
    use std::os::unix::fs::FileExt;
    let blobs = [0, 1, 2].map(|block| blob(block, 50)).map(|(name, bytes)| (name, Packed::from(bytes)));
    let mut file = tempfile::tempfile().unwrap();
    parcel::write(&mut file, &blobs).unwrap();
    let sound_blobs = |file: &mut fs::File| {
        let read = |(name, blob): &&(BlobName, Packed)| match parcel::read(file, name.hash) {
            Ok(read) => (read.bytes == blob.bytes).then_some(true).expect("a wrong blob"),
            Err(error) => (error.kind() == std::io::ErrorKind::InvalidData).then_some(false).expect("not damage"),
        };
        blobs.iter().filter(read).count()
    };
    let mut contents = vec![0; file.metadata().unwrap().len() as usize];
    file.read_exact_at(&mut contents, 0).unwrap();
    for (place, &byte) in contents.iter().enumerate() {
        assert_eq!(sound_blobs(&mut file), 3);
        for bit in 0..8 {
            file.write_all_at(&[byte ^ 1 << bit], place as u64).unwrap();
            assert!(if place < 150 { 2..3 } else { 0..3 }.contains(&sound_blobs(&mut file)), "{place} {bit}");
        }
        file.set_len(place as u64).unwrap();
        assert_eq!(sound_blobs(&mut file), 0);
        file.write_all_at(&contents, 0).unwrap();
    }
}

#[test]
fn a_folder_serves_one_worker_of_one_cluster() {
    let folder = tempdir().unwrap();
    let first = open(folder.path());
    assert!(matches!(Folder::open(folder.path(), AUTHORITY, SITE), Err(Error::FolderInUse(_))));
    drop(first);
    // A process that another test is starting holds a copy of every descriptor for a moment, and so the lock too.
    let reopen = |authority| {
        let attempts = std::iter::repeat_with(|| Folder::open(folder.path(), authority, SITE));
        attempts.take(100_000).find(|opened| !matches!(opened, Err(Error::FolderInUse(_)))).unwrap()
    };
    assert!(matches!(reopen(Hash([9; 32])), Err(Error::ForeignFolder(_))));
    assert_eq!(reopen(AUTHORITY).unwrap().store_identity(), Some(STORE));
}

#[test]
fn a_folder_is_closed_to_other_users_even_if_it_was_open() {
    use std::os::unix::fs::PermissionsExt;
    let parent = tempdir().unwrap();
    let (new, old) = (parent.path().join("new"), parent.path().join("old"));
    fs::create_dir(&old).and_then(|()| fs::set_permissions(&old, fs::Permissions::from_mode(0o755))).unwrap();
    for folder in [new, old] {
        open(&folder);
        // The folder may be another user's, who can then still enter it.
        for closed in [folder.join("blobs"), folder] {
            assert_eq!(closed.metadata().unwrap().permissions().mode() & 0o777, 0o700);
        }
    }
}

#[test]
fn a_damaged_label_does_not_keep_a_worker_out() {
    let original = tempdir().unwrap();
    let _open = open(original.path());
    let label = std::fs::read(original.path().join("cluster.json")).unwrap();
    for place in 0..label.len() {
        let (folder, mut damaged) = (tempdir().unwrap(), label.clone());
        damaged[place] ^= 2;
        fs::create_dir(folder.path().join("blobs")).and_then(|()| fs::write(folder.path().join("lock"), "")).unwrap();
        std::fs::write(folder.path().join("cluster.json"), damaged).unwrap();
        assert_eq!(Folder::open(folder.path(), AUTHORITY, SITE).unwrap().store_identity(), None);
    }
}

#[tokio::test]
async fn a_full_disk_says_so_and_loses_nothing() {
    struct Mounted<'a>(&'a Path);
    impl Drop for Mounted<'_> {
        fn drop(&mut self) {
            Command::new("umount").arg("--lazy").arg(self.0).status().ok();
        }
    }
    let folder = tempdir().unwrap();
    let mount = Command::new("mount").args(["-t", "tmpfs", "-o", "size=1m", "tmpfs"]).arg(folder.path()).output();
    if !mount.is_ok_and(|mount| mount.status.success()) {
        return eprintln!("SKIPPED: filling a disk needs the right to mount a small one");
    }
    let _mounted = Mounted(folder.path());
    let ((shelf, mut news), first, second) = (open(folder.path()), blob(0, 600_000), blob(1, 600_000));
    shelf.save(first.0, first.1.clone()).await.unwrap();

    let refusal = shelf.save(second.0, second.1.clone()).await.unwrap_err();
    assert!(refusal.to_string().contains("is full"), "{refusal}");
    assert!(matches!((news.try_recv(), news.try_recv()), (Ok(Input::Saved(_)), Ok(Input::SaveFailed { .. }))));
    assert_eq!((shelf.holdings(), files(folder.path()).len()), (vec![first.0], 1));
    assert_eq!(shelf.load(first.0).await.unwrap(), first.1);

    shelf.delete(first.0).await;
    assert_eq!((shelf.holdings(), files(folder.path()).len()), (vec![], 0));
    // The space is not free while a process that another test is starting still has a copy of the file's descriptor.
    let deadline = Instant::now() + Duration::from_secs(10);
    while let Err(refusal) = shelf.save(second.0, second.1.clone()).await {
        assert!(refusal.to_string().contains("is full") && Instant::now() < deadline, "{refusal}");
    }
}

#[tokio::test]
async fn a_file_that_cannot_be_read_is_kept_until_it_is_read_replaced_or_deleted() {
    let parent = tempdir().unwrap();
    let (folder, away) = (parent.path().join("data"), parent.path().join("away"));
    let ((shelf, mut news), blobs) = (open(&folder), [0, 1, 2].map(|block| blob(block, 1000)));
    for (name, bytes) in &blobs {
        shelf.save(*name, bytes.clone()).await.unwrap();
        news.try_recv().unwrap();
    }
    fs::rename(&folder, &away).unwrap();
    for (name, _) in blobs.iter().chain(&blobs) {
        assert!(shelf.load(*name).await.is_err() && !shelf.holds(name));
        assert!(matches!(news.try_recv(), Ok(Input::Unreadable(told)) if told == *name));
    }
    fs::rename(&away, &folder).unwrap();

    let [read, replaced, deleted] = blobs;
    shelf.recheck(read.0).await;
    assert!(matches!(news.try_recv(), Ok(Input::Saved(told)) if told == read.0));
    // A write that fails leaves the old file.
    let draft = files(&folder)[1].with_extension("part");
    fs::create_dir(&draft).unwrap();
    assert!(shelf.save(replaced.0, replaced.1.clone()).await.is_err());
    fs::remove_dir(draft).unwrap();
    assert_eq!(files(&folder).len(), 3);
    shelf.save(replaced.0, replaced.1.clone()).await.unwrap();
    shelf.delete(deleted.0).await;
    assert_eq!((shelf.holdings(), files(&folder).len()), (vec![read.0, replaced.0], 2));
    assert_eq!(shelf.load(replaced.0).await.unwrap(), replaced.1);
}
