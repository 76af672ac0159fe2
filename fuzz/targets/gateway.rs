//! What anybody may send to a gateway. It leads only to its member, and only with the pass.
#![no_main]

use freewheel_node::fuzzing::Gateway;

libfuzzer_sys::fuzz_target!(|input: (Vec<(u16, u8)>, Option<u16>, &[u8])| {
    let ((edits, length, rest), gateway) = (input, Gateway::shared());
    let head = [&freewheel_fuzz::damaged(gateway.sound_head().as_bytes(), &edits, length), rest].concat();
    let has = |text: &str| head.windows(text.len()).any(|it| it == text.as_bytes());
    assert!(!gateway.opens_a_tunnel(&head) || has(&gateway.pass) && has(&Gateway::MEMBER.ip().to_string()));
});
