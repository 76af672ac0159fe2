//! Unpacking a chunk no further than its description says.
//!
//! `zarrs` believes the sizes within a compressed chunk, and compares them with its shape only afterwards. So a few
//! kilobytes, or one damaged byte, could ask for gigabytes. So each compressor is replaced by one that stops. Those
//! of `numcodecs` that `zarrs` lacks are added in the same way, and so are its [filters].

use std::{
    any::Any,
    borrow::Cow,
    io::Read,
    sync::{Arc, Once},
};

use bzip2::bufread::BzDecoder;
use flate2::bufread::{GzDecoder, ZlibDecoder};
use liblzma::{bufread::XzDecoder, stream::Stream};
use serde_json::{Map, Value};
use zarrs::{
    array::{
        ArrayBytesRaw, BytesPartialDecoderTraits, BytesRepresentation, BytesToBytesCodecTraits, Codec, CodecError,
        CodecMetadataOptions, CodecOptions, CodecTraits, CodecTraitsV3, RecommendedConcurrency,
        codec::{
            BloscCodec, ZstdCodec,
            api::{self, PartialDecoderCapability, PartialEncoderCapability},
        },
    },
    metadata::{Configuration, v2::MetadataV2, v3::MetadataV3},
    plugin::{ExtensionName, PluginCreateError, RuntimePlugin, ZarrVersion},
    storage::{
        StorageError,
        byte_range::{ByteRange, ByteRangeIterator, extract_byte_ranges},
    },
};

use crate::{
    filters::{self, Filter},
    memory,
};

const COMPRESSORS: [&str; 7] = ["blosc", "bz2", "gzip", "lz4", "lzma", "zlib", "zstd"];

/// Blosc and Zstandard come with the codec of `zarrs`, since we write them too.
#[derive(Debug)]
enum Bounded {
    Blosc(Arc<dyn BytesToBytesCodecTraits>),
    Zstd(Arc<dyn BytesToBytesCodecTraits>),
    Bz2,
    Gzip,
    Lz4,
    Lzma,
    Zlib,
    Filter(Filter),
}

/// To be called before an array is opened. These cover all the compressors that `zarrs` is built with.
pub(crate) fn register_codecs() {
    static ONCE: Once = Once::new();
    let is_ours =
        |name: &str| COMPRESSORS.iter().chain(&filters::NAMES).any(|it| *it == name.trim_start_matches("numcodecs."));
    ONCE.call_once(|| {
        api::register_codec_v2(RuntimePlugin::new(is_ours, |it: &MetadataV2| codec(it.id(), it.configuration())));
        api::register_codec_v3(RuntimePlugin::new(is_ours, |it: &MetadataV3| {
            codec(it.name(), &it.configuration().cloned().unwrap_or_default())
        }));
    });
}

fn codec(name: &str, settings: &Map<String, Value>) -> Result<Codec, PluginCreateError> {
    // `numcodecs` words its settings otherwise, or leaves them out. Unpacking needs none.
    let plain = |create: fn(&MetadataV3) -> Result<Codec, PluginCreateError>, usual: Value| {
        let with = |settings: &Map<_, _>| create(&MetadataV3::new_with_configuration(name, settings.clone()));
        match with(settings).or_else(|_| with(usual.as_object().expect("settings are an object")))? {
            Codec::BytesToBytes(plain) => Ok::<_, PluginCreateError>(plain),
            _ => unreachable!("a compressor works on bytes"),
        }
    };
    Ok(Codec::BytesToBytes(Arc::new(match name.trim_start_matches("numcodecs.") {
        "blosc" => {
            let usual = serde_json::json!({ "cname": "lz4", "clevel": 5, "shuffle": "noshuffle", "blocksize": 0 });
            Bounded::Blosc(plain(BloscCodec::create, usual)?)
        }
        "zstd" => Bounded::Zstd(plain(ZstdCodec::create, serde_json::json!({ "level": 0, "checksum": false }))?),
        "bz2" => Bounded::Bz2,
        "gzip" => Bounded::Gzip,
        "lz4" => Bounded::Lz4,
        "lzma" => Bounded::Lzma,
        "zlib" => Bounded::Zlib,
        filter => Bounded::Filter(Filter::new(filter, settings)?),
    })))
}

fn too_long(most: u64) -> CodecError {
    format!("a chunk unpacks to more than the {most} bytes that it should have; it is damaged").into()
}

fn read_at_most(most: u64, unpacker: impl Read) -> Result<Vec<u8>, CodecError> {
    let mut bytes = Vec::new();
    unpacker.take(most + 1).read_to_end(&mut bytes)?;
    if bytes.len() as u64 > most { Err(too_long(most)) } else { Ok(bytes) }
}

impl BytesToBytesCodecTraits for Bounded {
    fn decode<'a>(
        &self,
        packed: ArrayBytesRaw<'a>,
        unpacked: &BytesRepresentation,
        options: &CodecOptions,
    ) -> Result<ArrayBytesRaw<'a>, CodecError> {
        let most = unpacked.size().unwrap_or_else(memory::most_for_one);
        memory::check_one("one chunk", most).map_err(|error| error.to_string())?;
        // One word of the header says how much will be allocated.
        let claims_more =
            |word: usize| packed.as_chunks().0.get(word).is_some_and(|&it| u64::from(u32::from_le_bytes(it)) > most);
        let bytes = match self {
            Self::Blosc(_) if claims_more(1) => return Err(too_long(most)),
            Self::Blosc(plain) => return plain.decode(packed, unpacked, options),
            Self::Zstd(_) => zstd::bulk::decompress(&packed, most as usize)
                .map_err(|why| format!("a chunk does not unpack to the {most} bytes that it should have: {why}"))?,
            Self::Bz2 => read_at_most(most, BzDecoder::new(&*packed))?,
            Self::Gzip => read_at_most(most, GzDecoder::new(&*packed))?,
            Self::Lz4 if claims_more(0) => return Err(too_long(most)),
            Self::Lz4 => lz4_flex::block::decompress_size_prepended(&packed).map_err(|why| why.to_string())?,
            Self::Lzma => {
                let stream = Stream::new_auto_decoder(memory::most_for_one(), 0).map_err(|why| why.to_string())?;
                read_at_most(most, XzDecoder::new_stream(&*packed, stream))?
            }
            Self::Zlib => read_at_most(most, ZlibDecoder::new(&*packed))?,
            Self::Filter(filter) if packed.len() as u64 > filter.stored_length(most) => return Err(too_long(most)),
            Self::Filter(filter) => filter.undo(&packed)?,
        };
        Ok(Cow::Owned(bytes))
    }

    fn partial_decoder(
        self: Arc<Self>,
        packed: Arc<dyn BytesPartialDecoderTraits>,
        unpacked: &BytesRepresentation,
        _: &CodecOptions,
    ) -> Result<Arc<dyn BytesPartialDecoderTraits>, CodecError> {
        Ok(Arc::new(Whole { codec: self, packed, unpacked: *unpacked }))
    }

    fn into_dyn(self: Arc<Self>) -> Arc<dyn BytesToBytesCodecTraits> {
        self
    }

    fn recommended_concurrency(&self, _: &BytesRepresentation) -> Result<RecommendedConcurrency, CodecError> {
        Ok(RecommendedConcurrency::new_maximum(1))
    }

    fn encoded_representation(&self, unpacked: &BytesRepresentation) -> BytesRepresentation {
        // A shard's index is found by its size.
        if let (Self::Filter(filter @ Filter::Checksum { .. }), BytesRepresentation::FixedSize(length)) =
            (self, unpacked)
        {
            return BytesRepresentation::FixedSize(filter.stored_length(*length));
        }
        unpacked.size().map_or(BytesRepresentation::UnboundedSize, |length| {
            BytesRepresentation::BoundedSize(match self {
                Self::Filter(filter) => filter.stored_length(length),
                // None of them adds as much to what it cannot shrink.
                _ => length.saturating_add(length / 8 + 1024),
            })
        })
    }

    fn encode<'a>(&self, bytes: ArrayBytesRaw<'a>, options: &CodecOptions) -> Result<ArrayBytesRaw<'a>, CodecError> {
        match self {
            Self::Blosc(plain) | Self::Zstd(plain) => plain.encode(bytes, options),
            _ => Err("this codec is only read".into()),
        }
    }
}

/// Gives parts of a chunk by unpacking all of it. `zarrs` asks once for everything anyway, and keeps that.
struct Whole {
    codec: Arc<Bounded>,
    packed: Arc<dyn BytesPartialDecoderTraits>,
    unpacked: BytesRepresentation,
}

impl BytesPartialDecoderTraits for Whole {
    fn partial_decode_many(
        &self,
        parts: ByteRangeIterator,
        options: &CodecOptions,
    ) -> Result<Option<Vec<ArrayBytesRaw<'_>>>, CodecError> {
        let Some(packed) = self.packed.decode(options)? else { return Ok(None) };
        let (bytes, parts) = (self.codec.decode(packed, &self.unpacked, options)?, Vec::from_iter(parts));
        Ok(Some(match parts[..] {
            // A chunk may take half of the memory, so there is no room for a copy.
            [ByteRange::FromStart(0, None)] => vec![bytes],
            _ => extract_byte_ranges(&bytes, parts.into_iter())?.into_iter().map(Cow::Owned).collect(),
        }))
    }

    fn exists(&self) -> Result<bool, StorageError> {
        self.packed.exists()
    }

    fn size_held(&self) -> usize {
        self.packed.size_held()
    }

    fn supports_partial_decode(&self) -> bool {
        false
    }
}

impl CodecTraits for Bounded {
    fn as_any(&self) -> &dyn Any {
        self
    }

    fn configuration(&self, _: ZarrVersion, _: &CodecMetadataOptions) -> Option<Configuration> {
        None
    }

    fn partial_decoder_capability(&self) -> PartialDecoderCapability {
        PartialDecoderCapability { partial_read: false, partial_decode: false }
    }

    fn partial_encoder_capability(&self) -> PartialEncoderCapability {
        PartialEncoderCapability { partial_encode: false }
    }
}

/// We write our descriptions ourselves, so `zarrs` needs neither its name nor its settings.
impl ExtensionName for Bounded {
    fn name(&self, _: ZarrVersion) -> Option<Cow<'static, str>> {
        None
    }
}
