"""The live page in a real browser."""

import contextlib

from playwright.sync_api import expect, sync_playwright

from lab.build import tool


@contextlib.contextmanager
def opened(cluster):
    """A blank tab. It fails the test if a script throws, or if anything is asked of another server."""
    assert tool("chromium"), "Chromium is missing, and cannot be installed"
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=tool("chromium"), args=["--no-proxy-server"])
        page, errors, urls = browser.new_page(ignore_https_errors=True), [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        expect.set_options(timeout=60_000)
        yield page
    assert not errors and all(url.startswith(tuple(cluster.apis)) for url in urls)
