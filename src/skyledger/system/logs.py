"""Structured logs: one JSON object per line on standard error."""

import datetime
import json
import logging

# Any other attribute of a record came from the `extra` argument of the logging call.
_STANDARD_ATTRIBUTES = frozenset({*vars(logging.makeLogRecord({})), "message", "asctime"})


class JsonFormatter(logging.Formatter):
    def __init__(self, node: str, site: str | None) -> None:
        super().__init__()
        self._node = node
        self._site = site

    def format(self, record: logging.LogRecord) -> str:
        time = datetime.datetime.fromtimestamp(record.created, datetime.UTC)
        line = {
            "time": time.isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node,
            "site": self._site,
            "logger": record.name,
            "message": record.getMessage(),
            "fields": {key: value for key, value in vars(record).items() if key not in _STANDARD_ATTRIBUTES},
        }
        if record.exc_info:
            line["exception"] = self.formatException(record.exc_info)
        return json.dumps(line, default=str)


def configure_logging(node: str, site: str | None) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node, site))
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)
