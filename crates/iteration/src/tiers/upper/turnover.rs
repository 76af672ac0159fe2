//! Whom a cycle's results are worth sending to.
//!
//! A unit cycles as often as its liveliest child asks, which may be twenty times for each sweep of the others. Telling
//! everybody each time cost a middle block 40 MB/s. So a child that has spoken is answered at once, and the rest, like
//! those above, are told when enough news has come in to matter.

/// All the children are told this many times while each of them speaks once...
const TELLINGS_DOWN: usize = 4;
/// ...a parent so many, and the other tops, whose news is stale enough as it is, so many.
const TELLINGS_UP: usize = 4;
const TELLINGS_ACROSS: usize = 8;
/// Middle blocks speak several times a round, and their sum is a long message. So it goes up less often, or else in reply.
const TELLINGS_OF_MIDDLES: usize = 2;

/// When most children rest, the few that do not may be waiting for the parent. So it is also told once any has spoken so often.
const INSISTENCE: u32 = 3;

#[derive(Default)]
pub(super) struct Turnover {
    /// How often each child has spoken since those above were told.
    unheeded: Vec<u32>,
    /// Which children have spoken since they were last answered.
    unanswered: Vec<bool>,
    /// How many shares have come since all the children were told, and since those above were.
    untold_below: usize,
    untold_above: usize,
}

impl Turnover {
    /// Notes which children have news. Returns whether those above should now hear of it. Over middle blocks,
    /// `is_answered` says whether those above have spoken since the last cycle.
    pub fn hear(
        &mut self,
        have_news: impl ExactSizeIterator<Item = bool>,
        is_top: bool,
        is_answered: Option<bool>,
    ) -> bool {
        self.unanswered.resize(have_news.len(), false);
        let mut news = 0;
        self.unheeded.resize(have_news.len(), 0);
        for (child, _) in have_news.enumerate().filter(|&(_, has_news)| has_news) {
            (self.unanswered[child], news) = (true, news + 1);
            self.unheeded[child] += 1;
        }
        self.untold_below += news;
        self.untold_above += news;
        let tellings = if is_answered.is_some() {
            TELLINGS_OF_MIDDLES
        } else if is_top {
            TELLINGS_ACROSS
        } else {
            TELLINGS_UP
        };
        let is_enough = self.untold_above * tellings >= self.unanswered.len();
        let is_insistent = !is_top && self.unheeded.iter().any(|&count| count >= INSISTENCE);
        let is_due = self.untold_above > 0 && (is_enough || is_insistent || is_answered == Some(true));
        if is_due {
            self.untold_above = 0;
            self.unheeded.fill(0);
        }
        is_due
    }

    /// For each child, whether to answer it now.
    pub fn answer(&mut self) -> impl Iterator<Item = bool> {
        // A unit with few children hears too little to go by, and has little to send.
        let tells_all = (self.untold_below + 1) * TELLINGS_DOWN > self.unanswered.len();
        self.untold_below *= usize::from(!tells_all);
        self.unanswered.iter_mut().map(move |unanswered| std::mem::take(unanswered) || tells_all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_lively_child_is_always_answered_and_the_others_are_told_now_and_then() {
        let (mut turnover, mut told, mut told_above) = (Turnover::default(), [0; 64], 0);
        for _ in 0..160 {
            told_above += usize::from(turnover.hear((0..64).map(|child| child == 0), true, None));
            told.iter_mut().zip(turnover.answer()).for_each(|(told, is_told)| *told += usize::from(is_told));
        }
        assert_eq!((told[0], told[1], told_above), (160, 10, 20));
    }

    #[test]
    fn a_parent_soon_hears_of_one_lively_child_among_many_that_rest() {
        let mut turnover = Turnover::default();
        assert_eq!((0..30).filter(|_| turnover.hear((0..64).map(|child| child == 0), false, None)).count(), 10);
    }
}
