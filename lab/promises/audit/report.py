"""Applies all judges to records, and prints a verdict on each promise."""
import collections
import concurrent.futures
import os
import re
import traceback

from . import judge_budgets, judge_doubts, judge_gateway, judge_results, judge_sketches, judge_time, owners
from .record import Record, Window, load
from .verdicts import Verdicts

JUDGES = (*judge_results.ALL, *judge_doubts.ALL, *judge_sketches.ALL, *judge_time.ALL, *judge_gateway.ALL, *judge_budgets.ALL, *owners.ALL)
MANY_GROUPS = 40_000


def promises() -> dict[int, list[str]]:
    """The cells of each promise's row. The first is its text, and the last says how it is judged."""
    with open(os.path.join(os.path.dirname(os.path.abspath(__file__)), '../../../docs/promises.md')) as page:
        return {int(number): [cell.strip() for cell in cells.split('|')]
                for number, cells in re.findall(r'^\| P(\d+) \| (.*) \|$', page.read(), re.M)}


def judge_under_others(record: Record, verdicts: Verdicts) -> None:
    for number, (*_, judged) in promises().items():
        if judged.startswith('Under ') and re.findall('`(.*)`', judged) in ([], [record.name]):
            for other in map(int, re.findall(r'P(\d+)', judged)):
                if verdicts.checked[other]:
                    verdicts.check(number, not verdicts.objections.get(other), f'P{other} broke')


def judge(record):
    verdicts = Verdicts()
    verdicts.scenario = record.name
    for function in JUDGES:
        function(record, verdicts)
    verdicts.judge_rates()
    # These two say that something makes no difference, so they hold if the others do while it is done.
    wrong = [f'P{promise}' for promise in (1, 2, 5, 9, 10, 15, 16, 19, 21, 38, 45, 47) if verdicts.objections.get(promise)]
    for promise, condition in ((35, 'node_clocks'), (56, 'damaged_topics')):
        if record.story.get(condition):
            verdicts.check(promise, not wrong, f'{wrong} broke')
    # And these that no answer is wrong or lacking under some condition.
    wrong = [f'P{promise}' for promise in (7, 8, 9, 10, 11, 15, 16, 17, 21, 24, 38, 40, 42, 45) if verdicts.objections.get(promise)]
    if record.story.get('loans'):
        verdicts.check(65, not wrong, f'{wrong} broke')
    for window in record.results.values():
        if window.query.is_put_off:
            verdicts.check(191 if window.query.unique else 200, window.is_exact and not wrong, f'{window.label} says {sorted(window.reasons)}, and {wrong} broke')
    for window in large_windows(record):
        verdicts.check(159, not wrong and 'too_many_groups' not in window.reasons, f'{window.label} says {sorted(window.reasons)}, and {wrong} broke')
    judge_under_others(record, verdicts)
    return verdicts


def large_windows(record: Record) -> list[Window]:
    return [window for window in record.results.values() if len(judge_results.true_groups(record, window)) >= MANY_GROUPS]


def writes_cut_short(record: Record) -> int:
    """The aborted transactions of shard 0 that had a thousand records, but far fewer than the next committed result."""
    sizes: collections.Counter[int] = collections.Counter()
    for first, last, marker, _ in record.commits[0]:
        sizes[marker] += last - first + 1
    committed = sorted({window.shards[0].marker for window in record.results.values()})
    return sum(1000 < size < 0.9 * sizes[next((later for later in committed if later > marker), marker)]
               for marker, size in sizes.items() if marker not in committed)


def overload(record: Record) -> int:
    """The windows with three times the calm load and under half of it decoded. Fewer than four count as none."""
    calm = record.truth.count(record.story['warm_at'] - 25_000, record.story['warm_at'] - 5000) / 4
    count = sum(head['events'] > 3 * calm and head['events_decoded'] < head['events'] / 2
                for window in record.results.values() if not record.faults_during(0, window.due) for head in window.heads)
    return count * (count >= 4)


def evidence(record):
    """What the record shows to have happened. A scenario names in `run.expect` those that must have."""
    story, windows = record.story, [w for w in record.results.values() if w.end <= record.horizon]

    def count(test):
        return sum(any(map(test, window.heads)) for window in windows)
    loans = story.get('loans', [])
    resumed = [e for e in record.http if e['kind'] == 'open' and e['resumes']]
    return {
        'events': story['census']['acknowledged'],
        'faults': sum(bool(fault['proof']) for fault in record.faults),
        'windows': len(windows),
        'shedding': count(lambda head: head['events_missing'] == 0 and head['events_decoded'] < head['events'] / 2),
        'overload': overload(record),
        'sampling': sum(any(row['basis'] == 'sampled' for row in window.rows.values()) for window in windows),
        'sketched': sum(any(row['basis'] == 'sketched' for row in window.rows.values()) for window in windows),
        'skipping': count(lambda head: head['events_unopened']),
        'late': count(lambda head: head['late']),
        'missing': count(lambda head: 'missing_input' in head['reasons']),
        'unread': count(lambda head: head.get('events_unread')),
        'uncounted': count(lambda head: head['events_missing'] is None),
        'invalid': count(lambda head: head['events_invalid']),
        'cut by timestamps': count(lambda head: 'cut_by' in head),
        'misplaced cuts': sum(bool(slot.before or slot.after) for slot in record.arrivals.values()),
        'times in doubt': len(story['accept']['doubts']),
        'windows of many groups': len(large_windows(record)),
        'events lent': sum(events for _, _, events in loans),
        'exact windows with a loan': sum(window.is_exact and any(window.start + 1500 < at < window.end + 500 for at, _, _ in loans) for window in windows),
        'lenders struck': sum(any(node in fault['machines'] and 0 <= fault['from'] - at < 500 for at, node, _ in loans) for fault in record.faults),
        'exact windows beside a lost source': sum(w.query.only_light and w.is_exact and record.truth.count(*w.span, 'gone') > 0 for w in windows),
        'recounts after a rollup': sum(w.end <= story['midnight'] and w.shards[0].line.stamp > story['rolled_at']
                                       for w in record.recounts.values() if 'rolled_at' in story),
        'totals from rollups': len(story.get('rolled_totals', [])),
        'rescues': int(story['rescues']),
        'recounts': len(record.recounts),
        'aborts': sum(producer['aborts'] for producer in story['producers']),
        'long transactions': sum(producer['longest_open_ms'] > 5000 for producer in story['producers']),
        'events gone': story['census']['gone'],
        'rows in doubt': len(record.doubted_owners),
        'moves': len({owner for each in record.claimed_owners.values() for owner in each}) - len({g for _, g in record.claimed_owners}),
        'changes': len(record.versions) - 1,
        'stalled commits': sum('commit' in f['kind'] or 'marker' in f['kind'] for f in record.faults),
        'writes cut short': writes_cut_short(record),
        'kills before a receipt': sum(fault['kind'].startswith('kill at the marker') for fault in record.faults),
        'aborted receipts that Kafka showed': record.receipts_seen,
        'late marks': len(record.late_marks),
        'copies': sum(cell.events for cell in record.truth.arrived(0, record.horizon) if cell.copy),
        'alerts': len(record.alerts),
        'rows by step': len(record.stepped),
        'answers': sum(ask['status'] == 200 for ask in record.asks),
        'resumes': sum(entry['status'] == 200 for entry in resumed),
        'resumes refused': sum(entry['status'] == 410 for entry in resumed),
        'crowded seconds': sum(share > 0.85 for at, share in story['busy'] if story['warm_at'] < at < story['healed_at']),
    }


def judge_folder(folder):
    """Gives the run's name, its evidence, its verdicts, and what kept it from counting."""
    if not os.path.exists(f'{folder}/run.json'):
        return os.path.basename(folder), {}, None, 'the run did not reach its end'
    try:
        record = Record(load(folder))
        verdicts, shown = judge(record), evidence(record)
    except Exception:
        return os.path.basename(folder), {}, None, 'the judge failed: ' + traceback.format_exc()
    absent = [name for name in ('events', 'answers', 'resumes', *record.story['expects']) if not shown[name]]
    duds = [fault['kind'] for fault in record.faults if not fault['proof']]
    doubt = f'the record shows no {absent}' if absent else None
    if len(duds) > len(record.faults) / 4:
        doubt = f'these faults did not fire: {duds}'
    verdicts.bounds = {key: dict(trials) for key, trials in verdicts.bounds.items()}      # So that it can be pickled.
    return f"{record.name}, seed {record.story['seed']}", shown, verdicts, doubt


def listed(shown):
    return ', '.join(f'{count} {name}' for name, count in shown.items() if count)


def judge_and_print(folders):
    everything, all_shown, doubts = Verdicts(), collections.Counter(), []
    with concurrent.futures.ProcessPoolExecutor(min(8, len(folders))) as pool:
        for name, shown, verdicts, doubt in pool.map(judge_folder, folders):
            print(f'{name}: {listed(shown)}')
            all_shown.update(shown)
            if verdicts:
                everything.include(verdicts)
                print('    broken:', ' '.join(f'P{promise}' for promise in sorted(verdicts.objections)) or 'none')
            if doubt:
                doubts.append(name)
                print('    CANNOT JUDGE:', doubt)
    if len(folders) >= 10:      # So many runs must have met every way of shedding.
        print('Together:', listed(all_shown))
        doubts += [f'no {name} at all' for name in ('sampling', 'skipping', 'rescues', 'unread') if not all_shown[name]]
    everything.scenario = 'all together'
    everything.judge_rates()
    print()
    for number, (text, *_) in sorted(promises().items()):
        print_verdict(number, text, everything)
    broken = ' '.join(f'P{promise}' for promise in sorted(everything.objections))
    print(f'\nBroken: {broken or "none"}.' + f' Could not judge: {"; ".join(doubts)}.' * bool(doubts))
    return 1 if broken else 2 if doubts else 0


def print_verdict(number, text, verdicts):
    objections, checked = verdicts.objections.get(number, []), verdicts.checked[number]
    outcome = f'BROKEN {len(objections)} of {checked}' if objections else f'held {checked}' if checked else 'not judged'
    print(f'P{number:<3}{outcome:24}{text[:90]}{"…" * (len(text) > 90)}')
    if verdicts.notes.get(number):
        print(f'        lowest rate: {min(verdicts.notes[number])[1]}')
    shown = collections.Counter()
    for scenario, objection in objections:
        shown[scenario] += 1
        if shown[scenario] <= int(os.environ.get('OBJECTIONS', 2)):
            print(f'        {scenario}: {objection}')
