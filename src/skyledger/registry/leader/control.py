"""Carries operators' actions to the ledger."""

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.control import CommitAction
from skyledger.registry.leader.ledger_link import LedgerLink


class Controller:
    def __init__(self, link: LedgerLink) -> None:
        self._link = link

    async def commit_action(self, _caller: Identity, request: CommitAction) -> None:
        decision = await self._link.propose_command(request)
        if decision.refusal:
            raise RpcError(ErrorCode.INVALID, decision.refusal)
