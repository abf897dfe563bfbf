"""Starts the services of one term. They end with the context's task group."""

from skyledger.ledger.machine import LedgerMachine
from skyledger.registry.invariants import InvariantChecker
from skyledger.registry.leader import relocation
from skyledger.registry.leader.auditing import Auditor
from skyledger.registry.leader.campaign_services import CampaignSupervisor
from skyledger.registry.leader.checkpointing import start_holdings_log
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.control import Controller
from skyledger.registry.leader.dispatch import Dispatcher
from skyledger.registry.leader.document_keeping import DocumentKeeper
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.node_health import NodeHealthMonitor
from skyledger.registry.leader.outcomes import OutcomeRecorder
from skyledger.registry.leader.pack_verification import PackVerifier
from skyledger.registry.leader.pause_log import start_pause_log
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.publishing import Publisher
from skyledger.registry.leader.queries import QueryHandler
from skyledger.registry.leader.receiving import Receiver
from skyledger.registry.leader.record_checks import RecordVerifier
from skyledger.registry.leader.repair import Repairer
from skyledger.registry.leader.replication import BlockReplicator
from skyledger.registry.leader.reporting import Reporter
from skyledger.registry.leader.sealing import Sealer
from skyledger.registry.leader.store_routes import StoreRouteMonitor
from skyledger.registry.leader.stores import StoreMonitor
from skyledger.registry.leader.tracing import RowRouter
from skyledger.registry.leader.triage import TriageHandler


class LeaderServices:
    def __init__(self, context: LeaderContext, ledger_replica: LedgerMachine | None) -> None:
        self.context = context
        link = LedgerLink(context, ledger_replica)
        peers = Peers(context, link)
        replicator = BlockReplicator(context, peers)
        self.monitor = StoreMonitor(context)
        store_routes = StoreRouteMonitor(context, link, peers)
        repairer = Repairer(context, link, peers, replicator, self.monitor)
        auditor = Auditor(context, repairer, self.monitor)
        self.dispatcher = Dispatcher(context, link, self.monitor)
        self.recorder = OutcomeRecorder(
            context, self.dispatcher.get_batch_interval, PackVerifier(context, auditor)
        )
        self.receiver = Receiver(context, repairer, replicator, self.dispatcher.get_input_priority)
        sealer = Sealer(context, link)
        self.verifier = RecordVerifier(context, self.dispatcher)
        node_health = NodeHealthMonitor(context, self.monitor, self.dispatcher)
        self.reporter = Reporter(
            context,
            link,
            peers,
            self.monitor,
            store_routes,
            auditor,
            self.dispatcher,
            self.receiver,
            node_health,
        )
        self.campaigns = CampaignSupervisor(
            context,
            link,
            peers,
            replicator,
            repairer,
            self.monitor,
            auditor,
            self.dispatcher,
            self.receiver,
            sealer,
            self.verifier,
            self.reporter,
        )
        self.queries = QueryHandler(context, link, peers, self.reporter, self.campaigns)
        keeper = DocumentKeeper(context, replicator, self.monitor)
        self.publisher = Publisher(context, link, peers, replicator, self.queries, keeper)
        self.controller = Controller(context, link, peers, self.receiver)
        self.row_router = RowRouter(context, peers)
        self.triage = TriageHandler(context, peers, self.campaigns)

        context.observe_entries(InvariantChecker(context.machine).check_entry)
        self.dispatcher.block_unreadable.add_callback(repairer.request_repair)
        repairer.readability_changed.add_callback(self.dispatcher.set_readability)
        repairer.probe_inputs_lost.add_callback(self.dispatcher.record_lost_probe_input)

        if context.is_rejoining:  # The server replaces these services once the site has rejoined.
            link.start()
            peers.start()
            return
        self.dispatcher.start()
        link.start()
        peers.start()
        store_routes.start()
        repairer.start()
        auditor.start()
        sealer.start()
        start_holdings_log(context, link)
        self.campaigns.start()
        self.receiver.start(peers.reports_received)
        self.queries.start()
        keeper.start()
        node_health.start()
        self.monitor.traffic.start()
        relocation.start_relocation(context)
        start_pause_log(context, link)
