//! Well-known text: GDAL's version 1, ESRI's dialect of that, and both editions of version 2. `proj4wkt` parses it.

use std::{fmt, io};

use proj4wkt::parser::{self, Attribute, Processor};

use super::{Axes, System};
use crate::map_origin::{self, MERIDIANS};

/// The parser recurses. No real system has half so many.
const MOST_NODES: usize = 400;

const COMPOUND: &[&str] = &["COMPD_CS", "COMPOUNDCRS", OUTERMOST];
/// Put round the whole text, since ESRI writes a compound system as two nodes side by side.
const OUTERMOST: &str = "ALL";
const PROJECTED: &[&str] = &["PROJCS", "PROJCRS", "PROJECTEDCRS", "DERIVEDPROJCRS"];
const LOCAL: &[&str] = &["LOCAL_CS", "ENGCRS", "ENGINEERINGCRS"];
const GEOGRAPHIC: &[&str] = &["GEOGCS", "GEOGCRS", "GEOGRAPHICCRS", "GEODCRS", "GEODETICCRS"];
const VERTICAL: &[&str] = &["VERT_CS", "VERTCS", "VERTCRS", "VERTICALCRS"];
const UNIT: &[&str] = &["UNIT", "LENGTHUNIT", "ANGLEUNIT"];
const ID: &[&str] = &["AUTHORITY", "ID"];

/// Such as `UNIT["metre",1]`.
#[derive(Clone)]
pub(super) struct Node {
    /// In capitals.
    key: String,
    items: Vec<Item>,
}

#[derive(Clone)]
enum Item {
    Quoted(String),
    /// A number, or a word such as `east`.
    Bare(String),
    Node(Node),
}

struct Tree;

impl<'a> Processor<'a> for Tree {
    type Err = io::Error;
    type Output = Node;

    fn process<I: Iterator<Item = Attribute<'a, Node>>>(&self, key: &'a str, _: usize, items: I) -> io::Result<Node> {
        let item = |item| match item {
            Attribute::Quoted(text) => Item::Quoted(text.into()),
            Attribute::Number(text) | Attribute::Label(text) => Item::Bare(text.into()),
            Attribute::Keyword(_, node) => Item::Node(node),
        };
        Ok(Node { key: key.to_uppercase(), items: items.map(item).collect() })
    }
}

impl Node {
    pub fn parse(text: &str) -> Option<Self> {
        let text = Some(format!("{OUTERMOST}[{text}]")).filter(|text| text.matches('[').count() <= MOST_NODES)?;
        parser::parse(&text, &Tree).ok()
    }

    pub fn system(&self) -> System {
        let parts = self.parts();
        let Some(map) = parts.iter().find(|it| !it.is(VERTICAL)) else {
            return System::with_heights_of(System::default(), parts.first().map(|it| it.unit(0)));
        };
        // The third axis of a system with three is its height. ESRI gives the unit of that by itself.
        let third = map.all(&["AXIS"]).nth(2).map(|_| map.unit(2));
        let third = third.or(map.child(&["LINUNIT"]).map(|unit| unit.number(1)));
        let heights = parts.iter().find(|it| it.is(VERTICAL)).map(|it| it.unit(0)).or(third);
        let is_geocentric = map.child(&["CS"]).is_some_and(|it| it.text(0).eq_ignore_ascii_case("cartesian"));
        let axes = match map.unit(0) {
            unit if map.is(PROJECTED) || map.is(LOCAL) => Axes::Lengths(unit),
            _ if !map.is(GEOGRAPHIC) || is_geocentric => Axes::Unknown,
            unit => unit.map_or(Axes::Degrees, Axes::of_angles),
        };
        let is_alone = parts.len() == 1 && !self.children().any(|it| it.is(COMPOUND) || it.is(&["BOUNDCRS"]));
        let (figure, origin, code) = (map.figure(), map.origin(), map.code().filter(|_| is_alone));
        System { axes, figure, origin, code, ..System::default() }.with_heights_of(heights)
    }

    /// Its projected system, for axes in units of `size` metres.
    pub fn in_unit(&self, size: f64) -> Option<String> {
        let mut map = self.parts().into_iter().find(|it| it.is(PROJECTED))?.clone();
        let (own, is_version_1) = (map.unit(0)?, map.is(&["PROJCS"]));
        let is_outdated = |it: &Node| {
            [UNIT, ID, &["AXIS", "CS", "USAGE", "SCOPE", "AREA", "BBOX", "REMARK", "EXTENSION"]]
                .iter()
                .any(|keys| it.is(keys))
        };
        map.items.retain(|item| !matches!(item, Item::Node(node) if is_outdated(node)));
        // A length is in the unit of the axes, but in version 2 it may have its own.
        let mut lists = vec![&mut map.items];
        while let Some(items) = lists.pop() {
            for item in items {
                let Item::Node(node) = item else { continue };
                let is_length = node.is(&["PARAMETER"])
                    && ["easting", "northing"].iter().any(|it| node.name().contains(it))
                    && node.items.len() > 1;
                if is_length && !is_version_1 && node.child(UNIT).is_none() {
                    node.items.splice(2..2, Self::parse(&format!(r#"LENGTHUNIT["{own} m",{own}]"#))?.items);
                } else if is_length && is_version_1 {
                    let value = node.number(1)? * own / size;
                    node.items[1] = Item::Bare(value.to_string());
                } else if node.is(&["CONVERSION"]) {
                    lists.push(&mut node.items);
                }
            }
        }
        let axes = if is_version_1 { "" } else { r#"CS[Cartesian,2],AXIS["x",east],AXIS["y",north],LENGTH"# };
        map.items.extend(Self::parse(&format!(r#"{axes}UNIT["{size} m",{size}]"#))?.items);
        Some(map.to_string())
    }

    /// The single systems in it. Of a bound system, that is the one which it transforms from.
    fn parts(&self) -> Vec<&Self> {
        if self.is(&["BOUNDCRS"]) {
            self.all(&["SOURCECRS"]).flat_map(Self::children).flat_map(Self::parts).collect()
        } else if self.is(COMPOUND) || self.is(&["COORDINATEMETADATA"]) {
            let is_system =
                |it: &&Self| it.key.ends_with("CS") || it.key.ends_with("CRS") || it.key == "COORDINATEMETADATA";
            self.children().filter(is_system).flat_map(Self::parts).collect()
        } else {
            vec![self]
        }
    }

    /// Of a system's axis, in metres or radians. It is given with the axis, or once for all.
    fn unit(&self, axis: usize) -> Option<f64> {
        self.all(&["AXIS"]).nth(axis).and_then(|axis| axis.child(UNIT)).or(self.child(UNIT))?.number(1)
    }

    fn figure(&self) -> Option<[f64; 2]> {
        let ellipsoid = self.find(&["SPHEROID", "ELLIPSOID"])?;
        let unit = ellipsoid.child(UNIT).map_or(Some(1.0), |unit| unit.number(1))?;
        Some([ellipsoid.number(1)? * unit, ellipsoid.number(2).unwrap_or(0.0)])
    }

    /// Only for longitudes in degrees from Greenwich.
    fn origin(&self) -> Option<freewheel_model::MapOrigin> {
        let is_degree = |unit: &Self| unit.number(1).map(Axes::of_angles) == Some(Axes::Degrees);
        let parameters = || self.child(&["CONVERSION"]).unwrap_or(self).all(&["PARAMETER"]);
        let meridian = MERIDIANS.iter().find_map(|name| parameters().find(|it| it.name() == *name))?;
        let unit = meridian.child(UNIT).or_else(|| self.child(&["GEOGCS", "BASEGEOGCRS", "BASEGEODCRS"])?.child(UNIT));
        let is_from_greenwich = self.find(&["PRIMEM", "PRIMEMERIDIAN"]).is_none_or(|it| it.number(1) == Some(0.0));
        let northing = parameters().find(|it| it.name() == "false_northing").and_then(|it| it.number(1));
        Some(map_origin::at(meridian.number(1).filter(|_| is_from_greenwich && unit.is_none_or(is_degree))?, northing))
    }

    fn code(&self) -> Option<u32> {
        self.all(ID).find(|id| id.text(0).eq_ignore_ascii_case("EPSG"))?.text(1).parse().ok()
    }

    fn is(&self, keys: &[&str]) -> bool {
        keys.contains(&self.key.as_str())
    }

    fn children(&self) -> impl Iterator<Item = &Self> {
        self.items.iter().filter_map(|item| if let Item::Node(node) = item { Some(node) } else { None })
    }

    fn all<'a>(&'a self, keys: &'a [&str]) -> impl Iterator<Item = &'a Self> {
        self.children().filter(|child| child.is(keys))
    }

    fn child(&self, keys: &[&str]) -> Option<&Self> {
        self.children().find(|child| child.is(keys))
    }

    /// The first at any depth.
    fn find(&self, keys: &[&str]) -> Option<&Self> {
        self.children().find_map(|child| if child.is(keys) { Some(child) } else { child.find(keys) })
    }

    fn text(&self, place: usize) -> &str {
        match self.items.get(place) {
            Some(Item::Quoted(text) | Item::Bare(text)) => text,
            _ => "",
        }
    }

    fn name(&self) -> String {
        map_origin::plain_name(self.text(0))
    }

    fn number(&self, place: usize) -> Option<f64> {
        self.text(place).parse().ok().filter(|it: &f64| it.is_finite())
    }
}

impl fmt::Display for Node {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let item = |item: &Item| match item {
            Item::Quoted(text) => format!("\"{text}\""),
            Item::Bare(text) => text.clone(),
            Item::Node(node) => node.to_string(),
        };
        write!(out, "{}[{}]", self.key, Vec::from_iter(self.items.iter().map(item)).join(","))
    }
}
