//! Reading the numbers of a request as they come from users' tables, where a blank is `null` and an index may be `4.0`.

use std::fmt;

use serde::{
    Deserialize, Deserializer,
    de::{Error, IgnoredAny, SeqAccess, Unexpected, Visitor},
};

use super::Span;

/// For a field that limits a request, and means "all" if it is left out. A blank must not widen it so.
pub fn limit<'de, D: Deserializer<'de>, T: Deserialize<'de>>(given: D) -> Result<Option<T>, D::Error> {
    let blank = || D::Error::custom("a limit cannot be null; give its value, or leave it out to take all");
    Option::deserialize(given)?.ok_or_else(blank).map(Some)
}

/// For a number that has a default. A gap in a table must not stand for that.
pub fn no_gap<'de, D: Deserializer<'de>>(given: D) -> Result<Option<f64>, D::Error> {
    let gap = || D::Error::custom("a number is null, as pandas writes a gap in a table; fill it in, or drop that row");
    Option::deserialize(given)?.ok_or_else(gap).map(Some)
}

/// Takes a structure only by the names of its fields. Serde would also take a list, in an order that no user knows.
pub(super) struct ByName<D>(pub D);

impl<'de, D: Deserializer<'de>> Deserializer<'de> for ByName<D> {
    type Error = D::Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_map(visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

/// For a field that may have a whole number, however that is written.
pub fn whole_number<'de, D: Deserializer<'de>>(given: D) -> Result<Option<u32>, D::Error> {
    let unfit = |number| D::Error::invalid_value(Unexpected::Float(number), &"a whole number from 0");
    let fit = |number| index(number).and_then(|it| it.try_into().ok()).ok_or_else(|| unfit(number));
    Option::<f64>::deserialize(given)?.map(fit).transpose()
}

/// Beyond 2⁵³ a float may be another number than was written.
fn index(number: f64) -> Option<u64> {
    ((0.0..(1u64 << 53) as f64).contains(&number) && number.fract() == 0.0).then_some(number as u64)
}

impl<'de> Deserialize<'de> for Span {
    fn deserialize<D: Deserializer<'de>>(given: D) -> Result<Self, D::Error> {
        given.deserialize_any(SpanVisitor)
    }
}

struct SpanVisitor;

impl<'de> Visitor<'de> for SpanVisitor {
    type Value = Span;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an index from 0, or [start, end]")
    }

    fn visit_u64<E: Error>(self, index: u64) -> Result<Span, E> {
        Ok(Span::One(index))
    }

    fn visit_f64<E: Error>(self, number: f64) -> Result<Span, E> {
        index(number).map(Span::One).ok_or_else(|| E::invalid_value(Unexpected::Float(number), &self))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut ends: A) -> Result<Span, A::Error> {
        match (ends.next_element()?, ends.next_element()?, ends.next_element::<IgnoredAny>()?) {
            (Some(Span::One(start)), Some(Span::One(end)), None) => Ok(Span::Between(start, end)),
            _ => Err(A::Error::invalid_value(Unexpected::Seq, &self)),
        }
    }
}
