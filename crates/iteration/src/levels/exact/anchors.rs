//! Which cells to anchor, so that a method in float64 keeps the levels that the exact solve has found.

use qd::Quad;

use super::network::Network;
use crate::levels::{NEAR, Survey};

/// A flow that answers this many times more to one direction than to the other is at a switch.
const LOPSIDED: f64 = 10.0;

/// One cell in each group of bodies that no flow holds which a tolerance can see.
///
/// A body changes its shape once it has moved. So if it stands at a switch, such as the brink of a drain, the anchor is in that very cell.
pub(super) fn choose(
    Network { bodies, edges }: &Network,
    shifts: &[Quad],
    is_placed: impl Fn(usize) -> bool,
    survey: &Survey,
) -> Vec<u64> {
    let ground = bodies.len();
    // Against rising and against falling: those that each body would hold if it were held itself.
    let mut would_hold = [(); 2].map(|()| vec![Vec::new(); ground + 1]);
    let mut at_switches = Vec::new();
    for edge in edges {
        let ends = [Some((edge.from, edge.to.unwrap_or(ground))), edge.to.map(|to| (to, edge.from))];
        for (end, (body, other)) in ends.into_iter().flatten().enumerate() {
            let moves = |sign: f64| [NEAR, survey.scales.reach].map(|it| sign * it * survey.scales.metre);
            let responses @ [up, down] =
                [1.0, -1.0].map(|sign| edge.law.response(edge.heads(shifts), end, moves(sign)));
            for (lists, _) in would_hold.iter_mut().zip(responses).filter(|&(_, it)| it > survey.scales.faint) {
                lists[other].push(body);
            }
            if up.max(down) > survey.scales.faint.max(LOPSIDED * up.min(down)) {
                at_switches.extend(edge.rows[end].map(|row| (edge.rows[1].is_some(), body, Some(row))));
            }
        }
    }
    // A shore may be at a switch and yet bound nothing, so wells and boundaries come first.
    at_switches.sort_by_key(|&(is_face, ..)| is_face);
    let at_switches = at_switches.into_iter().map(|(_, body, row)| (body, row));
    let mut others = Vec::from_iter(0..ground);
    let lack = |body: usize| bodies[body].wanted - shifts[body].0;
    others.sort_by(|&one, &other| lack(other).total_cmp(&lack(one)));
    let others = others.into_iter().map(|body| (body, Some(bodies[body].row)));

    let (mut is_held, mut anchors) = ([(); 2].map(|()| vec![false; ground + 1]), Vec::new());
    for (body, row) in [(ground, None)].into_iter().chain(at_switches.chain(others).filter(|it| is_placed(it.0))) {
        anchors.extend(row.filter(|_| !is_held.iter().all(|it| it[body])));
        for (is_held, would_hold) in is_held.iter_mut().zip(&would_hold) {
            let mut next = vec![body];
            while let Some(body) = next.pop() {
                if !std::mem::replace(&mut is_held[body], true) {
                    next.extend(&would_hold[body]);
                }
            }
        }
    }
    anchors
}
