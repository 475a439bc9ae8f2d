// Where a window's time went, from its end to its commit, by reader, broker and shard.
import { element, link } from './dom.js';
import { clock, runs, seconds, whole } from './words.js';

const PHASES = {
  read: 'Reading to the window’s end',
  save: 'Saving partials',
  merge: 'Waiting for partials, and merging',
  claim: 'Taking the shard over',
  write: 'Writing the result',
  commit: 'Committing',
  stuck: 'Not finished',
};

/** Above this many readers, only the slowest is split by broker. */
const FEW_READERS = 4;

const took = ms => (ms < 1000 ? `${whole(ms)} ms` : seconds(ms));
const brokerName = id => (id < 0 ? 'no leader' : `broker ${id}`);
const partitions = count => `${count} partition${count === 1 ? '' : 's'}`;
const doneMs = read => read.done_ms ?? Number.MAX_VALUE;
const lastRead = report => report.reads.reduce((last, read) => (doneMs(read) > doneMs(last) ? read : last));
const finishMs = report => Math.max(doneMs(lastRead(report)), report.saved_ms ?? Number.MAX_VALUE);

/** A column for each recent window, as high as its delay. Choosing one pins it. */
export function windowPicker({ windows, deadline_ms: deadlineMs }, close, pinned) {
  const tone = window => (window.late ? 'late' : window.reasons.includes('missing_input') ? 'degraded' : 'exact');
  return element('div.picker', null,
    element('nav', { 'aria-label': 'Recent windows' }, windows.slice(-120).map(window =>
      element(`a.${tone(window)}`, {
        href: link({ window: window.window_end }),
        title: `${clock(window.window_end)}: ${took(window.delay_ms)}`,
        'aria-current': window.window_end === close?.window_end,
      }, element('span', { style: { height: `${Math.min(100, 10 + 90 * window.delay_ms / deadlineMs)}%` } })))),
    pinned ? element('a.follow', { href: link({ window: undefined }) }, 'Follow the latest')
      : element('small', null, 'Choose a window'));
}

export function closeTimeline({ close, windows, deadline_ms: deadlineMs }) {
  if (!close) return element('p.soft', null, 'No node has reported this close.');
  const readers = close.reports.filter(report => report.reads.length).sort((a, b) => finishMs(b) - finishMs(a));
  const commits = close.reports.flatMap(report => report.commits.map(commit => ({ ...commit, node: report.node })))
    .sort((a, b) => b.done_ms - a.done_ms);
  const rows = [
    ...close.unheard.map(reader => ({ name: reader.node, bars: [['stuck', 0, null]], note: `no report; held ${runs(reader.partitions)}` })),
    ...readers.flatMap((report, rank) => readerRows(report, rank === 0 || readers.length <= FEW_READERS)),
    ...commits.map(shardRow),
  ];
  const longestMs = Math.max(1, ...rows.flatMap(row => row.bars.map(([, from, to]) => to ?? from)));
  const stuck = rows.some(row => row.bars.some(([, , to]) => to === null));
  const spanMs = 1.05 * Math.max(longestMs, stuck || longestMs > deadlineMs / 2 ? deadlineMs : 0);
  const at = ms => `${100 * ms / spanMs}%`;
  const delayMs = windows.find(window => window.window_end === close.window_end)?.delay_ms;
  const used = new Set(rows.flatMap(row => row.bars.map(([phase]) => phase)));
  return [
    element('p.last', null, element('b', null, `The window that ended at ${clock(close.window_end)} UTC. `), whoWasLast(close, readers, commits),
      delayMs !== undefined && ` Its delay, ${took(delayMs)}, is by Kafka’s stamp on the commit, and the times here are by each node’s clock.`),
    element('div.gantt', null, rows.map(row => element(`div${row.minor ? '.minor' : ''}`, null,
      element('span', null, row.name),
      element('div.track', null,
        row.bars.map(([phase, from, to]) => element(`i.phase-${phase}`, {
          title: `${PHASES[phase]}${to === null ? '' : `: ${took(to - from)}`}`,
          style: { left: at(from), width: at((to ?? spanMs) - from) },
        })),
        deadlineMs < spanMs && element('i.deadline', { style: { left: at(deadlineMs) } })),
      element('small', null, row.note)))),
    element('small.phases', null,
      Object.entries(PHASES).filter(([phase]) => used.has(phase)).map(([phase, name]) => element(`span.key.phase-${phase}`, null, name)),
      element('span', null, deadlineMs < spanMs ? `The dashed line is the deadline, ${seconds(deadlineMs)}` : `The full width is ${took(spanMs)}`)),
  ];
}

function readerRows(report, byBroker) {
  const readMs = lastRead(report).done_ms;
  const saving = report.saved_ms === null ? ['stuck', readMs, null] : ['save', Math.min(readMs, report.saved_ms), report.saved_ms];
  const own = readMs === null
    ? { bars: [['stuck', 0, null]], note: report.saved_ms === null ? 'saved nothing after the end' : `saved what it had after ${took(report.saved_ms)}` }
    : { bars: [['read', 0, readMs], saving], note: saving[2] === null ? 'still saving' : `saved after ${took(report.saved_ms)}` };
  return [{ name: report.node, ...own }, ...(byBroker ? report.reads : []).map(read => ({
    name: `from ${brokerName(read.broker)}`,
    minor: true,
    bars: [[read.unfinished ? 'stuck' : 'read', 0, read.done_ms]],
    note: read.unfinished ? `${read.unfinished} of ${partitions(read.partitions)} unfinished` : `${partitions(read.partitions)} in ${took(read.done_ms)}`,
  }))];
}

const shardRow = commit => ({
  name: `Shard ${commit.shard} on ${commit.node}`,
  bars: [
    ['merge', 0, commit.claim_ms ?? commit.write_ms],
    ...(commit.claim_ms === null ? [] : [['claim', commit.claim_ms, commit.write_ms]]),
    ['write', commit.write_ms, commit.commit_ms],
    ['commit', commit.commit_ms, commit.done_ms],
  ],
  note: `committed after ${took(commit.done_ms)}, by ${brokerName(commit.broker)}`,
});

function whoWasLast({ unheard }, [reader], [commit]) {
  const sentences = unheard.slice(0, 3).map(({ node }) => `${node} has not reported this close, so any of its work that was done fell to other nodes.`);
  if (reader) {
    const read = lastRead(reader);
    const what = `partition ${read.last_partition} from ${brokerName(read.broker)}`;
    sentences.push(read.unfinished ? `${reader.node} did not finish reading ${what} in time.`
      : `The last ${unheard.length ? 'of the other readers' : 'reader'} was ${reader.node}, which finished ${what} after ${took(read.done_ms)}.`);
  }
  sentences.push(commit ? `The result was complete after ${took(commit.done_ms)}, with shard ${commit.shard}.` : 'No merger has reported a commit.');
  return sentences.join(' ');
}
