//! Packing loses nothing, and trimming costs the residual no more than it is allowed.

use bytes::Bytes;
use freewheel_model::{BlockId, Gallery, Hash, Packed, Patch, SiteShare, Slab, Trimmer, kind::groundwater::Extent};

fn scatter(seed: u64) -> u64 {
    u64::from_le_bytes(Hash::of(&seed.to_le_bytes()).0[..8].try_into().unwrap())
}

fn bytes_of(values: &[f64]) -> Bytes {
    Slab::from(values.to_vec()).bytes().clone()
}

fn basin() -> (Patch, Slab<f64>) {
    let gallery = Gallery::basin(64, 3);
    let layout = gallery.layout(&[SiteShare { name: "only".into(), share: 1.0 }], Some(1)).unwrap();
    (gallery.patch(&layout, BlockId(0)), gallery.rhs(&layout, BlockId(0)))
}

#[test]
fn words_of_any_width_at_any_shift_come_back_as_they_were() {
    for (width, shift) in (0..=64).flat_map(|width| [0, 1, 64 - width].map(|shift| (width, shift))) {
        let offset = |at| scatter(at).unbounded_shr(64 - width).unbounded_shl(shift);
        // Groups that are full, sparse and empty, so that the whole is always worth packing.
        let is_present = |at: u64| at / 64 % 3 == 1 || at / 64 % 3 == 2 && scatter(!at).is_multiple_of(5);
        let word = |at| if is_present(at) { offset(at).wrapping_add(12345) } else { 0 };
        let plain: Bytes = (0..9_000).flat_map(|at| word(at).to_le_bytes()).chain(0..width as u8).collect();
        let (packed, hash) = (Packed::new(plain.clone()), Hash::of(&plain));
        assert!(packed.bytes.len() < plain.len() && packed.matches(hash), "{width} bits moved by {shift}");
        assert_eq!(packed.unpack(), Some(plain));
    }
}

#[test]
fn what_would_not_shrink_stays_plain() {
    for length in [0, 7, 511, 100_000] {
        let plain: Bytes = (0..length).map(|at| scatter(at) as u8).collect();
        assert_eq!(Packed::new(plain.clone()).bytes, plain);
    }
}

#[test]
fn two_blobs_combine_word_by_word_whether_or_not_they_are_packed() {
    let blob = |length: usize, seed: u64, bits: u32| -> Bytes {
        (seed..).flat_map(|at| (scatter(at) >> (64 - bits)).to_le_bytes()).take(length).collect()
    };
    for length in [0, 5, 511, 512, 65_536, 150_003] {
        for (own_bits, other_bits) in [(20, 9), (20, 64), (64, 20), (64, 64)] {
            let (own, other) = (blob(length, 0, own_bits), blob(length, 1 << 30, other_bits));
            let whole = length / 8 * 8;
            let expected = Bytes::from_iter((0..length).map(|at| other[at] ^ if at < whole { own[at] } else { 0 }));
            let (own, other) = (Packed::new(own), Packed::new(other));
            let (both, hash) = own.combined(&other, true, |own, other| own ^ other).unwrap();
            assert_eq!(both.bytes.len() < length, length >= 512 && own_bits.max(other_bits) < 64);
            assert_eq!((hash, both.unpack()), (Some(Hash::of(&expected)), Some(expected)));
            assert!(own.combined(&Packed::new(blob(length + 8, 0, 9)), true, |own, _| own).is_none());
        }
    }
}

#[test]
fn damage_never_matches_the_hash() {
    let plain = basin().1.bytes().slice(..4099);
    let (sound, hash) = (Packed::new(plain.clone()), Hash::of(&plain));
    assert!(sound.bytes.len() < plain.len() / 4);
    for place in 0..sound.bytes.len() {
        let mut flipped = sound.bytes.to_vec();
        flipped[place] ^= 0xC3;
        for bytes in [flipped.into(), sound.bytes.slice(..place)] {
            let damaged = Packed { bytes, ..sound.clone() };
            assert!(!damaged.matches(hash) && damaged.unpack().is_none_or(|bytes| bytes != plain), "at byte {place}");
        }
    }
}

#[test]
fn a_trimmed_vector_packs_well_and_adds_about_the_noise_allowed() {
    let ((patch, _), noise) = (basin(), 1e-6);
    let exact = Vec::from_iter((0..patch.own_rows() as u64).map(|row| 70.0 + scatter(row) as f64 / u64::MAX as f64));
    let mut trimmed = exact.clone();
    Trimmer::new(&patch).trim(&mut trimmed, noise);

    let change = |row| {
        let (columns, entries) = patch.row(row);
        columns.iter().zip(entries).map(|(&j, entry)| entry * (trimmed[j as usize] - exact[j as usize])).sum::<f64>()
    };
    let added = ((0..exact.len()).map(|row| change(row).powi(2)).sum::<f64>() / exact.len() as f64).sqrt();
    assert!((0.4 * noise..noise).contains(&added), "{added:e}");
    assert!(Packed::new(bytes_of(&trimmed)).bytes.len() < 5 * trimmed.len());
}

#[test]
fn every_value_keeps_nine_digits_whatever_the_noise() {
    let patch = basin().0;
    for (scale, noise) in [(1.0, 1e9), (1e-300, 1.0), (1e290, 1e300), (1.0, 0.0), (1.0, f64::NAN), (1.0, f64::INFINITY)]
    {
        let value = |row: u64| scatter(row) as i64 as f64 / 1e19 / f64::from(row as u32 % 50).exp2() * scale;
        let exact = Vec::from_iter((0..patch.own_rows() as u64).map(value));
        let mut trimmed = exact.clone();
        Trimmer::new(&patch).trim(&mut trimmed, noise);
        assert!(trimmed.iter().zip(&exact).all(|(trimmed, exact)| (trimmed - exact).abs() <= 2e-10 * exact.abs()));
    }
}

#[test]
fn a_film_of_water_is_not_rounded_away_but_deep_water_is_trimmed() {
    let gallery: Gallery = "wetland:side=16".parse().unwrap();
    let layout = gallery.layout(&[SiteShare { name: "only".into(), share: 1.0 }], Some(1)).unwrap();
    let patch = gallery.patch(&layout, BlockId(0));
    let mut equations = patch.equations();
    let bottom = |row| Some(Extent::of(equations.at(row).nonlinear?.1)?.bottom).filter(|it| it.is_finite());
    let bottoms = Vec::from_iter((0..patch.own_rows()).map(bottom));
    let moved = |depth: f64| {
        let exact = Vec::from_iter(bottoms.iter().map(|bottom| bottom.map_or(64.0, |it| it + depth)));
        let mut trimmed = exact.clone();
        Trimmer::new(&patch).trim(&mut trimmed, 1e9);
        trimmed.iter().zip(&exact).filter(|(trimmed, exact)| (*trimmed - *exact).abs() > 1e-13).count()
    };
    assert_eq!((moved(1e-10), moved(0.0)), (0, 0));
    assert!(moved(0.1) > bottoms.iter().flatten().count() / 2);
}
