//! The live page. Its files are part of the binary, hold nothing secret, and may fetch nothing from elsewhere.

use axum::{Router, http::header, routing::get};

macro_rules! files {
    ($($name:literal),*) => { &[$(($name, include_str!(concat!("../../page/", $name)))),*] };
}

const FILES: &[(&str, &str)] = files![
    "index.html",
    "style.css",
    "wheel.svg",
    "main.js",
    "api.js",
    "dom.js",
    "feeds.js",
    "list.js",
    "models.js",
    "safety.js",
    "job.js",
    "queue.js",
    "chart.js",
    "map.js",
    "blocks.js",
    "heads.js",
    "plan.js",
    "budget.js",
    "cluster.js"
];

pub(super) fn router() -> Router {
    FILES.iter().fold(Router::new(), |router, &(name, text)| {
        let (path, kind) = match name.rsplit('.').next() {
            Some("html") => ("/".into(), "text/html; charset=utf-8"),
            Some("css") => (format!("/page/{name}"), "text/css"),
            Some("svg") => (format!("/page/{name}"), "image/svg+xml"),
            _ => (format!("/page/{name}"), "text/javascript"),
        };
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(&path, get((headers, text)))
    })
}
