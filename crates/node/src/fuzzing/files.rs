//! Each writes a file as a worker does, has its bytes damaged, and reads it again.

use std::{fs, io::Write};

use bytes::Bytes;
use freewheel_model::{BlockId, Hash, Packed};
use freewheel_protocol::{Backup, BlobName, DatasetId, Mark, Writes};
use tempfile::NamedTempFile;

use crate::{catalog_file, format::FORMAT, storage, storage::label::Label};

/// A replica of the catalog, with these versions.
pub fn catalog_file(versions: &[Writes], damage: impl FnOnce(&[u8]) -> Vec<u8>) -> Option<Backup> {
    let file = damaged(damage, |file| {
        catalog_file::write_title(file, super::CLUSTER, FORMAT)?;
        versions.iter().try_for_each(|writes| file.write_all(&catalog_file::frame(writes, Some(Mark::default()))))
    });
    catalog_file::read(file.path(), |_| true).ok()?
}

/// Each of these blobs, from the file that they share.
pub fn parcel(blobs: &[Bytes], damage: impl FnOnce(&[u8]) -> Vec<u8>) -> Vec<Option<Bytes>> {
    let name = |blob: &Bytes| BlobName { dataset: DatasetId(1), block: BlockId(0), hash: Hash::of(blob) };
    let packed = Vec::from_iter(blobs.iter().map(|blob| (name(blob), Packed::new(blob.clone()))));
    let mut file = damaged(damage, |file| storage::parcel::write(file, &packed));
    packed.iter().map(|(name, _)| storage::parcel::read(file.as_file_mut(), name.hash).ok()?.unpack()).collect()
}

/// `None` if the label is seen to be damaged.
pub fn label_names_its_cluster(damage: impl FnOnce(&[u8]) -> Vec<u8>) -> Option<bool> {
    let [authority, store, folder] = [1, 2, 3].map(|byte| Hash([byte; 32]));
    let label = Label::new(FORMAT, authority, store, Some("north")).of_folder(Some(folder));
    let read = Label::parse(&damage(&serde_json::to_vec(&label).expect("it has a JSON form")))?;
    Some(read == label)
}

fn damaged(
    damage: impl FnOnce(&[u8]) -> Vec<u8>,
    write: impl FnOnce(&mut fs::File) -> std::io::Result<()>,
) -> NamedTempFile {
    let written = NamedTempFile::new().and_then(|mut file| {
        write(file.as_file_mut())?;
        fs::write(&file, damage(&fs::read(&file)?)).map(|()| file)
    });
    written.expect("the temporary folder can be written")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_not_damaged_is_read() {
        let blob = Bytes::from("blob");
        let backup = catalog_file(&[vec![("key".into(), Some(blob.clone()))]], <[u8]>::to_vec);
        assert_eq!(backup.unwrap().entries["key"], blob);
        assert_eq!(parcel(std::slice::from_ref(&blob), <[u8]>::to_vec), [Some(blob)]);
        assert_eq!(label_names_its_cluster(<[u8]>::to_vec), Some(true));
    }
}
