use super::{Beyond, Extent, LEAST_WET, Row, Term, own_extent};

impl Term {
    /// What the derivatives of its flow have beyond its slopes, by the own head and by the head beyond.
    pub(super) fn derivatives(self, row: Row, x: &[f64]) -> Option<[f64; 2]> {
        static FULL: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("FULL").is_ok());
        let (own, head) = (own_extent(row)?, x[row.own]);
        let other = match self.beyond()? { Beyond::Entry(entry) => x[entry], Beyond::Fixed(head) => head };
        let rises = |extent: Extent, head| f64::from(extent.holds(head, LEAST_WET..1.0));
        let wet = |extent: Extent, head| extent.wet(head, LEAST_WET).value();
        let (conductance, by_own, by_other) = match self {
            Self::Face { extent, near, far, wall, .. } => {
                let (t, u) = (wet(own, head), wet(extent, other));
                let c = 1.0 / (near / t + far / u + 2.0 * wall / (t + u));
                let w = 2.0 * wall / (t + u).powi(2);
                (c, c * (c * (near / (t * t) + w)) * rises(own, head), c * (c * (far / (u * u) + w)) * rises(extent, other))
            }
            Self::Upstream { conductance, .. } if head > other => (conductance * wet(own, head) / own.thickness, conductance / own.thickness * rises(own, head), 0.0),
            Self::Upstream { conductance, extent, .. } => (conductance * wet(extent, other) / extent.thickness, 0.0, conductance / extent.thickness * rises(extent, other)),
            _ => return None,
        };
        let drop = head - other;
        let d = [conductance + drop * by_own, -conductance + drop * by_other];
        Some(if *FULL { d } else if { static U: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("UP").is_ok()); *U } { [d[0].max(conductance), d[1].min(-conductance)] } else { [d[0].max(0.0), d[1].min(0.0)] })
    }
}
