//! What the text of an attribute `units` means.
//!
//! The grammar is that of UDUNITS, as in `kg m-2 s-1` and `l/m2/d`, with what modellers write besides: `mmday-1`,
//! `metres a day` and `m above NAP`.

use crate::calendar::DAY;

/// The powers of length and of time.
pub(crate) type Powers = [i32; 2];

pub(crate) const LENGTH: Powers = [1, 0];
pub(crate) const TIME: Powers = [0, 1];

/// Each unit's length in metres and time in seconds, their powers, and its spellings in the singular. Weather services
/// give a litre of water as a kilogram.
const UNITS: &[([f64; 2], Powers, &[&str])] = &[
    ([1.0, 1.0], LENGTH, &["m", "meter", "metre"]),
    ([1e-3, 1.0], LENGTH, &["mm", "millimeter", "millimetre"]),
    ([1e-2, 1.0], LENGTH, &["cm", "centimeter", "centimetre"]),
    ([0.1, 1.0], LENGTH, &["dm", "decimeter", "decimetre"]),
    ([1e3, 1.0], LENGTH, &["km", "kilometer", "kilometre"]),
    ([0.3048, 1.0], LENGTH, &["ft", "foot", "feet", "ftus"]),
    ([0.0254, 1.0], LENGTH, &["in", "inch", "inches"]),
    ([63.6, 1.0], [2, 0], &["acre"]),
    ([0.1, 1.0], [3, 0], &["l", "liter", "litre", "kg", "kilogram"]),
    ([10.0, 1.0], [3, 0], &["ml", "megaliter", "megalitre"]),
    ([0.156, 1.0], [3, 0], &["gal", "gallon"]),
    ([15.6, 1.0], [3, 0], &["mgal"]),
    ([0.3048, 1.0], [3, -1], &["cfs"]),
    ([0.3048, DAY], [3, -1], &["cfd"]),
    ([0.156, 60.0], [3, -1], &["gpm"]),
    ([0.156, DAY], [3, -1], &["gpd"]),
    ([15.6, DAY], [3, -1], &["mgd"]),
    ([1.0, 1e-9], TIME, &["ns", "nanosecond"]),
    ([1.0, 1e-6], TIME, &["usec", "microsec", "microsecond"]),
    ([1.0, 1e-3], TIME, &["ms", "msec", "millisec", "millisecond"]),
    ([1.0, 1.0], TIME, &["s", "sec", "second"]),
    ([1.0, 60.0], TIME, &["min", "minute"]),
    ([1.0, 3600.0], TIME, &["h", "hr", "hour"]),
    ([1.0, DAY], TIME, &["d", "day"]),
    ([1.0, 7.0 * DAY], TIME, &["wk", "week"]),
    ([1.0, 30.0 * DAY], TIME, &["month"]),
    ([1.0, 365.0 * DAY], TIME, &["a", "y", "yr", "year", "annum"]),
];

/// These are written on to a length, as in `masl`, or stand alone.
const DATUMS: [&str; 10] = ["asl", "amsl", "msl", "aod", "od", "ahd", "nap", "taw", "nn", "nhn"];
/// These say that the unit is the model's, whichever that is. Only their letters are given: `L3/T` is `lt`.
const PLACEHOLDERS: [&str; 9] =
    ["lt", "t", "length", "time", "lengthtime", "none", "unknown", "undefined", "dimensionless"];
/// All that may follow the unit of a quantity which has no datum.
const IDLE_WORDS: &str = "mean average horizontal vertical of water annual yearly monthly weekly daily hourly";
/// A datum may have any name, but these make it a depth, a multiple or a logarithm.
const NO_DATUMS: &str = "below beneath under down depth ground agl bgl bgs bls bsl gok mv x times log ln";
/// These give a time to a rate that is stated as a plain length.
const PERIODS: &str = "annual annually annum yearly monthly weekly daily hourly pa total";
const LONGEST_TEXT: usize = 200;

/// The unit of length and that of time, as far as they are stated. A volume counts as the side of its cube.
pub(crate) type Sizes = [Option<f64>; 2];

/// `None` unless the text is understood, as the unit of a quantity with these powers.
pub(crate) fn sizes(text: &str, powers: Powers) -> Option<Sizes> {
    let letters = text.replace(|it: char| !it.is_alphabetic(), "");
    if ["", "-", "1", "[-]"].contains(&text.trim())
        || letters == "L"
        || PLACEHOLDERS.iter().chain(&DATUMS).any(|it| letters.eq_ignore_ascii_case(it))
    {
        return Some([None; 2]);
    }
    let plain = |it| "⁻−¹²³".chars().zip("--123".chars()).find(|(raised, _)| *raised == it).map_or(it, |pair| pair.1);
    let text = String::from_iter(text.chars().take(LONGEST_TEXT).map(plain)).to_lowercase();
    let text = text
        .replace(" ** ", "")
        .replace("**", "")
        .replace(['^', '{', '}'], "")
        .replace(" a ", "/")
        .replace(" p.a.", "/a");
    // A rate in plain `m` leaves its time unstated.
    let is_bare = !text.contains('/') && !text.contains("per") && !text.contains("-1") && !mentions(&text, PERIODS);
    product(&text, powers, false)
        .or_else(|| product(text.split_once("in ")?.1, powers, false))
        .or_else(|| product(&text, LENGTH, true).filter(|_| is_bare && powers != TIME))
}

/// Of the longest run of terms, from the first, that has these powers. What follows is a remark, such as a datum.
fn product(text: &str, wanted: Powers, needs_every_term: bool) -> Option<Sizes> {
    let (mut rest, mut found) = (text, None);
    let (mut sizes, mut powers) = ([1.0_f64; 2], [0; 2]);
    // The first two are for the next unit, and the last for all within brackets.
    let (mut factor, mut power, mut sign) = (1.0, 1, 1);
    while let Some(next) = rest.chars().next() {
        if next.is_ascii_digit() {
            let number: f64 = leading(&mut rest)?;
            factor *= number.powi(leading::<i8>(&mut rest).unwrap_or(1).into());
        } else if next.is_alphabetic() {
            let word;
            (word, rest) = rest.split_at(rest.find(|it: char| !it.is_alphabetic()).unwrap_or(rest.len()));
            let exponent = leading::<i8>(&mut rest).unwrap_or(1).into();
            match word {
                "per" => power = -1,
                "square" | "sq" => power = 2 * i32::signum(power),
                "cubic" | "cu" => power = 3 * i32::signum(power),
                "us" | "survey" | "international" | "common" | "of" | "water" => {}
                _ => {
                    let Some(terms) = terms(word, exponent) else { break };
                    for ((own_sizes, own_powers), exponent) in terms {
                        sizes[usize::from(own_powers == TIME)] *= f64::powi(factor, i32::signum(power * sign));
                        for kind in 0..2 {
                            let raised = own_powers[kind] * exponent * power * sign;
                            sizes[kind] *= own_sizes[kind].powi(raised);
                            powers[kind] += raised;
                        }
                        factor = 1.0;
                    }
                    found = (powers == wanted).then_some((sizes, rest)).or(found.filter(|_| !needs_every_term));
                    power = 1;
                }
            }
        } else {
            match next {
                '/' => power = -1,
                '(' => (sign, power) = (i32::signum(power), 1),
                ')' => sign = 1,
                _ => {}
            }
            rest = &rest[next.len_utf8()..];
        }
        // A number at the end, as in `m/d * 1000`, may be meant either way.
        if rest.is_empty() && factor != 1.0 {
            return None;
        }
    }
    let (found, _) =
        found.filter(|(sizes, rest)| sizes.iter().all(|size| size.is_normal()) && is_a_remark(rest, wanted))?;
    Some([0, 1].map(|kind| {
        let size = (wanted[kind] != 0).then(|| libm::pow(found[kind], 1.0 / f64::from(wanted[kind])))?;
        // Roots round, and a known unit must have the same bits however it is written.
        Some(UNITS.iter().map(|unit| unit.0[kind]).find(|known| (size / known - 1.0).abs() < 1e-12).unwrap_or(size))
    }))
}

/// Whether what follows a unit leaves its meaning as it is.
fn is_a_remark(text: &str, powers: Powers) -> bool {
    if [LENGTH, TIME].contains(&powers) {
        let is_of_the_ground = mentions(text, "elevation") && !mentions(text, "above from to");
        let text = if is_of_the_ground { text.replace("ground", "") } else { text.into() };
        !mentions(&text, NO_DATUMS) && !mentions(&text.replace('.', ""), NO_DATUMS)
    } else {
        text.split(|it: char| !it.is_alphanumeric())
            .all(|word| word.is_empty() || IDLE_WORDS.split(' ').any(|it| it == word))
    }
}

fn mentions(text: &str, words: &str) -> bool {
    text.split(|it: char| !it.is_alphabetic()).any(|word| words.split(' ').any(|it| it == word))
}

/// Takes the longest number off the start of a text.
fn leading<T: std::str::FromStr>(text: &mut &str) -> Option<T> {
    let most = text.find(|it: char| !it.is_ascii_digit() && !"+-.e".contains(it)).unwrap_or(text.len());
    let (number, end) = (1..=most).rev().find_map(|end| Some((text[..end].parse().ok()?, end)))?;
    *text = &text[end..];
    Some(number)
}

type Unit = ([f64; 2], Powers);

/// The units in a word, each with its exponent. In `mmday-1` that is only the second's.
fn terms(word: &str, exponent: i32) -> Option<Vec<(Unit, i32)>> {
    let whole = unit(word).filter(|_| (word, exponent) != ("ms", -1));
    let whole = whole.or_else(|| DATUMS.iter().find_map(|datum| unit(word.strip_suffix(datum)?)));
    whole.map(|it| vec![(it, exponent)]).or_else(|| {
        let mut halves = word.char_indices().map(|(at, _)| word.split_at(at)).filter(|_| exponent < 0);
        halves.find_map(|(first, second)| Some(vec![(unit(first)?, 1), (unit(second)?, exponent)]))
    })
}

fn unit(word: &str) -> Option<Unit> {
    let singular = word.strip_suffix('s').filter(|it| it.len() > 2 || ["hr", "yr"].contains(it)).unwrap_or(word);
    let found = UNITS.iter().find(|(_, _, spellings)| spellings.contains(&word) || spellings.contains(&singular));
    found.map(|&(sizes, powers, _)| (sizes, powers))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_millimetre_a_day_is_known_however_it_is_written() {
        let spellings = "mmday-1;mmd-1;mm.day-1;mm_per_day;kg m-2 d-1;kg m**-2 d**-1;kg/(m2 d);l/m²/d;mm d⁻¹;MM/DAY;\
                         1e-3 m/d;10^-3 m/d;mm/24h;in millimetres a day;mm/d (mean);litres per square metre per day";
        for text in spellings.split(';') {
            assert_eq!(sizes(text, [1, -1]), Some([Some(1e-3), Some(DAY)]), "{text}");
        }
        assert_eq!(sizes("ms-1", [1, -1]), Some([Some(1.0); 2]));
        assert_eq!(sizes("cubic feet per day", [3, -1]), Some([Some(0.3048), Some(DAY)]));
    }

    #[test]
    fn a_datum_is_no_part_of_a_unit() {
        for text in ["m above NAP", "m+NAP", "mAOD", "m a.s.l.", "m (NAVD88)", "metres NAVD 88", "[m]"] {
            assert_eq!(sizes(text, LENGTH), Some([Some(1.0), None]), "{text}");
        }
    }

    #[test]
    fn what_is_unknown_or_of_another_quantity_is_not_understood() {
        for text in ["m/dag", "m jaar-1", "µm/s", "darcy", "W m-2", "m3/d", "m2", "thousand m/d", "m/d*1000", "%"] {
            assert_eq!(sizes(text, [1, -1]), None, "{text}");
        }
    }
}
