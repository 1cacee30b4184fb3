import json
import shutil

import pytest
from playwright.sync_api import expect
from support.provider import PASSWORD, glewlwyd
from support.waiting import wait_until
from yarl import URL

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not shutil.which("glewlwyd"), reason="needs glewlwyd on PATH"),
]
PEOPLE = {"day-desk": ["staff", "desk"], "planning": ["staff"], "canteen": ["other"]}
SHELVE = """async () => (await fetch("v1/alarms/shelve?areas=1&seconds=0",
  {method: "POST", headers: {Authorization: `Bearer ${sessionStorage.token}`}})).status"""


def test_a_browser_signs_in_through_a_real_provider(cluster, browser, tmp_path):
    def sign_in(name):
        (page := browser.new_page()).goto(f"{console}#events")
        page.click("#session button")
        page.click("#provider button")
        page.fill("#username", name)
        page.fill("#password", PASSWORD)
        page.click("#loginbut")
        page.wait_for_timeout(2000)
        page.get_by_role("button", name="Continue").click()
        page.wait_for_url(f"{console}#events")
        return page

    def logged():
        files = (cluster.root / "logs" / "security").glob("gateway-0.*")
        entries = (json.loads(line) for path in files for line in path.read_text().splitlines())
        return {(entry["action"], entry["person"]) for entry in entries}

    console, port = f"{cluster.urls[0]}/", URL(cluster.context.config.gateway.oidc.issuer).port
    with glewlwyd(tmp_path, port, console, PEOPLE):
        operator, viewer, stranger = map(sign_in, PEOPLE)
        for page in operator, viewer:
            expect(page.locator("#session")).to_contain_text("Sign out")
        expect(stranger.locator("#token-reason")).to_contain_text("none of the groups")
    assert [page.evaluate(SHELVE) for page in (operator, viewer, stranger)] == [200, 403, 401]
    stranger.click("#provider button")
    expect(stranger.locator("#token-reason")).to_contain_text("provider cannot be used")
    operator.click("#session button")
    wanted = {(action, "day-desk") for action in ("sign-in", "shelve", "sign-out")}
    wait_until(lambda: logged() >= wanted | {("refusal", "planning"), ("refusal", "canteen")})
