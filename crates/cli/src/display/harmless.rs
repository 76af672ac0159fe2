//! Names, paths and messages may be another user's. None of their characters may act as a terminal's code.

/// Shows control characters as escapes. Lines and tabs stay, and so do bold, dim and the plain colours if it `has_colours`.
pub(super) fn harmless(text: &str, has_colours: bool) -> String {
    let is_a_style = |at: usize| {
        let code = text[at..].strip_prefix("\x1b[").and_then(|rest| rest.split_once('m'));
        has_colours && code.is_some_and(|(code, _)| matches!(code.parse::<u8>(), Ok(0..=2 | 31..=36)))
    };
    let mut shown = String::with_capacity(text.len());
    for (at, it) in text.char_indices() {
        match it.is_control() && !matches!(it, '\n' | '\t') && !is_a_style(at) {
            true => shown.extend(it.escape_debug()),
            false => shown.push(it),
        }
    }
    shown
}

/// For a message that goes into a report. It may quote another user's path, so it has no lines or colours of its own.
pub(super) fn one_line(text: &str) -> String {
    harmless(text, false).replace('\n', "\\n").replace('\t', "\\t")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_own_styles_reach_the_terminal() {
        let text = "\x1b[32m✓\x1b[0m x\r\x1b[2K\x1b[8m\u{9b}\n";
        assert_eq!(harmless(text, true), "\x1b[32m✓\x1b[0m x\\r\\u{1b}[2K\\u{1b}[8m\\u{9b}\n");
        assert!(!harmless(text, false).contains('\x1b'));
    }
}
