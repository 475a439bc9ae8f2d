"""The lookup table of campaigns' owners. The truth takes from Weir which row a window saw, and holds that to the writer's times."""
import collections
import itertools
from typing import TYPE_CHECKING, NamedTuple, Optional

from .truth import SLOT_MS, UNKNOWN_OWNER
from .verdicts import Verdicts

if TYPE_CHECKING:
    from .record import Record

FIRST_COPY_MS = 15_000      # What a node that has started again gets to read the table.


class Row(NamedTuple):
    owner: str
    sent: int
    acknowledged: int


def read(text: str) -> dict[str, list[Row]]:
    """Each campaign's rows, oldest first."""
    rows = collections.defaultdict(list)
    for campaign, owner, sent, acknowledged in map(str.split, text.splitlines()):
        rows[campaign].append(Row(owner, int(sent), int(acknowledged)))
    return dict(rows)


def claimed(record: 'Record') -> dict[tuple[int, str], set[str]]:
    """The owners that results, recounts and replays give a campaign, by the window's start."""
    owners = collections.defaultdict(set)
    for window in (*record.results.values(), *record.recounts.values(), *record.replayed.values()):
        if 'owner' in window.query.by:
            for row in window.rows.values():
                if row['measures']['views']['low'] or row['measures']['clicks']['low']:
                    owners[window.start, row['group']['g']].add(row['group']['owner'])
    return dict(owners)


def due(rows: list[Row], before: float) -> int:
    """The place of the last row that was acknowledged before a time."""
    return max((i for i, row in enumerate(rows) if row.acknowledged < before), default=0)


def outages(record: 'Record') -> list[tuple[int, int]]:
    """When no node may have been copying the table."""
    nodes = [name for name, starts in record.story['starts'].items() if name.startswith('node') and starts]
    overlaps = ((max(fault['from'] for fault in faults), min(fault['to'] for fault in faults))
                for faults in itertools.product(*([fault for fault in record.faults if node in fault['machines']] for node in nodes)))
    return [(start - SLOT_MS, end + FIRST_COPY_MS) for start, end in overlaps if start < end]


def doubted(record: 'Record') -> set[tuple[int, str]]:
    """The windows' starts and campaigns to which Weir gave no owner, and had cause to. Their events must count as invalid.

    The cause is a value that was sent before the window and overwritten, all in one outage, and a later row of the campaign in it.
    """
    found = set()
    for first, last in outages(record):
        lost = [row.sent for rows in record.owner_rows.values() for row, following in zip(rows, rows[1:])
                if first <= row.acknowledged and following.sent <= last]
        found |= {(start, campaign) for start in record.truth.slots for campaign, rows in record.owner_rows.items()
                  if lost and min(lost) <= start and any(start <= row.acknowledged and row.sent <= last for row in rows)}
    flagged = {window.start for window in (*record.results.values(), *record.recounts.values())
               if 'owner' in window.query.by and 'invalid_input' in window.reasons}
    return {(start, campaign) for start, campaign in found - record.claimed_owners.keys() if start in flagged}


def owner_in(record: 'Record', start: int, campaign: Optional[str]) -> Optional[str]:
    if campaign not in record.owner_rows:
        return None
    if (start, campaign) in record.doubted_owners:
        return UNKNOWN_OWNER
    rows = record.owner_rows[campaign]
    return min(record.claimed_owners.get((start, campaign), {rows[due(rows, start - SLOT_MS)].owner}))


def rows_seen(record: 'Record', v: Verdicts) -> None:
    for (start, campaign), owners in record.claimed_owners.items():
        label = f'{campaign} from {record.clock(start)} belongs to {sorted(owners)}'
        v.check(58, len(owners) == 1, label)
        rows = record.owner_rows.get(campaign, [])
        oldest = due(rows, start - SLOT_MS)
        allowed = [row.owner for i, row in enumerate(rows) if i >= oldest and (i == 0 or row.sent <= start)]
        v.check(59, owners <= set(allowed), f'{label}, and not one of {allowed}')


ALL = (rows_seen,)
