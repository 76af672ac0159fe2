pub struct Task;
pub struct Computed;
impl Task {
    pub fn run(self) -> Computed {
        Computed
    }
}
