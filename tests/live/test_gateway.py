"""The API over real ledger members, coordinators and stores."""

import io
import json
import zipfile
from urllib.request import urlopen

from support.waiting import wait_until


def fetch(url):
    with urlopen(url, timeout=30) as response:
        return response.read()


def longest_range(area):
    answer = json.loads(fetch(f"{area}/acknowledged"))
    assert answer["machines"] == 1
    return max(answer["ranges"], key=lambda span: span[1] - span[0])


def test_both_gateways_serve_the_same_bytes_and_identities(cluster, published):
    last = published[-1]
    end = last.record.window.end

    def identities(url):
        rows = json.loads(fetch(f"{url}/v1/trend?seconds=3600"))["rows"]
        row = next((row for row in rows if (row["series"], row["end"]) == ("window", end)), None)
        return row and [mode["id"] for mode in row["modes"]]

    for url in cluster.urls:
        assert fetch(f"{url}/v1/windows/{end}?version={last.record.version}") == last.body
    first, second = (wait_until(lambda url=url: identities(url)) for url in cluster.urls)
    assert first == second
    assert None not in first


def test_acknowledged_samples_can_be_downloaded(cluster, published):
    area = f"{cluster.urls[0]}/v1/areas/0"
    start_s, end_s = longest_range(area)
    assert end_s - start_s > 3
    samples = f"{area}/samples?from={int(start_s) + 1}&to={int(start_s) + 3}"
    assert len(fetch(f"{samples}&format=csv").splitlines()) >= 2 * 30
    assert fetch(samples)[0] == 0xAA
    names = zipfile.ZipFile(io.BytesIO(fetch(f"{samples}&format=comtrade"))).namelist()
    assert sorted(name[-4:] for name in names) == [".cfg", ".dat"]


def test_a_span_may_have_fractions_as_the_acknowledged_ranges_do(cluster, published):
    area = f"{cluster.urls[0]}/v1/areas/0"
    start_s, end_s = longest_range(area)
    whole = fetch(f"{area}/samples?from={start_s}&to={end_s}")
    second = int(end_s) - 1
    rows = [
        fetch(f"{area}/samples?from={second + early}&to={second + late}&format=csv").splitlines()
        for early, late in ((0.01, 0.51), (0.01, 0.11))
    ]
    assert whole[0] == 0xAA
    assert (len(rows[0]) - 1) == 5 * (len(rows[1]) - 1) > 0
