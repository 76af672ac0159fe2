//! `include/freewheel.h` is generated, and committed so that a C programmer needs no Rust to read it.

use std::{env, fs, path::Path};

use cbindgen::{Builder, Config, DocumentationStyle, Language};

const OPENING: &str = "\
// Freewheel's C interface: a certified solver for sparse linear systems. Link with -lfreewheel.
// Generated from crates/c/src: do not edit. docs/library.md is the guide.";

#[test]
fn the_committed_header_is_that_of_the_library() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut config = Config::default();
    (config.language, config.cpp_compat, config.documentation_style) = (Language::C, true, DocumentationStyle::C99);
    (config.no_includes, config.sys_includes, config.line_length) = (true, vec!["stdint.h".into()], 120);
    let builder = Builder::new().with_config(config).with_header(OPENING).with_include_guard("FREEWHEEL_H");
    let mut generated = Vec::new();
    builder.with_src(folder.join("src/lib.rs")).generate().unwrap().write(&mut generated);

    let path = folder.join("include/freewheel.h");
    if env::var_os("UPDATE_HEADER").is_some() {
        fs::write(&path, &generated).unwrap();
    }
    assert!(fs::read(path).unwrap() == generated, "the header is out of date; run this test with UPDATE_HEADER=1");
}
