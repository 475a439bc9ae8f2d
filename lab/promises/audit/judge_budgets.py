"""Judges budgets and their alerts. Each budget has its query's name, and runs from the job's start."""
import collections

from .jobs import DEADLINE_MS, LIMITS, THRESHOLDS
from .judge_gateway import campaigns, where
from .record import Record
from .verdicts import Verdicts, holds, is_exact, show


def spent(record: Record, budget: str, campaign: str, to: int) -> int:
    sums = record.truth.total(record.versions[0][1].query(budget), 0, record.first, to, ('g',)).get((campaign,))
    return sums.cost if sums else 0


def answers(record: Record, v: Verdicts) -> None:
    for ask in record.answers('budget'):
        body, label = ask['json'], where(record, ask)
        listed = sorted(row['group']['g'] for row in body['rows'])
        v.check(168 if campaigns(ask) else 162, listed == sorted(campaigns(ask) or LIMITS), f'{label} has {len(listed)} rows')
        overdue = ask['sent'] - (body['to'] + record.versions[0][1].query(ask['query']).step_ms + DEADLINE_MS)
        lacks_a_window = overdue > 1500 or any(window.name == ask['query'] and window.end <= body['to'] and window.committed > ask['at']
                                               for window in record.results.values())
        for row in body['rows']:
            campaign, bound = row['group']['g'], row['spent']
            true = spent(record, ask['query'], campaign, body['to'])
            if is_exact(bound):
                v.check(162, holds(bound, true), lambda: f'{label}: {campaign} has spent {show(bound)}, and truly {true}')
            else:
                v.bound(162, 'what is spent', body['to'], holds(bound, true))
            v.check(103, abs(row['left'] - (LIMITS[campaign] - row['pace'])) < 1 and not (row['safe'] and (body['stale'] or lacks_a_window)),
                    lambda: f'{label}, {overdue} ms after its next window was due: {row}')
            v.check(164, row['safe'] != bool(row['reasons']) and not (row['safe'] and row['pace'] >= LIMITS[campaign]), lambda: f'{label}: {row}')


def alerts(record: Record, v: Verdicts) -> None:
    written = collections.defaultdict(list)
    for alert in record.alerts:
        written[alert['budget'], alert['group']['g'], alert['threshold']].append(alert['certainty'])
        reached = alert['spent']['low'] >= alert['threshold'] * LIMITS[alert['group']['g']]
        v.check(166, reached or alert['certainty'] == 'maybe', f'{alert} is not sure')
    if record.alerts:
        v.check(166, len({alert['id'] for alert in record.alerts}) == len(record.alerts), 'two alerts have one id')
    for query in record.versions[0][1].queries:
        for campaign, share in ((campaign, share) for campaign in LIMITS for share in THRESHOLDS if query.has_budget):
            said, true = written[query.name, campaign, share], spent(record, query.name, campaign, record.horizon)
            label = f'{query.name} has the alerts {said} for {share:.0%} of {campaign}, which spent {true} of {LIMITS[campaign]}'
            v.check(166, said in ([], ['maybe'], ['surely'], ['maybe', 'surely']), label)
            if true >= share * LIMITS[campaign]:
                v.check(103, said.count('surely') == 1 or record.story['still_recounting'], label)
            else:      # A `low` may miss, at the stated rate.
                v.bound(166, 'no false alert', campaign, 'surely' not in said)


ALL = (answers, alerts)
