"""Matches one block of a successor with the accepted blocks of its sources (R17.5)."""

import asyncio
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing

import numpy as np
from pyroaring import BitMap

from skyledger.formats.external import read_file_contents
from skyledger.formats.manifest import (
    OutputLocations,
    group_pack_columns,
    read_output_locations,
    read_source_rows,
)
from skyledger.formats.reused_rows import SourceRows
from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import RpcError
from skyledger.plan.matching import JobPairs, PlanMatcher
from skyledger.plan.plan import Plan
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.reuse import (
    READ_SOURCE_BLOCKS,
    MatchRequest,
    MatchSource,
    RecordedFiles,
    SourceBlock,
    SourceQuery,
)
from skyledger.protocol.software import SoftwareUse
from skyledger.protocol.work import Completion
from skyledger.reuse import rows
from skyledger.reuse.packs import PackAdopter, ensure_replicas
from skyledger.reuse.repacking import Repacker
from skyledger.store.client import StoreClient
from skyledger.system.concurrency import process_items

LEADER_TIMEOUT_S = 10.0
MAX_CONCURRENT_READS = 8


class BlockMatcher:
    def __init__(self, stores: StoreClient, leader: LeaderClient, request: MatchRequest) -> None:
        self._stores = stores
        self._leader = leader
        self._request = request
        self.unmatched_jobs = BitMap.deserialize(request.jobs)
        self.completions: list[Completion] = []
        self._repacker: Repacker | None = None
        self._input_locations: rows.InputLocations | None = None
        self._first_instance: OutputLocations | None = None

    async def match_source(self, source: MatchSource, matcher: PlanMatcher) -> None:
        jobs = self.unmatched_jobs
        if source.confirmed_jobs is not None:
            jobs = jobs & BitMap.deserialize(source.confirmed_jobs)
        async with aclosing(self._iterate_candidates(source, matcher, jobs)) as candidates:
            async for block, source_rows, pairs in candidates:
                for completion in await self._adopt_rows(matcher.expander.plan, block, source_rows, pairs):
                    self.completions.append(completion)
                    self.unmatched_jobs -= BitMap.deserialize(completion.jobs)

    async def _adopt_rows(
        self, plan: Plan, block: SourceBlock, source: SourceRows, pairs: JobPairs
    ) -> list[Completion]:
        stores, request, stage = self._stores, self._request, plan.graph.get_stage(self._request.block)
        repacker = self._repacker = self._repacker or Repacker(stores, request, plan.pipeline, stage)
        if repacker.is_exhausted or not len(pairs.jobs):
            return []
        if source.pack_columns == group_pack_columns(repacker.kinds):
            optional_packs = await self._find_optional_packs(source.packs)
            return await PackAdopter(stores, request, stage.name, block, source, optional_packs).adopt_rows(
                pairs
            )
        adopter = PackAdopter(stores, request, stage.name, block, source.select_published_outputs())
        contents = await stores.read_file(block.seal.manifest)
        locations = await asyncio.to_thread(read_output_locations, contents, repacker.names)
        batches = await repacker.copy_outputs(locations, await adopter.select_present_pairs(pairs))
        return await adopter.adopt_repacked_rows(batches)

    async def _find_optional_packs(self, packs: Sequence[FileRef]) -> set[FileRef]:
        """Return the INTERMEDIATE packs that the successor would delete, or that another site keeps."""
        optional = {pack for pack in packs if pack.kind == FileKind.INTERMEDIATE}
        # The source may have reused a pack from an earlier campaign's block, with another owner.
        for campaign in (
            sorted({pack.campaign for pack in optional}) if self._request.keeps_intermediates else ()
        ):
            group = [pack for pack in optional if pack.campaign == campaign]
            blocks = await self._read_blocks(campaign, sorted({pack.block for pack in group}))
            remote_blocks = {index for index, block in blocks.items() if block.has_remote_intermediates}
            optional -= {pack for pack in group if pack.block not in remote_blocks}
        return optional

    async def list_recorded_files(self, source: MatchSource, matcher: PlanMatcher) -> RecordedFiles:
        records: RecordedFiles = {}
        async with aclosing(self._iterate_candidates(source, matcher, self.unmatched_jobs)) as candidates:
            async for _, source_rows, pairs in candidates:
                files = await asyncio.to_thread(read_file_contents, source_rows.table, pairs.other_jobs)
                records.update(zip(pairs.jobs.tolist(), files, strict=True))
        return records

    async def list_uses(self, source: MatchSource, matcher: PlanMatcher) -> list[tuple[SoftwareUse, bytes]]:
        """Return each use that decides a job's reuse, with those jobs. Its record is at this site."""
        listed, stage = [], matcher.expander.plan.graph.get_stage_name(self._request.block)
        async with aclosing(self._iterate_results(source, matcher, self.unmatched_jobs)) as results:
            async for _, _, source_rows, pairs in results:
                uses, indexes = rows.group_by_use(source_rows, pairs, self._stores.site, stage)
                for index, use in enumerate(uses):
                    listed.append((use, BitMap(pairs.jobs[indexes == index].tolist()).serialize()))
        return listed

    async def _iterate_candidates(
        self, source: MatchSource, matcher: PlanMatcher, jobs: BitMap
    ) -> AsyncGenerator[tuple[SourceBlock, SourceRows, JobPairs], None]:
        """Yield each of the source's blocks with the results that are reusable if their packs are present."""
        async with aclosing(self._iterate_results(source, matcher, jobs)) as results:
            async for index, block, source_rows, pairs in results:
                pairs = rows.select_confirmed_pairs(source_rows, pairs, self._request)
                if len(pairs.jobs) and matcher.expander.plan.graph.get_stage(self._request.block).sources:
                    pairs = await self._compare_inputs(matcher, index, source_rows, pairs)
                yield block, source_rows, pairs

    async def _iterate_results(
        self, source: MatchSource, matcher: PlanMatcher, jobs: BitMap
    ) -> AsyncGenerator[tuple[int, SourceBlock, SourceRows, JobPairs], None]:
        """Yield each of the source's blocks, with its index and the results that have equal fingerprints."""
        request = self._request
        pairs_by_block = await asyncio.to_thread(self._pair_jobs, matcher, jobs) if jobs else {}
        for index, block in (await self._read_blocks(source.plan.campaign, list(pairs_by_block))).items():
            manifest = block.seal.manifest
            if not (block.is_held and (await ensure_replicas(self._stores, request, [manifest])).all()):
                continue
            source_rows = await asyncio.to_thread(read_source_rows, await self._stores.read_file(manifest))
            if (
                source_rows.records
                and not (await ensure_replicas(self._stores, request, source_rows.records)).all()
            ):
                continue
            pairs = pairs_by_block[index]
            pairs = pairs.select_pairs(
                rows.select_candidate_rows(source_rows, request.versions)[pairs.other_jobs]
            )
            pairs = await asyncio.to_thread(
                rows.apply_rerun_rules, matcher.expander, request.block, source_rows, pairs, source.rerun
            )
            if len(pairs.jobs) and (first := await self._read_first_instance(matcher.expander.plan)):
                pairs = rows.select_equal_outputs(source_rows, pairs, first)
            yield index, block, source_rows, pairs

    async def _read_first_instance(self, plan: Plan) -> OutputLocations | None:
        """Return the outputs of the block that the requested one repeats, if its stage has `repeats`."""
        stage = plan.graph.get_stage(self._request.block)
        if stage.repeats and self._first_instance is None:
            first = plan.graph.get_parallel_block(self._request.block, stage.repeats)
            contents = await self._stores.read_file(
                next(file for file in self._request.inputs if file.block == first)
            )
            names = plan.pipeline.stages[stage.name].outputs
            self._first_instance = await asyncio.to_thread(read_output_locations, contents, names)
        return self._first_instance

    def _pair_jobs(self, matcher: PlanMatcher, candidates: BitMap) -> dict[int, JobPairs]:
        block, jobs = self._request.block, np.array(candidates.to_array(), np.int64)
        if not matcher.has_same_table_rules(block):
            return {}
        return matcher.pair_jobs(block, jobs[matcher.find_unchanged_jobs(block)[jobs]])

    async def _compare_inputs(
        self, matcher: PlanMatcher, source_block: int, source: SourceRows, pairs: JobPairs
    ) -> JobPairs:
        """Return the jobs whose current inputs are those that they read."""
        request, expander = self._request, matcher.expander
        if self._input_locations is None:
            read_blocks = set(await asyncio.to_thread(rows.list_read_blocks, expander, request.block))
            files = [(file, ()) for file in request.inputs if file.block in read_blocks]
            self._input_locations = await self._read_locations(expander.plan, request.block, files)
        indexes = await asyncio.to_thread(rows.list_read_blocks, matcher.other, source_block)
        blocks = (await self._read_blocks(source.campaign, indexes)).values()
        try:
            source_locations = await self._read_locations(
                matcher.other.plan,
                source_block,
                [(block.seal.manifest, block.holders) for block in blocks if block.seal.excluded_job_count],
            )
        except RpcError as error:
            if error.is_overload or not request.skips_unreachable:
                raise
            return pairs.select_pairs(slice(0))
        current = await asyncio.to_thread(
            rows.fingerprint_current_inputs, matcher, request.block, self._input_locations
        )
        earlier = await asyncio.to_thread(
            rows.fingerprint_source_inputs, matcher.other, source_block, source, source_locations
        )
        for digests, earlier_digests in zip(current, earlier, strict=True):
            pairs = pairs.select_pairs(digests[pairs.jobs] == earlier_digests[pairs.other_jobs])
        return pairs

    async def _read_locations(
        self, plan: Plan, reader: int, files: Sequence[tuple[FileRef, Sequence[str]]]
    ) -> rows.InputLocations:
        """`files` has manifests that the block `reader` reads, each with other sites that hold it."""
        names, locations = plan.pipeline.get_inputs(plan.graph.get_stage_name(reader)), {}

        async def read_manifest(item: tuple[FileRef, Sequence[str]]) -> None:
            contents, block = await self._stores.read_file(*item), item[0].block
            outputs = names[plan.graph.get_stage_name(block)]
            locations[block] = await asyncio.to_thread(read_output_locations, contents, outputs)

        await process_items(read_manifest, files, MAX_CONCURRENT_READS)
        return locations

    async def _read_blocks(self, campaign: str, blocks: list[int]) -> dict[int, SourceBlock]:
        return await self._leader.call(
            READ_SOURCE_BLOCKS, SourceQuery(campaign, blocks), timeout_s=LEADER_TIMEOUT_S
        )
