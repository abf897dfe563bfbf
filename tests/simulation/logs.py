"""Log lines with the virtual time and the simulated process."""

import logging
import time

from tests.simulation.loop import START_TIMESTAMP, get_current_process


def _annotate_record(record: logging.LogRecord) -> bool:
    process = get_current_process()
    record.node = process.name if process else "simulation"
    record.virtual_time = max(0.0, time.time() - START_TIMESTAMP)
    return True


def configure_logging(level: str) -> None:
    logging.basicConfig(level=level, format="%(virtual_time)8.3f %(node)s %(module)s: %(message)s")
    logging.getLogger().handlers[0].addFilter(_annotate_record)
