import json
import logging
from pathlib import Path

from skyledger.system.logs import JsonFormatter


def test_record_with_a_traceback_is_one_json_line(caplog):
    extra = {"block": 7, "path": Path("data")}
    logging.getLogger("skyledger.store").warning('"%s"', "a\nb", extra=extra, exc_info=ValueError("bad size"))
    (line,) = JsonFormatter("lyra-store-0", "lyra").format(caplog.records[0]).splitlines()
    entry = json.loads(line)
    assert entry.pop("time").endswith("+00:00")
    assert entry == {
        "level": "warning",
        "node": "lyra-store-0",
        "site": "lyra",
        "logger": "skyledger.store",
        "message": '"a\nb"',
        "fields": {"block": 7, "path": "data"},
        "exception": "ValueError: bad size",
    }
