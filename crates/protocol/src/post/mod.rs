pub const MAX_FRAME_BYTES: usize = 128 << 10;

pub(crate) fn encode<T: serde::Serialize>(value: &T) -> bytes::Bytes {
    postcard::to_stdvec(value).expect("messages have a binary form").into()
}
