import ast
import gc
import sys

from skyledger.pipeline.imports import parse_nodes


def test_parsing_survives_another_parse_during_a_garbage_collection():
    """A finalizer can switch threads in the same way."""
    source = b"value = [1, 2]\n" * 5000
    expected_count = len(parse_nodes(source))
    collection_count = 0

    def parse_once(phase, _details):
        nonlocal collection_count
        collection_count += phase == "start"
        if (phase, collection_count) == ("start", 3):
            ast.parse("other = 1")

    thresholds = gc.get_threshold()
    gc.collect()
    gc.set_threshold(700)
    gc.callbacks.append(parse_once)
    try:
        assert len(parse_nodes(source)) == expected_count
    finally:
        gc.callbacks.remove(parse_once)
        gc.set_threshold(*thresholds)
    assert collection_count >= 3 or sys.version_info >= (3, 12)  # Later versions collect after the parse.
