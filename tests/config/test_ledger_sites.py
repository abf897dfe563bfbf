"""R25: the cluster file fixes which sites vote, and a data directory refuses another choice."""

import pytest

from skyledger.config.cluster import ClusterConfig, load_cluster
from skyledger.node.stamp import build_stamp, check_membership
from skyledger.system.errors import InputError, NodeRefusedError


def load_sites(tmp_path, names: str, header: str = "") -> ClusterConfig:
    tables = [
        f'[sites.{name}]\nregistry = ["{name}[0-2].invalid:1"]\nstores = ["{name}[0-1].invalid:2"]'
        for name in names
    ]
    (path := tmp_path / "cluster.toml").write_text("\n".join([header, *tables]))
    return load_cluster(path)


@pytest.mark.parametrize(
    ("names", "header", "expected_sites"),
    [
        ("a", "", "a"),
        ("ab", 'ledger_sites = ["b"]', "b"),
        ("dcba", "", "dcb"),
        ("abcdefghijklmnop", 'ledger_sites = ["p", "a", "f"]', "afp"),
    ],
)
def test_three_sites_or_one_vote(tmp_path, names, header, expected_sites):
    assert load_sites(tmp_path, names, header).voting_sites == tuple(expected_sites)


@pytest.mark.parametrize(
    ("names", "header", "message"),
    [
        ("", "sites = {}", "expected 1 to 16 sites, got 0"),
        ("abcdefghijklmnopq", "", "expected 1 to 16 sites, got 17"),
        ("ab", "", "cannot survive the loss of either"),
        ("abcd", 'ledger_sites = ["a", "b"]', "expected 1 or 3 different sites"),
        ("abcd", 'ledger_sites = ["a", "a", "a"]', "expected 1 or 3 different sites"),
        ("abcd", 'ledger_sites = ["a", "b", "x"]', "unknown site 'x'"),
    ],
)
def test_other_choices_are_refused(tmp_path, names, header, message):
    with pytest.raises(InputError, match=message):
        load_sites(tmp_path, names, header)


@pytest.mark.parametrize("site", "abcd")
def test_stamp_allows_a_further_site_and_no_other_voters(tmp_path, site):
    stamp = build_stamp(load_sites(tmp_path, "abcd"), f"{site}-registry-0", "id")
    check_membership(stamp, load_sites(tmp_path, "abcde"))
    for names in ("dabc", "eabcd"):
        with pytest.raises(NodeRefusedError, match="membership cannot change"):
            check_membership(stamp, load_sites(tmp_path, names))


ARBITER = '[sites.z]\nregistry = ["z[0-2].invalid:1"]\nstores = []'


def test_site_without_stores_votes_and_is_hidden_from_campaigns(tmp_path):
    cluster = load_sites(tmp_path, "ab", ARBITER)
    assert (list(cluster.sites), cluster.voting_sites) == (["a", "b"], ("a", "b", "z"))
    assert cluster.is_ledger_member("z-registry-2")
    with pytest.raises(InputError, match="only votes; use a or b"):
        cluster.check_site("z")


@pytest.mark.parametrize(
    ("names", "header", "message"),
    [
        ("", ARBITER, "one of exactly three"),
        ("a", f"{ARBITER}\n{ARBITER.replace('z', 'y')}", "one of exactly three"),
        ("abc", ARBITER, "one of exactly three"),
        ("ab", f'ledger_sites = ["a"]\n{ARBITER}', "one of exactly three"),
        ("ab", f'{ARBITER}\nworkers = [{{ hosts = "w.invalid" }}]', "give it only a registry"),
    ],
)
def test_other_sites_without_stores_are_refused(tmp_path, names, header, message):
    with pytest.raises(InputError, match=message):
        load_sites(tmp_path, names, header)
