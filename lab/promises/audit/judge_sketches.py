"""Judges percentiles and distinct counts, against the values of every acknowledged event."""
import csv
import io
from typing import Any

from .jobs import DISTINCT, Query
from .judge_results import true_groups
from .record import Record
from .truth import Sums
from .verdicts import Verdicts, holds, is_exact, show, widest_arm

FEW_VALUES = 350      # Safely under the promised "about 400".


def promised_arm(measure: str, value: float) -> float:
    """The promised 2.6% has two digits, and a count's ends are whole numbers."""
    if measure != DISTINCT:
        return 0.01 * value
    return 0.001 * value if value <= FEW_VALUES else 0.0265 * value + 1


def is_near(measure: str, estimate: float, value: float) -> bool:
    """A distinct count may miss its bound, but not by as much again, which is four standard errors."""
    return abs(estimate - value) <= (max(1, 2 * promised_arm(measure, value)) if measure == DISTINCT else promised_arm(measure, value))


def whole_row(row: dict[str, Any], sums: Sums, query: Query) -> list[tuple[str, bool, str]]:
    """For each measure of a row that claims every event: whether it is right, and the objection if not."""
    outcomes = []
    for measure, bound in row['measures'].items():
        value = sums.of(measure)
        if measure not in query.sketches or value is None or bound['estimate'] is None:
            is_right = is_exact(bound) and holds(bound, value)
        else:
            is_right = (widest_arm(bound) <= 1.0001 * promised_arm(measure, bound['estimate']) and is_near(measure, bound['estimate'], value)
                        and (holds(bound, value) or measure == DISTINCT and not is_exact(bound)))
        outcomes.append((measure, is_right, f'{measure} is {show(bound)}, and truly {value}'))
    return outcomes


def results(record: Record, v: Verdicts) -> None:
    for window in record.results.values():
        for group, row in window.rows.items() if window.query.sketches else ():
            sums = true_groups(record, window).get(group, Sums())
            is_whole = row['basis'] in window.query.whole_bases
            for measure, is_right, objection in whole_row(row, sums, window.query) if is_whole else ():
                v.check(61 if measure == DISTINCT else 60, is_right, f'{window.label}, {group}: {objection}')
            for measure in window.query.sketches:
                value = sums.of(measure)
                held = holds(row['measures'][measure], value)
                if not is_whole:
                    v.bound(62, f"{measure} over {'missing' if 'missing_input' in row['reasons'] else 'skipped'} input", window.end, held)
                elif measure == DISTINCT:
                    v.bound(61, 'few values' if value <= FEW_VALUES else 'many values', window.end, held)


def merged_row(row: dict[str, Any], sums: Sums, query: Query, label: str, v: Verdicts) -> None:
    """Totals share their values and so miss together. Hence each is judged by itself, and no rate is."""
    v.check(63, row['basis'] in query.whole_bases, f"{label} is {row['basis']}")
    for _, is_right, objection in whole_row(row, sums, query):
        v.check(63, is_right, f'{label}: {objection}')


def recounts(record: Record, v: Verdicts) -> None:
    for recount in record.recounts.values():
        for group, row in recount.rows.items() if recount.query.sketches else ():
            merged_row(row, true_groups(record, recount).get(group, Sums()), recount.query, f'the recount of {recount.label}, {group}', v)


def bills(record: Record, v: Verdicts) -> None:
    for bill in record.story['bills']:
        job = record.job_at(bill['from'])
        query = job.query(bill['query'])
        if bill['status'] != 0 or not query.sketches or not query.has_totals:
            continue
        groups = record.truth.total(query, 1000 * job.lateness * query.event_time, bill['from'], bill['to'], query.by)
        for row in csv.DictReader(io.StringIO(bill['csv'])):
            for measure in query.sketches:
                value = groups.get(tuple(row[field] for field in query.by), Sums()).of(measure)
                v.check(63, is_near(measure, float(row[measure] or 0), value or 0), f'a bill has {row}, and {measure} is truly {value}')


ALL = (results, recounts, bills)
