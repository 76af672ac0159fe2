//! Disjoint sets whose members know where they lie from each other: union-find with an offset on each link (Tarjan 1975).

pub(super) struct Offsets<const N: usize> {
    /// Each member's parent, and where it lies from that. A root is its own parent, and the first member of its set.
    links: Vec<(u32, [i32; N])>,
}

impl<const N: usize> Offsets<N> {
    pub fn new(members: usize) -> Self {
        Self { links: (0..members as u32).map(|member| (member, [0; N])).collect() }
    }

    /// A member's root, and where it lies from that. The path is halved on the way.
    #[inline]
    pub fn find(&mut self, mut member: u32) -> (u32, [i32; N]) {
        let mut total = [0; N];
        loop {
            let (parent, offset) = self.links[member as usize];
            let (grandparent, further) = self.links[parent as usize];
            if parent == grandparent {
                return (parent, plus(total, offset));
            }
            self.links[member as usize] = (grandparent, plus(offset, further));
            (member, total) = (grandparent, plus(total, plus(offset, further)));
        }
    }

    /// Puts `to` one `step` from `from`, unless they are in one set already. Returns the step that then holds.
    #[inline]
    pub fn join(&mut self, from: u32, to: u32, step: [i32; N]) -> [i32; N] {
        let ((first, here), (second, there)) = (self.find(from), self.find(to));
        if first < second {
            self.links[second as usize] = (first, minus(plus(here, step), there));
        } else if second < first {
            self.links[first as usize] = (second, minus(there, plus(here, step)));
        }
        if first == second { minus(there, here) } else { step }
    }
}

fn plus<const N: usize>(a: [i32; N], b: [i32; N]) -> [i32; N] {
    std::array::from_fn(|axis| a[axis].wrapping_add(b[axis]))
}

fn minus<const N: usize>(a: [i32; N], b: [i32; N]) -> [i32; N] {
    std::array::from_fn(|axis| a[axis].wrapping_sub(b[axis]))
}
