// The operator's view: what is wrong and whose it is, and what the cluster gives up to keep up.
import { get, pause } from './api.js';
import { Chart, seriesColor } from './chart.js';
import { closeTimeline, windowPicker } from './close.js';
import { card, cells, element, fill, showConnection, showTrouble, table, tile } from './dom.js';
import { clock, compact, percent, runs, seconds, useZone, whole } from './words.js';

const REFRESH_MS = 1500;

/** If more than this share of recent windows were late, one that is on time does not show that all is well. */
const OFTEN_LATE = 0.1;

const CAUSES = { kafka: 'Kafka', node: 'Weir’s nodes', no_input: 'Producers', bad_input: 'Producers', overload: 'Load', results: 'Results' };
const TONES = { alarm: 'alarm', warning: 'warning', notice: 'sampled' };
const URGENCY = { alarm: 'act now', warning: 'needs mending', notice: 'nothing is broken' };

export async function showCluster(root, job, signal) {
  useZone('UTC'); // As in nodes' logs, and in the gateway's account of a trouble.
  const charts = {
    input: new Chart({ axis: compact }, signal),
    shed: new Chart({ axis: percent }, signal),
    delay: new Chart({ axis: seconds }, signal),
    onTarget: new Chart({ axis: percent }, signal),
  };
  const headline = element('div.troubles');
  const tiles = element('div.tiles');
  const [nodes, brokers, close, errors, deadLetters] = Array.from({ length: 5 }, () => element('div.wordy'));
  fill(root, element('div.stack', null,
    headline,
    tiles,
    element('div.split', null, card('Nodes', null, nodes), card('Kafka’s brokers', 'asked every second', brokers)),
    card('Where a window’s time went', 'from its end to its commit, slowest first · all times are UTC', close),
    element('div.pairs', null,
      card('Input against capacity', 'events a second', charts.input.node),
      card('Shed at each stage', 'share of what reached the stage', charts.shed.node),
      card('Delay against the deadline', 'from a window’s end to its commit', charts.delay.node),
      card('Groups on target', 'share of rows whose bounds meet the target', charts.onTarget.node),
      card('Recent errors', 'what nodes logged in the last ten minutes', errors),
      card('Dead letters', 'malformed events in the last ten minutes', deadLetters))));
  fill(headline, verdict('', null, 'Loading…'));
  const pinned = new URLSearchParams(location.hash.slice(1)).get('window');
  let shown;
  while (!signal.aborted) {
    try {
      const cluster = await get('cluster', pinned ? { window_end: pinned } : {}, signal, true);
      showConnection('live');
      // Drawing it again would drop a selection, and its advice has commands to copy.
      if (!headline.contains(getSelection().anchorNode) || getSelection().isCollapsed || shown !== cluster.troubles[0]?.headline) {
        fill(headline, headlineOf(cluster));
      }
      shown = cluster.troubles[0]?.headline;
      fill(tiles, tilesOf(cluster, job));
      fill(nodes, nodeTable(cluster));
      fill(brokers, brokerTable(cluster));
      fill(close, windowPicker(cluster, cluster.close, pinned), closeTimeline(cluster));
      fill(errors, errorTable(cluster));
      fill(deadLetters, deadLetterTable(cluster));
      draw(charts, cluster);
    } catch (problem) {
      if (signal.aborted) return;
      showTrouble(problem);
      fill(headline, verdict('alarm', null, 'The cluster’s state is unknown', 'This gateway cannot say. Try another.'));
    }
    await pause(REFRESH_MS);
  }
}

const now = cluster => (cluster.nodes.some(node => !node.silent) ? cluster.timeline.at(-1) : undefined);
const onTarget = window => (window.rows ? window.rows_on_target / window.rows : null);
const has = (cluster, cause) => cluster.troubles.find(trouble => trouble.cause === cause);
const rate = perSecond => compact(Math.round(perSecond));

/** Nodes report through Kafka, so their silence is held against them only if the gateway does so. */
const isUnheard = (cluster, node) => node.silent && !node.replaced && !has(cluster, 'node');

function headlineOf({ troubles, windows }) {
  if (!troubles.length) {
    const late = windows.filter(window => window.late).length;
    if (late > Math.max(1, OFTEN_LATE * windows.length)) {
      return verdict('warning', null, `${late} of the last ${windows.length} windows were late`, 'Nothing is wrong at this moment. Choose a late window below to see where its time went.');
    }
    return windows.length
      ? verdict('good', null, 'On time and on target', 'Kafka, the nodes and the input are well, and nothing is shed.')
      : verdict('', null, 'Waiting for the first window');
  }
  const [first, ...rest] = troubles;
  const advice = trouble => element('p', null, element('b', null, 'What to do. '), trouble.advice);
  return [
    verdict(TONES[first.severity], `${CAUSES[first.cause]} · ${URGENCY[first.severity]}`, first.headline, first.detail, advice(first)),
    rest.map(trouble => element(`section.also.${TONES[trouble.severity]}`, null,
      element('b', null, `${trouble.headline}. `), `${trouble.detail} ${trouble.advice}`)),
  ];
}

const verdict = (tone, kicker, title, text, ...more) =>
  element(`section.verdict${tone ? `.${tone}` : ''}`, null,
    kicker && element('small', null, kicker), element('h1', null, title), element('p', null, text), more);

function tilesOf(cluster, job) {
  const sample = now(cluster);
  const window = cluster.windows.at(-1);
  const late = cluster.windows.filter(each => each.late).length;
  const answering = cluster.brokers.filter(broker => broker.up).length;
  const expected = cluster.nodes.filter(node => !node.replaced).length;
  const up = cluster.nodes.filter(node => !node.silent).length;
  const idle = has(cluster, 'no_input');
  const overdue = window && cluster.now > cluster.next_due + REFRESH_MS;
  return [
    tile('Brokers up', answering < cluster.brokers.length && has(cluster, 'kafka')?.severity, `${answering} of ${cluster.brokers.length}`, 'Kafka'),
    cluster.nodes.some(node => isUnheard(cluster, node))
      ? tile('Nodes up', null, '?', 'they report through Kafka')
      : tile('Nodes up', (!up || up < expected) && 'alarm', `${up} of ${expected}`, 'readers and mergers'),
    tile('Events a second', idle?.severity, idle ? '0' : sample ? rate(sample.events_per_second) : '–',
      sample?.exact_capacity > 0 && `${has(cluster, 'overload') && sample.events_per_second <= sample.exact_capacity ? 'at their best, nodes are ' : ''}exact up to about ${rate(sample.exact_capacity)}`),
    tile('Decoded', null, sample && !idle ? percent(sample.decoded_share) : '–', 'of all events'),
    tile('Latest delay', (overdue || window?.late) && 'alarm', overdue ? 'Overdue' : window ? seconds(window.delay_ms) : '–',
      `${late} of ${cluster.windows.length} windows past ${seconds(cluster.deadline_ms)}`),
    tile('Groups on target', null, window?.rows && !overdue ? percent(onTarget(window)) : '–', window && !overdue && `${window.rows_on_target} of ${window.rows}`),
    backlogTile(cluster, job),
  ];
}

function backlogTile({ recounts, troubles }, job) {
  if (job.recounts === 'off' || !recounts) return tile('Awaiting a recount', null, '–', job.recounts === 'off' && 'recounts are off');
  const exactBy = !troubles.some(trouble => trouble.severity === 'alarm') && recounts.exact_by;
  const waiting = recounts.estimated + recounts.open;
  return tile(job.recounts === 'all' ? 'Awaiting a recount' : 'Not recounted', recounts.open > 0 && 'warning', whole(waiting),
    [waiting === 1 ? 'window' : 'windows', recounts.open && `${recounts.open} short of input`, exactBy && `done by about ${clock(exactBy)}`]
      .filter(Boolean).join(', '));
}

function draw(charts, { timeline, windows, deadline_ms: deadlineMs }) {
  const line = (name, color, points, value, dashed) => ({ name, color: seriesColor(color), values: points.map(value), dashed });
  const times = timeline.map(sample => sample.time_ms);
  const ends = windows.map(window => window.window_end);
  charts.input.draw(times, [
    line('Input', 0, timeline, sample => sample.events_per_second),
    line('Capacity to decode all', 2, timeline, sample => sample.exact_capacity || null, true),
  ]);
  charts.shed.draw(times, [
    line('1. Blocks skipped', 1, timeline, sample => 1 - sample.opened_share),
    line('2. Events not decoded', 0, timeline, sample => Math.max(0, 1 - sample.decoded_share / sample.opened_share) || 0),
    line('3. Breakdown rows dropped', 3, timeline, sample => 1 - sample.rows_kept_share),
  ]);
  charts.delay.draw(ends, [
    line('Delay', 0, windows, window => window.delay_ms),
    line('Deadline', 4, windows, () => deadlineMs, true),
  ]);
  charts.onTarget.draw(ends, [line('On target', 2, windows, onTarget)]);
}

const state = (tone, text) => element(`span.badge.${tone}.plain`, null, text);
const tableOr = (none, headings, rows) =>
  (rows.length ? table(headings, rows.map(row => element('tr', null, cells(...row)))) : element('p.soft', null, none));

function nodeTable(cluster) {
  const stateOf = node => (!node.silent ? state('exact', 'Up') : node.replaced ? state('unheard', 'Replaced')
    : isUnheard(cluster, node) ? state('unheard', 'Unknown') : state('late', 'Silent'));
  return tableOr('None is reporting.', ['Node', 'State', 'Events/s', 'Decoded', 'CPU', 'Behind', 'Partitions', 'Publishes', 'Stands by for'],
    cluster.nodes.map(node => [
      element('span', { title: node.status.process }, node.status.node),
      stateOf(node),
      ...[
        rate(node.status.events_per_second),
        percent(node.status.decoded_share),
        `${node.status.cpus_used.toFixed(2)} of ${compact(node.status.cpus)}`,
        seconds(node.status.backlog_ms),
        runs(node.status.partitions),
        runs(node.status.publishing, 'shard '),
        runs(node.status.shards.filter(shard => !node.status.publishing.includes(shard)), 'shard '),
      ].map(text => (node.silent ? '–' : text)),
    ]));
}

const brokerTable = cluster =>
  tableOr('None is known yet.', ['Broker', 'State', 'Address', 'Leads input partitions'], cluster.brokers.map(broker =>
    [String(broker.id), broker.up ? state('exact', 'Up') : state('late', 'Down'), broker.address || '–',
      `${runs(broker.leads)}${!broker.up && broker.leads.length ? ', not taken over' : ''}`]));

const errorTable = cluster =>
  tableOr('None.', ['Last', 'Times', 'Node', 'Message'], cluster.errors.slice(0, 12).map(({ latest, count, last_ms: lastMs }) =>
    [clock(lastMs), whole(count), latest.node, element('span.message', null, latest.kind === 'ERROR' && state('late', 'Error'), latest.text)]));

const deadLetterTable = cluster =>
  tableOr('None.', ['Last', 'At least', 'Reason', 'The latest is at'], cluster.dead_letters.slice(0, 12).map(({ latest, count, last_ms: lastMs }) =>
    [clock(lastMs), whole(count), element('span.message', null, latest.reason), `partition ${latest.partition}, offset ${latest.offset}`]));
