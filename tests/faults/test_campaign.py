"""Short rounds of the campaign, with fixed seeds. campaign.py runs long ones."""

import pytest
from rig.network import why_no_namespaces
from rig.sick import SickStorm
from rig.storm import SITES, Storm


@pytest.mark.parametrize("seed, program", [(1, "kestrel"), (2, "gauntlet"), (3, "converge")])
def test_random_faults(new_job, seed, program):
    site = SITES[program] | ({"mbit": None} if why_no_namespaces() else {})
    Storm(new_job(program, **site), seed).blow(faults=10)


@pytest.mark.parametrize("seed", [4, 5])
def test_random_sickness(new_job, seed):
    site = SITES["reef"] | {"pace": 0.1} | ({"mbit": None} if why_no_namespaces() else {})
    SickStorm(new_job("reef", **site, can_sicken=True), seed).blow(faults=4)
