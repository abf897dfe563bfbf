"""The two operator commands that need files at two sites first: submitting (R1) and publishing (R10)."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from functools import partial

from skyledger.ledger.exclusion_limits import find_release_problems
from skyledger.ledger.next_steps import describe_next_step
from skyledger.ledger.rules import list_unaccepted_work
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.files import FileRef, Seal
from skyledger.protocol.ledger import AddHolder, CreateCampaign, Publish, Receipt
from skyledger.protocol.operator import PublishReply, PublishRequest, SubmitRequest
from skyledger.protocol.problems import ProblemKind
from skyledger.protocol.records import REQUIRED_SITE_COUNT
from skyledger.protocol.release import BuildRequest, trim_records
from skyledger.protocol.sites import CONFIRM_FILES, ConfirmRequest
from skyledger.protocol.storage import Availability, FetchOptions, Purpose
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.leader.context import LeaderContext, attempt_step
from skyledger.registry.leader.document_keeping import DocumentKeeper
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.queries import QueryHandler, collect_records
from skyledger.registry.leader.replication import BlockReplicator, describe_block_files, describe_loss
from skyledger.registry.repair_shares import rank_repair_sites
from skyledger.registry.validation import validate_submission
from skyledger.store.concurrency import split_batches
from skyledger.system.concurrency import gather_pair, process_items

CONFIRM_BATCH_BYTES = 256 << 20
BLOCK_OVERHEAD_BYTES = 128 << 10
CONFIRMS_PER_STORE = 2
MAX_CONFIRMS_PER_SITE = 768
CONFIRM_INTERVAL_S = 0.002  # Starting hundreds at once would delay a leader's heartbeats.
CONFIRM_TIMEOUT_S = 600.0
# These problems name the nodes and links that a refused publication may be waiting for.
OUTAGE_KINDS = (
    ProblemKind.DISK,
    ProblemKind.LINK,
    ProblemKind.SILENT_NODE,
    ProblemKind.SILENT_SITE,
    ProblemKind.STORAGE,
    ProblemKind.TOO_FEW_STORES,
)

AvailabilityBySite = defaultdict[FileRef, dict[str, Availability]]


class Publisher:
    def __init__(
        self,
        context: LeaderContext,
        link: LedgerLink,
        peers: Peers,
        replicator: BlockReplicator,
        queries: QueryHandler,
        keeper: DocumentKeeper,
    ) -> None:
        self._context = context
        self._link = link
        self._peers = peers
        self._replicator = replicator
        self._queries = queries
        self._keeper = keeper

    async def submit_campaign(self, _caller: Identity, request: SubmitRequest) -> None:
        validate_submission(request)
        existing = self._context.machine.ledger.campaigns.get(request.spec.name)
        if existing and existing.spec.shares != request.spec.shares:  # The ledger compares plan and policy.
            raise RpcError(ErrorCode.INVALID, f"name: campaign {existing.name!r} exists with other shares")
        plan, site_count = request.spec.plan, request.spec.required_site_count
        if site_count != min(REQUIRED_SITE_COUNT, len(self._context.cluster.sites)):
            sites = ", ".join(self._context.cluster.sites)
            raise RpcError(ErrorCode.INVALID, f"the cluster file is outdated; the registry's has {sites}")
        tasks = [
            self._context.start_task(self._confirm_at_site, site, ConfirmRequest([plan], []))
            for site in self._list_reachable_sites()
        ]
        holder_count = 0
        for task in asyncio.as_completed(tasks):
            holder_count += await task == [Availability.HELD]
            if holder_count == site_count:
                break
        else:
            raise RpcError(
                ErrorCode.UNAVAILABLE, f"the plan is at {holder_count} site(s); expected {site_count}"
            )
        decision = await self._link.commit_operator_command(
            CreateCampaign(
                request.spec,
                request.owners,
                request.succession,
                request.campaign_count,
                request.request_id,
                request.resume_count,
                allows_open_campaigns=True,
            )
        )
        if decision.refusal:
            raise RpcError(ErrorCode.INVALID, decision.refusal)

    async def publish_release(self, _caller: Identity, request: PublishRequest) -> PublishReply:
        campaign = self._context.get_campaign(request.campaign)
        if campaign.ledger.is_abandoned:
            return PublishReply(list_unaccepted_work(campaign.ledger), is_permanent=True)
        if not campaign.ledger.is_complete:
            await attempt_step(self._link.confirm_copy)
        if reasons := list_unaccepted_work(campaign.ledger):
            status = await self._queries.build_status(campaign)
            reasons.append(f"next step: {describe_next_step(status)}")
            # Jobs that workers give back keep running again, and succeed once the local fault ends.
            kinds = {item.kind for item in status.problem_details if item.is_blocking}
            is_permanent = status.state == "blocked" and kinds != {ProblemKind.UNRUNNABLE_JOBS}
            return PublishReply([*status.problems, *reasons], is_permanent)
        if reasons := [str(item) for item in find_release_problems(campaign.ledger) if item.is_blocking]:
            return PublishReply(reasons, is_permanent=True)
        if request.is_check_only:
            reply = await self._prepare_release(campaign, request)
            return PublishReply(reply.refusal_reasons, reply.is_permanent, row_accounts=reply.row_accounts)
        reply = PublishReply()
        if campaign.ledger.header.release is None:
            reply = await self._commit_release(campaign, request)
        # A concurrent attempt may have won. With a shorter or longer audit log, it has another root digest.
        release = campaign.ledger.header.release
        return PublishReply(release=release) if release else reply

    async def confirm_files(self, _caller: Identity, request: ConfirmRequest) -> list[Availability]:
        options = FetchOptions(tuple(self._peers.list_live_sites()), Purpose.CHECKPOINT, rereads_copy=True)
        blocks = [describe_block_files(seal, options, with_inputs=False) for seal in request.seals]
        document_results, block_results = await asyncio.gather(
            self._replicator.replicate_documents(request.documents, rereads_copy=True),
            self._context.stores.ensure_block_replicas(blocks),
        )
        pairs = zip(request.seals, block_results, strict=True)
        if held_seals := [seal for seal, result in pairs if result == Availability.HELD]:
            await self._record_replicas(held_seals)
        results = document_results + block_results
        if request.allows_down_stores and self._keeper.has_down_store:
            for index, file in enumerate(request.list_files()):
                if results[index] == Availability.DEGRADED and await self._keeper.secure_file(file):
                    results[index] = Availability.HELD
        return results

    async def _record_replicas(self, seals: list[Seal]) -> None:
        """A replica counts only once the ledger lists it: readers, repair and `status` know no other."""
        campaign = self._context.get_campaign(seals[0].manifest.campaign)
        held_blocks = campaign.ledger.held_blocks[campaign.site]
        if seals := [seal for seal in seals if seal.manifest.block not in held_blocks]:
            receipts = [Receipt(seal, campaign.site, has_inputs=False) for seal in seals]
            await asyncio.gather(*map(self._context.commit_entry, receipts))
            await self._link.propose_command(
                AddHolder(campaign.name, [seal.manifest.block for seal in seals])
            )

    async def _commit_release(self, campaign: SiteCampaign, request: PublishRequest) -> PublishReply:
        reply = await self._prepare_release(campaign, request)
        if reply.release is None:
            return reply
        decision = await self._link.commit_operator_command(
            Publish(campaign.name, reply.release, request.operator)
        )
        if decision.refusal:
            return PublishReply([decision.refusal], is_permanent=campaign.ledger.is_abandoned)
        return reply

    async def _prepare_release(self, campaign: SiteCampaign, request: PublishRequest) -> PublishReply:
        """Derive the release from the ledger's records, and return it if all its files are at two sites."""
        documents = campaign.ledger.list_documents()
        async with self._context.limit_to_term():
            built, availability = await gather_pair(
                self._build_release(campaign, request),
                self._find_files(campaign, documents, with_blocks=True),
            )
        if built.release and not request.is_check_only:
            added = [file for file in built.release.documents.values() if file not in documents]
            availability |= await self._find_files(campaign, added, with_blocks=False)
        found = check_replica_counts(campaign, availability)
        if reasons := found.refusal_reasons + built.refusal_reasons:
            if not (is_permanent := found.is_permanent or built.is_permanent):
                problems = (await self._queries.build_status(campaign)).problem_details
                reasons = [*(str(item) for item in problems if item.kind in OUTAGE_KINDS), *reasons]
            return PublishReply(reasons, is_permanent)
        return built

    async def _build_release(self, campaign: SiteCampaign, request: PublishRequest) -> PublishReply:
        if release := campaign.ledger.header.release:
            return PublishReply(release=release)
        stale_sites = [site for site in self._context.other_sites if not self._peers.is_live(site)]
        records = await trim_records(collect_records(campaign))
        build_request = BuildRequest(records, stale_sites, request.is_check_only, request.waivers)
        try:
            return await self._context.stores.build_release(build_request)
        except RpcError as error:
            return PublishReply([f"no store at {campaign.site} can build the release: {error}"])

    def _list_reachable_sites(self) -> list[str]:
        return [self._context.site, *self._peers.list_live_sites()]

    async def _find_files(
        self, campaign: SiteCampaign, documents: list[FileRef], *, with_blocks: bool
    ) -> AvailabilityBySite:
        """Ask two reachable sites for each block, its holders first, and then one more while that fails."""
        sites, documents = self._list_reachable_sites(), list(dict.fromkeys(documents))
        availability: AvailabilityBySite = defaultdict(dict)
        # A site that lacks a block fetches it. If repair chooses the same site, both share one transfer.
        candidates = [
            (record.seal, rank_repair_sites(self._context.cluster, sites, record.holders, record.block))
            for record in campaign.ledger.records.values()
            if with_blocks and record.seal
        ]
        start_locks = {site: asyncio.Lock() for site in sites}

        async def send_request(site: str, request: ConfirmRequest) -> None:
            async with start_locks[site]:
                await asyncio.sleep(CONFIRM_INTERVAL_S)
            results = await attempt_step(self._confirm_at_site, site, request)
            for index, file in enumerate(request.list_files()):
                availability[file][site] = results[index] if results else Availability.UNREACHABLE

        async def ask_site(
            site: str, documents: list[FileRef], seals: Sequence[Seal], *, allows_down_stores: bool = False
        ) -> None:
            requests = [ConfirmRequest(documents, [], allows_down_stores)] if documents else []
            requests += [
                ConfirmRequest([], batch, allows_down_stores)
                for batch in split_batches(seals, CONFIRM_BATCH_BYTES, _estimate_read_bytes)
            ]
            concurrency = CONFIRMS_PER_STORE * len(self._context.cluster.sites[site].stores)
            await process_items(
                partial(send_request, site), requests, min(concurrency, MAX_CONFIRMS_PER_SITE)
            )

        site_count = campaign.ledger.spec.required_site_count
        for choice in (
            slice(site_count),
            *(slice(index, index + 1) for index in range(site_count, len(sites))),
        ):
            seals: dict[str, list[Seal]] = {site: [] for site in sites}
            for seal, ranked_sites in candidates:
                if not _is_confirmed(campaign, availability[seal.manifest]):
                    for site in ranked_sites[choice]:
                        seals[site].append(seal)
            await asyncio.gather(
                *(ask_site(site, [] if choice.start else documents, seals[site]) for site in sites)
            )

        async def ask_degraded_site(site: str) -> None:
            def is_needed(file: FileRef) -> bool:
                results = availability[file]
                return results.get(site) == Availability.DEGRADED and not _is_confirmed(campaign, results)

            seals = [seal for seal, _ in candidates if is_needed(seal.manifest)]
            await ask_site(site, list(filter(is_needed, documents)), seals, allows_down_stores=True)

        await asyncio.gather(*map(ask_degraded_site, sites))
        return availability

    async def _confirm_at_site(self, site: str, request: ConfirmRequest) -> list[Availability]:
        if site == self._context.site:
            return await self.confirm_files(self._context.network.identity, request)
        return await self._peers.call_leader(site, CONFIRM_FILES, request, timeout_s=CONFIRM_TIMEOUT_S)


def check_replica_counts(campaign: SiteCampaign, availability: AvailabilityBySite) -> PublishReply:
    """R10: refuse unless this attempt found every file at two sites."""
    reasons, is_permanent = [], False
    for file, results in availability.items():
        if _is_confirmed(campaign, results):
            continue
        record = campaign.ledger.records.get(file.block)
        possible_holders = record.holders if record else campaign.ledger.totals
        is_lost = all(results.get(site) == Availability.LOST for site in (*results, *possible_holders))
        # The next attempt rebuilds a document that the ledger does not name yet.
        if is_lost and (record or file in campaign.ledger.list_documents()):
            reasons.append(describe_loss(file))
            is_permanent = True
        else:
            answers = ", ".join(f"{site}: {result.name.lower()}" for site, result in sorted(results.items()))
            site_count = campaign.ledger.spec.required_site_count
            reasons.append(f"{file} was not found whole at {site_count} reachable sites ({answers})")
    if reasons:
        subject = "the lost files from a backup of a store" if is_permanent else "those sites or their stores"
        reasons.append(f"next step: restore {subject}, and repeat the command")
    return PublishReply(reasons, is_permanent)


def _is_confirmed(campaign: SiteCampaign, results: dict[str, Availability]) -> bool:
    return list(results.values()).count(Availability.HELD) >= campaign.ledger.spec.required_site_count


def _estimate_read_bytes(seal: Seal) -> int:
    return seal.manifest.size + seal.published_bytes + BLOCK_OVERHEAD_BYTES
