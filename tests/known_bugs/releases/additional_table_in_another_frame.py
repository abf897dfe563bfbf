#!/usr/bin/env python
"""BR5: an additional table that loses every row refuses the release.

Its positions are Galactic, which workers do not recognize, and its dropped rows are not counted.
With --control they are ICRS.
"""

from support import Cluster, run_check, summarize_output

PIPELINE = """
from astropy.coordinates import SkyCoord


def measure_patch(job):
    position = SkyCoord([job.ra], [job.dec], unit="deg").transform_to(job.parameters["frame"]).spherical
    sources = pa.table({"ra": position.lon.deg, "dec": position.lat.deg})
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec]}), "sources": sources}
"""


def evaluate_case(directory, is_control):
    cluster = Cluster(directory)
    cluster.write_pipeline(PIPELINE)
    cluster.write_campaign(
        "dr1",
        'outputs = ["catalog", "sources"]\npublish = ["catalog"]\ntables = ["sources"]\n'
        f'parameters = {{ frame = "{"icrs" if is_control else "galactic"}" }}',
    )
    with cluster:
        result = cluster.publish_campaign("dr1")
    return result.returncode == (0 if is_control else 3), summarize_output(result)


run_check("a release only with ICRS positions", evaluate_case)
