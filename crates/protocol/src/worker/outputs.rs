//! What the worker has decided since its driver last asked.

use crate::{Output, Transaction, TransactionId};

#[derive(Default)]
pub(crate) struct Outputs {
    pub list: Vec<Output>,
    transactions: u64,
}

impl Outputs {
    pub fn push(&mut self, output: Output) {
        self.list.push(output);
    }

    pub fn transact(&mut self, transaction: impl FnOnce(TransactionId) -> Transaction) -> TransactionId {
        self.transactions += 1;
        let id = TransactionId(self.transactions);
        self.list.push(Output::Transact(id, transaction(id)));
        id
    }
}
