"""Kestrel on the shortest records that it takes."""

import numpy as np
import pytest
from crews import awkward_survey
from harness.known import still_open
from test_kestrel_awkward import ADVISED, ONE_TILE
from test_kestrel_updates import fields_of


@still_open("the-shortest-records-move-the-true-model.md")
@pytest.mark.parametrize("seed", [39, 40, 48])
def test_the_true_model_stays_put(job, tmp_path, seed):
    survey = awkward_survey(seed)
    velocity, _ = fields_of(job, *survey.options(tmp_path), *ADVISED, tile=ONE_TILE)
    if (moved := np.abs(velocity / survey.velocity - 1).max()) > 0.01:
        pytest.fail(f"it has moved by {moved:.1%}")
