//! GeoTIFF, north up, with a named band for each time, variable, system and layer.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
};

use freewheel_model::Result;
use tiff::{
    TiffResult,
    encoder::{TiffEncoder, TiffKind, TiffKindBig, TiffKindStandard},
    tags::Tag,
};

use super::{Sheet, States};
use crate::{
    invalid,
    projection::System,
    results::{Frame, Variable},
};

const STRIP_VALUES: usize = 1 << 15;
const MODEL_TYPE: u16 = 1024;
const RASTER_TYPE: u16 = 1025;
const GEOGRAPHIC_CRS: u16 = 2048;
const PROJECTED_CRS: u16 = 3072;
const CITATION: u16 = 3073;
const USER_DEFINED: u16 = 32767;
const GDAL_METADATA: Tag = Tag::Unknown(42112);

pub(super) fn check(frame: &Frame) -> Result<()> {
    if !frame.is_even(0) || !frame.is_even(1) {
        Err(invalid!(
            "a GeoTIFF's cells are all of one size, and these are not; write NetCDF, or a window where they are"
        ))
    } else if frame.projection.is_some() && frame.crs().is_none() {
        Err(invalid!(
            "a GeoTIFF needs the projection as an attribute crs_wkt, which `rio.write_crs` adds; or write NetCDF"
        ))
    } else {
        Ok(())
    }
}

pub(super) fn write(
    sheet: &Sheet,
    variables: &[Variable],
    mut file: BufWriter<File>,
    states: States,
) -> io::Result<()> {
    let count = |&it: &Variable| sheet.frame.dimensions(it, &sheet.when).iter().map(|it| it.1 as u64).product::<u64>();
    let values: u64 = variables.iter().map(count).sum();
    if values / sheet.window.area() > u16::MAX.into() {
        return Err(io::Error::other("a GeoTIFF has at most 65,535 bands; choose fewer variables or times"));
    }
    // Not every GIS reads BigTIFF.
    match values * 8 < 4_000_000_000 {
        true => encode::<TiffKindStandard>(sheet, variables, &mut file, states),
        false => encode::<TiffKindBig>(sheet, variables, &mut file, states),
    }
    .map_err(io::Error::other)?;
    file.flush()
}

fn encode<K: TiffKind>(
    sheet: &Sheet,
    variables: &[Variable],
    file: &mut BufWriter<File>,
    states: States,
) -> TiffResult<()> {
    let (frame, mut encoder) = (&sheet.frame, TiffEncoder::<_, K>::new_generic(file)?);
    let ([rows, columns], [flips_y, flips_x]) = (frame.centres.each_ref().map(Vec::len), frame.flips());
    let (mut image, strip_rows) = (encoder.image_directory()?, STRIP_VALUES.div_ceil(columns).min(rows));
    let (mut offsets, mut lengths, mut bands, times) =
        (Vec::new(), Vec::new(), Vec::new(), frame.times_of(&sheet.when));
    let timetable = frame.timetable();
    for (at, state) in states.enumerate() {
        for (variable, system) in
            variables.iter().flat_map(|&it| sheet.systems(it).into_iter().map(move |system| (it, system)))
        {
            let mut values = sheet.paint(&state, variable, system.map(|it| it.0));
            for (band, layer) in values.chunks_mut(rows * columns).zip(&frame.layers) {
                if flips_y {
                    band.reverse();
                }
                band.chunks_mut(columns).filter(|_| flips_x != flips_y).for_each(<[f64]>::reverse);
                for strip in band.chunks(strip_rows * columns) {
                    offsets.push(K::convert_offset(image.write_data(strip)?)?);
                    lengths.push(K::convert_offset(size_of_val(strip) as u64)?);
                }
                let mut name = vec![variable.name().to_owned()];
                name.extend(system.map(|(_, name)| name.to_owned()));
                name.extend(variable.has_layers().then(|| format!("layer {layer}")));
                name.extend(times.get(at).map(|&time| format!("time {}", timetable.moment(time))));
                bands.push(name.join(", "));
            }
        }
    }
    let each = |value: u16| vec![value; bands.len()];
    for (tag, length) in [(Tag::ImageWidth, columns), (Tag::ImageLength, rows), (Tag::RowsPerStrip, strip_rows)] {
        image.write_tag(tag, length as u32)?;
    }
    // No compression, shades of grey, one band after another, and doubles.
    image.write_tag(Tag::Compression, 1_u16)?;
    image.write_tag(Tag::PhotometricInterpretation, 1_u16)?;
    image.write_tag(Tag::PlanarConfiguration, 2_u16)?;
    image.write_tag(Tag::SampleFormat, &each(3)[..])?;
    image.write_tag(Tag::BitsPerSample, &each(64)[..])?;
    image.write_tag(Tag::SamplesPerPixel, bands.len() as u16)?;
    if bands.len() > 1 {
        image.write_tag(Tag::ExtraSamples, &each(0)[1..])?;
    }
    image.write_tag(Tag::StripOffsets, K::convert_slice(&offsets))?;
    image.write_tag(Tag::StripByteCounts, K::convert_slice(&lengths))?;

    let [height, width] = [0, 1].map(|axis| frame.widths(axis)[0]);
    let corner = [0.0, 0.0, 0.0, frame.lower_edge(1), frame.lower_edge(0) + rows as f64 * height, 0.0];
    image.write_tag(Tag::ModelPixelScaleTag, &[width, height, 0.0][..])?;
    image.write_tag(Tag::ModelTiepointTag, &corner[..])?;
    if let Some(crs) = frame.crs() {
        // GDAL and ArcGIS read any well-known text from a citation that begins so.
        let citation =
            format!("ESRI PE String = {}|", crs.replace(|it: char| !it.is_ascii() || "|\0".contains(it), "_"));
        let code = System::of_text(crs).code.and_then(|code| code.try_into().ok()).filter(|&code| code < USER_DEFINED);
        let (model, key) = match (code, frame.is_geographic) {
            (Some(code), true) => (2, [GEOGRAPHIC_CRS, 0, 1, code]),
            (Some(code), false) => (1, [PROJECTED_CRS, 0, 1, code]),
            (None, _) => (USER_DEFINED, [CITATION, Tag::GeoAsciiParamsTag.to_u16(), citation.len().try_into()?, 0]),
        };
        image.write_tag(
            Tag::GeoKeyDirectoryTag,
            [[1, 1, 0, 3], [MODEL_TYPE, 0, 1, model], [RASTER_TYPE, 0, 1, 1], key].as_flattened(),
        )?;
        if model == USER_DEFINED {
            image.write_tag(Tag::GeoAsciiParamsTag, &citation[..])?;
        }
    }
    image.write_tag(GDAL_METADATA, &descriptions(&bands)[..])?;
    image.write_tag(Tag::GdalNodata, "nan")?;
    image.finish()
}

/// As GDAL keeps them: in XML, and escaped twice. A tag holds only ASCII.
fn descriptions(bands: &[String]) -> String {
    let escape = |it: char| match it {
        ' '..='~' if !"&<>\"".contains(it) => it.to_string(),
        _ => format!("&amp;#{};", u32::from(it)),
    };
    let item = |(at, name): (usize, &String)| {
        format!(
            r#"<Item name="DESCRIPTION" sample="{at}" role="description">{}</Item>"#,
            String::from_iter(name.chars().map(escape))
        )
    };
    format!("<GDALMetadata>{}</GDALMetadata>", String::from_iter(bands.iter().enumerate().map(item)))
}
