"""The lookup table of campaigns' owners. The truth takes from Weir which row a window saw, and holds that to the writer's times."""
import collections
from typing import TYPE_CHECKING, NamedTuple, Optional

from .truth import SLOT_MS
from .verdicts import Verdicts

if TYPE_CHECKING:
    from .record import Record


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


def owner_in(record: 'Record', start: int, campaign: Optional[str]) -> Optional[str]:
    if campaign not in record.owner_rows:
        return None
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
