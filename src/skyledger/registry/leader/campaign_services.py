"""Runs one set of services for each open campaign, so that none waits for another (R26).

Without an open campaign, the one that closed last keeps its set, which fences and rejoins sites.
"""

from dataclasses import dataclass, field

from skyledger.protocol.ledger import LedgerDelta
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.leader.adopting import Adopter
from skyledger.registry.leader.auditing import Auditor
from skyledger.registry.leader.campaign_reports import CampaignReporter
from skyledger.registry.leader.checkpointing import Checkpointer
from skyledger.registry.leader.context import CampaignContext, LeaderContext
from skyledger.registry.leader.dispatch import CampaignDispatcher, Dispatcher
from skyledger.registry.leader.documents import DocumentFetcher
from skyledger.registry.leader.excluding import JobExcluder
from skyledger.registry.leader.explaining import JobExplainer
from skyledger.registry.leader.external_inputs import ExternalInputMonitor
from skyledger.registry.leader.kept_packs import KeptPackDropper
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.reassignment import Reassigner
from skyledger.registry.leader.receiving import Receiver
from skyledger.registry.leader.record_checks import RecordVerifier
from skyledger.registry.leader.repair import Repairer
from skyledger.registry.leader.replication import BlockReplicator
from skyledger.registry.leader.reporting import Reporter
from skyledger.registry.leader.reusing import Reuser
from skyledger.registry.leader.schemas import SchemaProposer
from skyledger.registry.leader.sealing import Sealer
from skyledger.registry.leader.software_conflicts import SoftwareMonitor
from skyledger.registry.leader.stores import StoreMonitor


@dataclass
class CampaignSupervisor:
    """Its arguments are the services that the campaigns share."""

    context: LeaderContext
    link: LedgerLink
    peers: Peers
    replicator: BlockReplicator
    repairer: Repairer
    monitor: StoreMonitor
    auditor: Auditor
    dispatcher: Dispatcher
    receiver: Receiver
    sealer: Sealer
    verifier: RecordVerifier
    reporter: Reporter
    services: dict[str, "CampaignServices"] = field(default_factory=dict)

    def start(self) -> None:
        self.context.watch_entries(LedgerDelta).add_callback(self._follow_campaigns)
        self._follow_campaigns()

    def build_explainer(self, campaign: SiteCampaign) -> JobExplainer:
        services = self.services.get(campaign.name)
        checkpointer = services.checkpointer if services else None  # A closed campaign has no sealed block.
        return JobExplainer(self.dispatcher, self.reporter, self.receiver, checkpointer)

    def _follow_campaigns(self) -> None:
        campaigns = {item.name: item for item in self.context.machine.current_campaigns}
        if not self.context.is_current or campaigns.keys() == self.services.keys():
            return
        previous = self.services
        for name in sorted(previous.keys() - campaigns.keys()):
            previous[name].context.close()
        self.services = {
            name: previous.get(name) or CampaignServices(self, item) for name, item in campaigns.items()
        }
        self.reporter.campaign_sources = {
            name: item.reporter.extend_report for name, item in self.services.items()
        }


class CampaignServices:
    def __init__(self, site: CampaignSupervisor, campaign: SiteCampaign) -> None:
        context = self.context = CampaignContext(site.context, campaign)
        link, peers = site.link, site.peers
        dispatcher = CampaignDispatcher(context, site.dispatcher)
        adopter = Adopter(context, dispatcher)
        reuser = Reuser(context, dispatcher, adopter, site.verifier)
        self.checkpointer = Checkpointer(context, link, peers, dispatcher, site.auditor)
        self.checkpointer.block_unreadable.add_callback(site.repairer.request_repair)
        self.external_inputs = ExternalInputMonitor(context, peers)
        software = SoftwareMonitor(context, peers)
        self.reporter = CampaignReporter(
            context,
            peers,
            site.replicator,
            dispatcher,
            site.receiver,
            site.sealer,
            self.checkpointer,
            reuser,
            software,
        )
        dispatcher.start()
        reuser.start()
        adopter.start()
        self.checkpointer.start()
        self.external_inputs.start()
        software.start()
        KeptPackDropper(context, link, dispatcher, site.monitor).start()
        DocumentFetcher(context, site.replicator).start()
        SchemaProposer(context, link, reuser, site.reporter).start()
        JobExcluder(context, dispatcher, site.reporter).start()
        Reassigner(context, link, peers, dispatcher, site.reporter).start()
