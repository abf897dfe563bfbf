import pytest

from skyledger.plan.expansion import PlanExpander
from tests.release.campaigns import make_plan


@pytest.fixture(scope="module", params=["", "visit-"], ids=["integer ids", "string ids"])
def expander(request, tmp_path_factory):
    return PlanExpander(make_plan(tmp_path_factory.mktemp("plan"), id_prefix=request.param))
