//! Unpacking a chunk no further than its description says.
//!
//! `zarrs` believes the sizes within a compressed chunk, and compares them with its shape only afterwards. So a few
//! kilobytes, or one damaged byte, could ask for gigabytes. Each of its compressors is therefore wrapped in one that stops.

use std::{
    any::Any,
    borrow::Cow,
    io::Read,
    sync::{Arc, Once},
};

use flate2::bufread::{GzDecoder, ZlibDecoder};
use zarrs::{
    array::{
        ArrayBytesRaw, BytesPartialDecoderTraits, BytesRepresentation, BytesToBytesCodecTraits, Codec, CodecError,
        CodecMetadataOptions, CodecOptions, CodecTraits, CodecTraitsV2, CodecTraitsV3, RecommendedConcurrency,
        codec::{
            BloscCodec, GzipCodec, ZlibCodec, ZstdCodec,
            api::{self, PartialDecoderCapability, PartialEncoderCapability},
        },
    },
    metadata::Configuration,
    plugin::{ExtensionAliasesV2, ExtensionAliasesV3, ExtensionName, RuntimePlugin, ZarrVersion},
    storage::{
        StorageError,
        byte_range::{ByteRange, ByteRangeIterator, extract_byte_ranges},
    },
};

use crate::memory;

#[derive(Clone, Copy, Debug)]
enum Format {
    Blosc,
    Gzip,
    Zlib,
    Zstd,
}

#[derive(Debug)]
struct Bounded {
    format: Format,
    plain: Arc<dyn BytesToBytesCodecTraits>,
}

/// To be called before an array is opened. These are all the compressors that `zarrs` is built with.
pub(crate) fn bound_compressors() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        bound::<BloscCodec>(Format::Blosc);
        bound::<GzipCodec>(Format::Gzip);
        bound::<ZlibCodec>(Format::Zlib);
        bound::<ZstdCodec>(Format::Zstd);
    });
}

fn bound<C: CodecTraitsV2 + CodecTraitsV3 + ExtensionAliasesV2 + ExtensionAliasesV3 + 'static>(format: Format) {
    let wrap = move |codec| match codec {
        Codec::BytesToBytes(plain) => Codec::BytesToBytes(Arc::new(Bounded { format, plain })),
        other => other,
    };
    api::register_codec_v2(RuntimePlugin::new(C::matches_name_v2, move |it| {
        <C as CodecTraitsV2>::create(it).map(wrap)
    }));
    api::register_codec_v3(RuntimePlugin::new(C::matches_name_v3, move |it| {
        <C as CodecTraitsV3>::create(it).map(wrap)
    }));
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
        let bytes = match self.format {
            Format::Gzip => read_at_most(most, GzDecoder::new(&*packed))?,
            Format::Zlib => read_at_most(most, ZlibDecoder::new(&*packed))?,
            Format::Zstd => zstd::bulk::decompress(&packed, most as usize)
                .map_err(|why| format!("a chunk does not unpack to the {most} bytes that it should have: {why}"))?,
            // The second word of its header is what will be allocated.
            Format::Blosc => match packed.as_chunks().0.get(1).map(|&word| u32::from_le_bytes(word)) {
                Some(length) if u64::from(length) > most => return Err(too_long(most)),
                _ => return self.plain.decode(packed, unpacked, options),
            },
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

    fn recommended_concurrency(&self, unpacked: &BytesRepresentation) -> Result<RecommendedConcurrency, CodecError> {
        self.plain.recommended_concurrency(unpacked)
    }

    fn encoded_representation(&self, unpacked: &BytesRepresentation) -> BytesRepresentation {
        self.plain.encoded_representation(unpacked)
    }

    fn encode<'a>(&self, bytes: ArrayBytesRaw<'a>, options: &CodecOptions) -> Result<ArrayBytesRaw<'a>, CodecError> {
        self.plain.encode(bytes, options)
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

    fn configuration(&self, version: ZarrVersion, options: &CodecMetadataOptions) -> Option<Configuration> {
        self.plain.configuration(version, options)
    }

    fn partial_decoder_capability(&self) -> PartialDecoderCapability {
        self.plain.partial_decoder_capability()
    }

    fn partial_encoder_capability(&self) -> PartialEncoderCapability {
        self.plain.partial_encoder_capability()
    }
}

impl ExtensionName for Bounded {
    fn name(&self, version: ZarrVersion) -> Option<Cow<'static, str>> {
        self.plain.name(version)
    }
}
