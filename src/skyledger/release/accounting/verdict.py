"""Decides which of a table's unpublished rows are lost (journal/row-accounting.md).

A dropped row must be published by another patch, unless its owner is excluded, or the owner has no job and
the table's positions do not come from the images, as in a list of targets. Equal positions from different
inputs prove the latter. Otherwise the operator must state it.

Any other unpublished row refuses the release. It is only *unconfirmed*, which has a waiver of its own, if the
owner read the image under it and the table is *measured*: its jobs disagree even on the same images.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from skyledger.formats.catalog import CATALOG_OUTPUT, INDEX_ORDER
from skyledger.formats.position_samples import MATCH_RADIUS_ARCSEC
from skyledger.formats.rows_header import MAX_SAMPLED_ROWS, POSITION_CAUSES, PositionFault
from skyledger.plan.arrays import BoolArray, FloatArray, IntArray, sort_unique
from skyledger.plan.healpix import compute_cell_radius_deg, compute_centers
from skyledger.plan.plan import Plan
from skyledger.plan.sphere import ARCSECOND
from skyledger.protocol.release import RowComparison
from skyledger.protocol.row_accounts import RowAccount
from skyledger.release.accounting.chance_pairs import exceeds_chance
from skyledger.release.accounting.counting import count_lost_rows
from skyledger.release.accounting.model import (
    DROPPED_DTYPE,
    JOB_DTYPE,
    MAX_POINTING_ERROR_DEG,
    MAX_STRAY_ROWS,
    Cause,
    CauseKind,
    Fate,
)

MIN_COPIES_PER_REMEASURED_ROW = 10  # A lost source of one visit may lie beside that of another visit.
MAX_LISTED_PATCHES = 5

_MATCHED = [Fate.COPIED, Fate.REMEASURED, Fate.DOUBTFUL_MATCH]
_UNCONFIRMED = [Fate.OMITTED, Fate.DECLINED, Fate.DOUBTFUL]
_OUTSIDE_SURVEY = [Fate.UNPLANNED, Fate.DISTANT]
_NEAR_UNREAD_IMAGE = [Fate.DOUBTFUL, Fate.DOUBTFUL_MATCH, Fate.UNREAD, Fate.UNPLANNED]


class TableVerdict:
    def __init__(self, table: str, parts: Sequence[RowComparison], plan: Plan) -> None:
        self._subject = "the catalog" if table == CATALOG_OUTPUT else f"table {table!r}"
        self._is_catalog = table == CATALOG_OUTPUT
        self._parts = parts
        self._plan = plan
        all_jobs = np.frombuffer(b"".join(part.kept for part in parts), JOB_DTYPE)
        self._all_jobs = all_jobs[all_jobs["patch"].argsort()]
        jobs = np.frombuffer(b"".join(part.dropped for part in parts), DROPPED_DTYPE)
        self._jobs = jobs = jobs[jobs["patch"].argsort()]
        self._indexes = self._all_jobs["patch"].searchsorted(jobs["patch"])
        self._counts = counts = jobs["counts"].astype(np.int64)
        # A table that follows the catalog's rows has none, nor has one whose jobs all precede rows version 4.
        self.has_positions = self._is_catalog or bool(len(jobs) or all_jobs["position_digest"].any())

        is_list = self._find_list_jobs()
        is_anchored = is_list | (jobs["row_count"] > 0)
        is_anchored |= counts[:, [*_MATCHED, Fate.EXCLUDED, Fate.OMITTED, Fate.OUTSIDE_CONE]].any(axis=1)
        # Jobs with nothing to show that their positions are right, and enough rows to expect it.
        is_suspect = jobs["has_sample"] & (jobs["dropped_count"] > MAX_STRAY_ROWS)
        is_suspect &= jobs["position_digest"] != 0  # A dependent table only counts its unmatched rows.
        # A search for transients also reports the stars of which it lacks the other images.
        if (jobs["overruled_count"][is_anchored] > MAX_STRAY_ROWS).any():
            is_suspect &= counts.sum(axis=1) - jobs["overruled_count"] > MAX_STRAY_ROWS
        self._is_misplaced = ~is_anchored & (is_suspect | (jobs["position_fault"] > 0))
        self._is_unverifiable = ~is_anchored & ~jobs["has_sample"]
        is_from_images = self._find_image_bound_jobs()
        # If all jobs return one list, the patch that contains a row has returned it too.
        digests = all_jobs["position_digest"]
        self._is_common_list = is_list & (len(sort_unique(digests[digests != 0])) == 1)
        is_list &= ~is_from_images

        is_lost = np.zeros(counts.shape, np.bool_)
        is_lost[:, [Fate.UNREAD, Fate.EMPTY_OWNER]] = True
        is_lost[:, [Fate.DOUBTFUL, Fate.DOUBTFUL_MATCH]] = not self._is_measured()
        is_lost[:, [Fate.DISTANT, Fate.REMOTE]] = ~is_list[:, None]
        max_distance_deg = MAX_POINTING_ERROR_DEG + math.degrees(plan.camera.margin)
        is_off_image = self._get_distances(Fate.UNPLANNED) > max_distance_deg
        is_off_image |= is_list & counts[:, [Fate.DISTANT, Fate.REMOTE]].any(axis=1)
        # Jobs that disagree on most positions have measured them, which takes an image.
        is_off_image &= is_list | (self._count_remeasured_rows() <= counts[:, Fate.COPIED].sum())
        is_lost[:, Fate.UNPLANNED] = not (is_anchored & is_off_image & ~is_from_images).any()
        is_lost[self._is_misplaced] = True
        self._lost_counts = counts * is_lost

    def build_account(self) -> RowAccount:
        totals = (self._counts - self._lost_counts).sum(axis=0)
        dropped_count = int(self._jobs["dropped_count"].sum())
        border_cells = [cell for part in self._parts for cell in part.border_cells]
        duplicate_count = sum(part.duplicate_count for part in self._parts)
        pairs = [part.undecided_pairs for part in self._parts]
        if exceeds_chance(
            np.sum([item.counts for item in pairs], axis=0),
            np.sum([item.expected_counts for item in pairs], axis=0),
        ):
            duplicate_count += sum(item.row_count for item in pairs)
            border_cells.append(min(item.closest for item in pairs if item.closest)[1])
        return RowAccount(
            row_count=int(self._all_jobs["row_count"].sum()),
            dropped_count=dropped_count,
            matched_count=int(totals[_MATCHED].sum()),
            excluded_count=int(totals[Fate.EXCLUDED]),
            outside_survey_count=int(totals[[*_OUTSIDE_SURVEY, Fate.OUTSIDE_CONE]].sum()),
            unconfirmed_count=int(totals[_UNCONFIRMED].sum()),
            lost_count=int(self._lost_counts.sum() - self._lost_counts[:, Fate.REMOTE].sum()),
            unchecked_count=dropped_count - int(self._counts.sum() - self._counts[:, Fate.REMOTE].sum()),
            duplicate_count=duplicate_count,
            omitted_count=sum(part.omitted_count for part in self._parts),
            border_example=_get_position(min(border_cells)) if border_cells else None,
            unchecked_patch_count=sum(part.unchecked_patch_count for part in self._parts),
        )

    def list_causes(self, *, allows_rows_outside_survey: bool) -> list[Cause]:
        """Return each reason to refuse the release, with its remedy."""
        account = self.build_account()
        texts = {
            CauseKind.LOST: [
                *self._list_losses(),
                *(() if allows_rows_outside_survey else self._list_unproven_causes()),
            ],
            CauseKind.UNCONFIRMED: list(self._list_unconfirmed_causes(account)),
            CauseKind.BORDER: list(self._list_border_causes(account)),
        }
        return [Cause(kind, text) for kind in texts for text in texts[kind]]

    def _list_unconfirmed_causes(self, account: RowAccount) -> Iterator[str]:
        counts = self._counts - self._lost_counts
        # `omitted_count` has a cause of its own, but counts an object only if both of its rows are unmatched.
        fates = [Fate.DECLINED, Fate.DOUBTFUL]
        unconfirmed_counts = counts[:, fates if account.omitted_count else _UNCONFIRMED].sum(axis=1)
        if (is_selected := unconfirmed_counts > 0).any():
            yield (
                f"{self._subject} lacks {unconfirmed_counts.sum():,} row(s) that "
                f"{self._format_jobs(is_selected)} returned{self._format_example(is_selected, fates, counts)}"
                "; the patches that contain them did not return them, so they are marginal detections, or "
                "come from a mispointed image that those patches do not read; remedy: return no rows from "
                "the edge of a stack, or raise sky.input_margin_arcsec "
                f"(now {self._plan.camera.margin / ARCSECOND:.0f}) above the pointing error"
            )
        unrecorded_counts = self._jobs["dropped_count"] - self._counts.sum(axis=1)
        if (is_selected := (unrecorded_counts > 0) & ~self._is_common_list & ~self._is_misplaced).any():
            yield (
                f"{self._subject} may lack any of {unrecorded_counts[is_selected].sum():,} row(s) that "
                f"{self._format_jobs(is_selected)} dropped without recording their positions; a job records "
                f"{MAX_SAMPLED_ROWS:,}, and one of an earlier build fewer or none; remedy: run those jobs "
                "again, and return only the rows near the patch"
            )

    def _list_border_causes(self, account: RowAccount) -> Iterator[str]:
        if account.border_example:
            ra, dec = account.border_example
            yield (
                f"{self._subject} has {account.duplicate_count:,} row(s) on patch borders twice and lacks "
                f"{account.omitted_count:,}, such as the one at ra = {ra}, dec = {dec}; two patches measured "
                f"positions within {MATCH_RADIUS_ARCSEC:g} arcsecond on opposite sides; remedy: measure "
                "positions on one pixel grid that all patches share"
            )

    def _list_losses(self) -> Iterator[str]:
        if self._is_misplaced.any():
            example = self._format_example(self._is_misplaced, list(Fate)[Fate.DECLINED :], self._lost_counts)
            yield (
                f"{self._subject} lacks every row of {self._format_jobs(self._is_misplaced)}, whose rows lie "
                f"outside their patch{example}; {self._guess_cause(self._is_misplaced)}"
            )
        elif self._is_unverifiable.any():
            yield from self._list_causes_by_count()
        if (is_selected := self._select_losses(_NEAR_UNREAD_IMAGE)).any():
            distance_deg = max(
                self._get_distances(fate)[is_selected & (self._lost_counts[:, fate] > 0)].max(initial=0)
                for fate in _NEAR_UNREAD_IMAGE
            )
            yield (
                f"{self._describe_losses(is_selected, _NEAR_UNREAD_IMAGE)}; the patches that contain them do "
                f"not read their images, whose footprints are up to {math.ceil(3600 * distance_deg):,} "
                "arcseconds away; remedy: correct the pointings, the camera or the WCS, or raise "
                f"sky.input_margin_arcsec (now {self._plan.camera.margin / ARCSECOND:.0f}) above their error"
            )
        if (is_selected := self._select_losses([Fate.EMPTY_OWNER])).any():
            yield (
                f"{self._describe_losses(is_selected, [Fate.EMPTY_OWNER])}; that patch read the same images, "
                "and has no row at all; remedy: find out why with `skyledger jobs run --patch`"
            )
        if (is_selected := self._select_losses([Fate.DISTANT, Fate.REMOTE])).any():
            yield (
                f"{self._describe_losses(is_selected, [Fate.DISTANT, Fate.REMOTE])}; they are beyond "
                f"the reach of the job's images; {self._guess_cause(is_selected)}"
            )

    def _list_unproven_causes(self) -> Iterator[str]:
        """Yield a reason if rows outside the survey may come from a mispointed image, or be placeholders."""
        counts = self._counts - self._lost_counts
        if not (is_selected := counts[:, [*_OUTSIDE_SURVEY, Fate.REMOTE]].any(axis=1)).any():
            return
        jobs = self._all_jobs[self._all_jobs["has_sample"] & ~self._all_jobs["is_excluded"]]
        order = jobs["position_digest"].argsort()
        positions, inputs = jobs["position_digest"][order], jobs["input_digest"][order]
        lists = positions[1:][(positions[1:] == positions[:-1]) & (inputs[1:] != inputs[:-1])]
        queries = self._jobs["position_digest"]
        if (
            is_selected := is_selected & (lists.searchsorted(queries, "right") == lists.searchsorted(queries))
        ).any():
            example = self._format_example(is_selected, _OUTSIDE_SURVEY, counts)
            yield (
                f"{self._subject} lacks rows outside the survey that {self._format_jobs(is_selected)} "
                f"returned{example}; remedy: correct the pointings or the placeholder positions, or if the "
                "rows are targets or reference stars, set policy.allow_rows_outside_survey = true"
            )

    def _list_causes_by_count(self) -> Iterator[str]:
        order, row_count = self._plan.patch_order, int(self._all_jobs["row_count"].sum())
        # The largest distance between the centres of two patches that share an image.
        radius_deg = self._plan.camera.detector_diameter_deg + 2 * compute_cell_radius_deg(order)
        lost_count = count_lost_rows(self._all_jobs, self._jobs[self._is_unverifiable], order, radius_deg)
        if lost_count > row_count + (0 if self._is_catalog else MAX_STRAY_ROWS):
            yield (
                f"{self._subject} has {row_count:,} rows, and {self._format_jobs(self._is_unverifiable)} of "
                f"an earlier build returned {lost_count:,} more that no patch within {radius_deg:.2g} "
                f"degrees of theirs keeps; {self._guess_cause(self._is_unverifiable)}"
            )

    def _guess_cause(self, is_selected: BoolArray) -> str:
        faults = self._jobs["position_fault"][is_selected]
        fault = PositionFault(
            np.bincount(faults[faults > PositionFault.DISTANT], minlength=1).argmax().item()
        )
        cause = POSITION_CAUSES.get(fault, "a WCS is missing or wrong, or ra and dec are not ICRS degrees")
        return f"probably {cause}; remedy: return only rows with a true position, in ICRS degrees"

    def _is_measured(self) -> bool:
        copied_count = self._counts[:, Fate.COPIED].sum()
        return bool(
            self._jobs["has_contradiction"].any()
            or copied_count <= MIN_COPIES_PER_REMEASURED_ROW * self._count_remeasured_rows()
        )

    def _count_remeasured_rows(self) -> int:
        return int(self._counts[:, [Fate.REMEASURED, Fate.DOUBTFUL_MATCH]].sum())

    def _find_image_bound_jobs(self) -> BoolArray:
        """Return whether each job's positions follow from its inputs, as a whole image's sources do.

        A cone around the patch differs between jobs with equal inputs, and a list is equal for other inputs.
        """
        jobs = self._all_jobs[self._all_jobs["has_sample"] & ~self._all_jobs["is_excluded"]]
        # Only sorts: `np.isin` and a plain `np.unique` hold the GIL for seconds on a year's patches.
        order = jobs["input_digest"].argsort()
        positions, inputs = jobs["position_digest"][order], jobs["input_digest"][order]
        is_repeat = inputs[1:] == inputs[:-1]
        is_function = is_repeat.any() and (positions[1:] == positions[:-1])[is_repeat].all()
        # With one set of inputs, only a row beyond the reach of any pointing error shows a list.
        if not is_function or (is_repeat.all() and self._counts[:, [Fate.DISTANT, Fate.REMOTE]].any()):
            return np.zeros(len(self._jobs), np.bool_)
        digests, queries = np.sort(positions[np.append(True, ~is_repeat)]), self._jobs["position_digest"]
        result: BoolArray = digests.searchsorted(queries, "right") - digests.searchsorted(queries) == 1
        return result

    def _find_list_jobs(self) -> BoolArray:
        """Return whether each job returned the same positions as others, and some of those are published."""
        jobs, row_counts = self._jobs, self._all_jobs["row_count"]
        digests = self._all_jobs["position_digest"].copy()
        known_digests = digests[digests != 0]
        has_one_digest = len(sort_unique(known_digests)) == 1
        # A job before rows version 4 has no digest, and a count of the dropped rows only for the catalog.
        if self._is_catalog and has_one_digest and len(known_digests) > 1:
            returned_counts = row_counts + self._all_jobs["dropped_count"]
            digests[returned_counts == returned_counts[digests.argmax()]] = known_digests[0]
        _, groups, job_counts = np.unique(digests, return_inverse=True, return_counts=True)
        job_groups = groups[self._indexes]
        totals = np.bincount(groups, row_counts)[job_groups] + self._counts[:, Fate.EXCLUDED]
        if not self._is_catalog:  # It may have returned any list.
            totals += row_counts[digests == 0].sum()
        is_shared = (job_counts[job_groups] > 1) | has_one_digest
        # A list in another unit also has rows in the survey by chance, so one that may be needs half.
        required = np.where(jobs["position_fault"] > PositionFault.DISTANT, jobs["dropped_count"] / 2, 1)
        result: BoolArray = (digests[self._indexes] != 0) & is_shared & (totals >= required)
        return result

    def _get_distances(self, fate: Fate) -> FloatArray:
        return np.asarray(self._jobs["distances"][:, fate - Fate.DECLINED], np.float32)

    def _select_losses(self, fates: list[Fate]) -> BoolArray:
        result: BoolArray = self._lost_counts[:, fates].any(axis=1) & ~self._is_misplaced
        return result

    def _describe_losses(self, is_selected: BoolArray, fates: list[Fate]) -> str:
        example = self._format_example(is_selected, fates, self._lost_counts)
        return f"{self._subject} lacks rows that {self._format_jobs(is_selected)} returned{example}"

    def _format_jobs(self, is_selected: BoolArray) -> str:
        patches: IntArray = self._jobs["patch"][is_selected]
        listed = ", ".join(map(str, patches[:MAX_LISTED_PATCHES]))
        return f"{len(patches):,} job(s) (patch {listed}{', ...' * (len(patches) > MAX_LISTED_PATCHES)})"

    def _format_example(self, is_selected: BoolArray, fates: list[Fate], counts: IntArray) -> str:
        jobs, columns = np.nonzero(counts[:, fates] * is_selected[:, None])
        if not len(jobs):
            return ""
        cell = self._jobs["examples"].item(jobs[0], fates[columns[0]] - Fate.DECLINED)
        ra, dec = _get_position(cell)
        owner = cell >> 2 * (INDEX_ORDER - self._plan.patch_order)
        return f", such as the one at ra = {ra}, dec = {dec} in patch {owner}"


def _get_position(cell: int) -> tuple[float, float]:
    ra, dec = (round(float(value), 5) + 0.0 for value in compute_centers(cell, INDEX_ORDER))
    return ra % 360, dec
