"""Replaces `ChildCall` for functions that are not in a file, or that run on virtual time."""

from skyledger.worker.function_calls import AsyncCall, BlockingCall


class InlineCall(BlockingCall):
    async def run(self):
        return super().run()


def create_inline_call(group, _monitor, _pool, on_results):
    return (AsyncCall if group.is_cooperative else InlineCall)(group, on_results)
