"""Asks this site's stores to hold a block's files, and remembers which accepted files are lost."""

from collections.abc import Sequence

from skyledger.protocol.files import FileKind, FileRef, Seal
from skyledger.protocol.storage import Availability, BlockFiles, FetchOptions, Purpose
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.peers import Peers

FAILURE_CAUSES = {
    Availability.DEGRADED: "too few stores of the receiving site can take a copy",
    Availability.UNREACHABLE: "its files are unreachable",
    Availability.LOST: "its files are lost",
}


def describe_block_files(seal: Seal, options: FetchOptions, *, with_inputs: bool) -> BlockFiles:
    sizes = {FileKind.PUBLISHED: seal.published_bytes, FileKind.INPUT: seal.input_bytes if with_inputs else 0}
    sizes[FileKind.DOCUMENT] = seal.record_count
    return BlockFiles(seal.manifest, tuple(kind for kind, size in sizes.items() if size), options)


def describe_loss(file: FileRef) -> str:
    subject = f"{file}, or a needed output that it names," if file.kind == FileKind.MANIFEST else str(file)
    return f"{subject} is gone from every site"


class BlockReplicator:
    def __init__(self, context: LeaderContext, peers: Peers) -> None:
        self._context = context
        self._peers = peers
        self.lost_manifests: dict[FileRef, None] = {}

    async def replicate_block(
        self,
        campaign: SiteCampaign,
        seal: Seal,
        purpose: Purpose,
        priority: float = 0.0,
        *,
        with_inputs: bool,
    ) -> Availability:
        record = campaign.ledger.records[seal.manifest.block]
        holder_sites = tuple(record.holders or [record.owner])
        holders = set(holder_sites) - {campaign.site}
        sites = tuple(sorted(self._peers.list_live_sites(), key=lambda site: site not in holders))
        options = FetchOptions(sites, purpose, priority, holder_sites=holder_sites)
        files = describe_block_files(seal, options, with_inputs=with_inputs)
        (availability,) = await self._context.stores.ensure_block_replicas([files])
        if availability != Availability.LOST:
            self.lost_manifests.pop(seal.manifest, None)
        elif not holders.issubset(sites):
            return Availability.UNREACHABLE
        elif record.seal == seal:
            self.lost_manifests[seal.manifest] = None
        return availability

    async def replicate_documents(
        self, documents: Sequence[FileRef], *, rereads_copy: bool = False
    ) -> list[Availability]:
        options = FetchOptions(
            tuple(self._peers.list_live_sites()), Purpose.INPUT, float("inf"), rereads_copy
        )
        results = await self._context.stores.ensure_replicas(documents, options)
        if len(options.sites) < len(self._context.other_sites):  # A silent site may have a copy.
            return [min(result, Availability.UNREACHABLE) for result in results]
        return results

    def list_losses(self, campaign: SiteCampaign) -> list[FileRef]:
        """Return the accepted blocks that this site's patch jobs need and cannot get."""
        return [
            manifest
            for manifest in self.lost_manifests
            if manifest.campaign == campaign.name and campaign.has_assigned_reader(manifest.block)
        ]
