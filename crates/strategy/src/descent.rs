//! Which solution a job returns, where there are several: the one that is reached by coming down from above.
//!
//! A water table may balance with a cell wet, and also with that cell dry and its well failed. A run that starts dry, or low
//! enough to dry on the way, stays so, and its residual is as small as the wet solution's. The rough cycles of the nonlinear tiers
//! may dry a cell from any start. So a vector in which some row has a higher root is an answer only if it was reached from the
//! kind's own start, in accurate steps. Any other is set aside, and the job starts again in that way, once.
//!
//! A guess may also leave cells dry that could be wet only together, which no single row shows. So where that is even possible,
//! the guess is set aside, and the job goes on as one that had none. So is what another method inherits from the nonlinear tiers:
//! only their own snapshots try such cells together.

use freewheel_iteration::Method;
use freewheel_model::kind::HigherRoot;

use crate::{Aim, Next, Sighting, Strategy, ladder::Chances, newton::Newton};

/// Whether the job has started again. A successor does not know, and at worst does so once more.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Descent {
    #[default]
    NotBegun,
    /// The nonlinear tiers have started again, and may yet have to make way.
    WithoutGuess,
    /// The same, since a fault had come between. They will not be excused again.
    AfterAFault,
    InPlaceOfTiers,
    Begun,
}

impl<V: Copy + PartialEq> Strategy<V> {
    /// Whether the vector may be the wrong solution, and so must not be certified whatever its residual.
    pub fn distrusts(&self, sighting: &Sighting) -> bool {
        self.has_lost_a_level(sighting)
            || self.is_lifting()
            || self.must_descend(sighting)
            || self.must_lift(sighting)
            || self.has_lost_wells(sighting)
    }

    pub(crate) fn must_descend(&self, sighting: &Sighting) -> bool {
        match self.descent {
            _ if self.keeps_to_its_past => false,
            Descent::NotBegun if self.guess_in_use().is_some() => sighting.higher_root != HigherRoot::Absent,
            // Rows fall only in a time step, here the first, for which there is no "above". They are lifted instead.
            _ if self.has_inherited_rough_steps() => {
                !matches!(sighting.higher_root, HigherRoot::Absent | HigherRoot::Fallen { .. })
            }
            Descent::NotBegun | Descent::WithoutGuess | Descent::AfterAFault => {
                sighting.higher_root == HigherRoot::Likely && self.ladder[0] == Method::NonlinearTiers
            }
            Descent::InPlaceOfTiers | Descent::Begun => false,
        }
    }

    fn has_inherited_rough_steps(&self) -> bool {
        let is_settled = matches!(self.descent, Descent::InPlaceOfTiers | Descent::Begun);
        self.is_from_rough_steps && self.stage.method != Method::NonlinearTiers && !is_settled
    }

    /// For a run that has just begun. A centre has been judged already.
    pub(crate) fn trace_rough_steps(&mut self) {
        let inherits = self.is_from_rough_steps && self.origin().is_some();
        self.is_from_rough_steps =
            self.stage.aim.is_solution() && (self.stage.method == Method::NonlinearTiers || inherits);
    }

    /// Even if the user chose the nonlinear tiers, since a second start by them may end no better. Whatever suits them suits the grid's.
    pub(crate) fn accurate_method(&self) -> Method {
        self.ladder.iter().copied().find(|&it| it != Method::NonlinearTiers).unwrap_or(Method::GridTiers)
    }

    pub(crate) fn descend(&mut self, higher_root: HigherRoot) -> Next {
        let accurate = self.accurate_method();
        let (method, descent) = match (self.stage.method, higher_root) {
            (Method::NonlinearTiers, HigherRoot::Possible | HigherRoot::Fallen { .. }) => {
                (Method::NonlinearTiers, Descent::WithoutGuess)
            }
            // A successor that started low may have dried them. But wells also really fail, and each new start throws a
            // whole solve away, so on a cluster that is never calm for so long a sound job would never end.
            (Method::NonlinearTiers, _) if self.chances.is_upset && self.descent != Descent::AfterAFault => {
                (Method::NonlinearTiers, Descent::AfterAFault)
            }
            (Method::NonlinearTiers, _) => (accurate, Descent::InPlaceOfTiers),
            // The job has an answer that is only in doubt, so it keeps the way back to that.
            (_, HigherRoot::InAPit | HigherRoot::Possible)
                if self.has_inherited_rough_steps() && self.guess_in_use().is_none() =>
            {
                (accurate, Descent::InPlaceOfTiers)
            }
            // The last resort may be able to finish what Newton's steps began, and yet not to start from above by itself.
            _ => (accurate, Descent::Begun),
        };
        self.news.push(format!("some dry cells could be wet, so the job started again from above, by {method}"));
        (self.findings.best, self.findings.checkpoint, self.findings.enclosing) = (None, None, None);
        self.findings.settled = None;
        (self.stage.method, self.descent, self.chances) = (method, descent, Chances::default());
        self.turn_to(Aim::Solution)
    }

    /// If accurate steps find no solution above, some cells must dry, and the tiers have shown that they can settle which.
    pub(crate) fn return_to_tiers(&mut self) -> Option<Next> {
        (self.descent == Descent::InPlaceOfTiers && self.stage.aim.is_solution()).then(|| {
            self.news.push("no wetter solution was found, so the job went back to nonlinear-tiers".into());
            (self.descent, self.newton) = (Descent::Begun, Newton::default());
            self.change_method(Method::NonlinearTiers, true)
        })
    }
}
