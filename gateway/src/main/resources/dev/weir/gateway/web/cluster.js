// The operator's view: is the cluster keeping up, and what is it giving up to do so?
import { get, pause } from './api.js';
import { Chart, seriesColor } from './chart.js';
import { card, cells, element, fill, showConnection, showTrouble, table, tile } from './dom.js';
import { clock, compact, percent, seconds } from './words.js';

const REFRESH_MS = 2000;

// Under this, a shed share is rounding and not shedding.
const NONE = 1e-6;

// A few small groups off target are worth knowing of. More than this is the job failing its users.
const MOST_OFF_TARGET = 0.01;

export async function showCluster(root, job, signal) {
  const charts = {
    input: new Chart({ axis: compact }, signal),
    shed: new Chart({ axis: percent }, signal),
    delay: new Chart({ axis: seconds }, signal),
    onTarget: new Chart({ axis: percent }, signal),
  };
  const headline = element('div');
  const tiles = element('div.tiles');
  const nodes = element('div.wordy');
  fill(root, element('div.stack', null,
    headline,
    tiles,
    element('div.pairs', null,
      card('Input against capacity', 'events a second', charts.input.node),
      card('Shed at each stage', 'share of what reached the stage', charts.shed.node),
      card('Delay against the deadline', 'from a window’s end to its commit', charts.delay.node),
      card('Groups on target', 'share of rows that are not degraded', charts.onTarget.node)),
    card('Nodes', null, nodes)));
  fill(headline, verdict('', 'Loading…'));
  while (!signal.aborted) {
    try {
      const cluster = await get('cluster', {}, signal);
      showConnection('live');
      fill(headline, headlineOf(cluster, job));
      fill(tiles, tilesOf(cluster));
      fill(nodes, cluster.nodes.length ? nodeTable(cluster.nodes) : element('p.soft', null, 'None is reporting.'));
      draw(charts, cluster);
    } catch (problem) {
      if (signal.aborted) return;
      showTrouble(problem);
      fill(headline, verdict('alarm', 'The cluster’s state is unknown', 'This gateway cannot say. Try another.'));
    }
    await pause(REFRESH_MS);
  }
}

const now = cluster => (cluster.nodes.some(node => !node.silent) ? cluster.timeline.at(-1) : undefined);
const onTarget = window => (window.rows ? window.rows_on_target / window.rows : null);

const offTarget = window => (window?.rows ? 1 - onTarget(window) : 0);
const count = (n, noun) => `${n} ${noun}${n === 1 ? '' : 's'}`;

/** Nodes have no fixed list, so the most that were lately up together is how many there should be. */
function nodeCounts(cluster) {
  const up = cluster.nodes.filter(node => !node.silent).length;
  return { up, expected: Math.max(up, ...cluster.timeline.map(sample => sample.nodes)) };
}

/** What is wrong, worst first, each as a tone, a few words and what they mean. */
function troublesOf(cluster, job) {
  const { up, expected } = nodeCounts(cluster);
  const silent = cluster.nodes.filter(node => node.silent).map(node => node.status.node).join(', ');
  const window = cluster.windows.at(-1);
  const dueMs = (window?.window_end ?? job.first_window) + job.window_ms + cluster.deadline_ms;
  const off = offTarget(window);
  const offInWords = window && `${window.rows - window.rows_on_target} of ${window.rows} groups in the latest window.`;
  return [
    !up && ['alarm', 'No node is reporting', 'No reader or merger has been heard from lately.'],
    up > 0 && up < expected && ['alarm', `${expected - up} of ${count(expected, 'node')} down`,
      silent ? `Silent: ${silent}.` : 'Stopped or died in the last ten minutes, and not replaced.'],
    cluster.now > dueMs + REFRESH_MS && ['alarm', 'Results are overdue', `The next window was due at ${clock(dueMs)}.`],
    cluster.audit_alarm && ['alarm', 'Bounds are failing their audit', 'Recent recounts found the truth outside them too often.'],
    window?.reasons.includes('missing_input') && ['alarm', 'Input is missing', 'The latest window’s bounds allow for the worst.'],
    off > MOST_OFF_TARGET && ['alarm', `${percent(off)} of answers off target`,
      offInWords + (window.reasons.includes('invalid_input') ? ' Some events are malformed: see the dead letters.' : '')],
    window?.late && ['alarm', 'The latest window was late', `It took ${seconds(window.delay_ms)}.`],
    off > 0 && off <= MOST_OFF_TARGET && ['warning', 'A few answers are off target', offInWords],
    silent && up === expected && ['warning', 'A node was replaced', `Silent: ${silent}.`],
  ].filter(Boolean);
}

function headlineOf(cluster, job) {
  const troubles = troublesOf(cluster, job);
  const sample = now(cluster);
  const shedding = sample && (sample.opened_share < 1 - NONE ? `To keep up, the nodes skip ${percent(1 - sample.opened_share)} of the input unseen, and extrapolate.`
    : sample.decoded_share < 1 - NONE ? 'To keep up, the nodes count every event and decode a sample.'
      : 'The nodes decode every event. Nothing is shed.');
  if (!troubles.length) return cluster.windows.length ? verdict('good', 'On time and on target', shedding) : verdict('', 'Waiting for the first window', shedding);
  return verdict(troubles[0][0], troubles.map(([, title]) => title).join(' · '), [...troubles.map(([, , text]) => text), shedding].join(' '));
}

const verdict = (tone, title, text) =>
  element(`section.verdict${tone ? `.${tone}` : ''}`, null, element('h1', null, title), element('p', null, text));

function tilesOf(cluster) {
  const sample = now(cluster);
  const window = cluster.windows.at(-1);
  const late = cluster.windows.filter(each => each.late).length;
  const { up, expected } = nodeCounts(cluster);
  const off = offTarget(window);
  return [
    tile('Nodes up', (!up || up < expected) && 'alarm', `${up} of ${expected}`, 'readers and mergers'),
    tile('Events a second', null, sample ? compact(sample.events_per_second) : '–', sample && `exact up to ${compact(sample.exact_capacity)}`),
    tile('Decoded', null, sample ? percent(sample.decoded_share) : '–', 'of all events'),
    tile('Latest delay', window?.late ? 'alarm' : late > 0 && 'warning', window ? seconds(window.delay_ms) : '–',
      `${late} of ${cluster.windows.length} windows past ${seconds(cluster.deadline_ms)}`),
    tile('Groups on target', off > MOST_OFF_TARGET ? 'alarm' : off > 0 && 'warning', window?.rows ? percent(onTarget(window)) : '–',
      window && `${window.rows_on_target} of ${window.rows}`),
  ];
}

function draw(charts, { timeline, windows, deadline_ms: deadlineMs }) {
  const line = (name, color, points, value, dashed) => ({ name, color: seriesColor(color), values: points.map(value), dashed });
  const times = timeline.map(sample => sample.time_ms);
  const ends = windows.map(window => window.window_end);
  charts.input.draw(times, [
    line('Input', 0, timeline, sample => sample.events_per_second),
    line('Capacity to decode all', 2, timeline, sample => sample.exact_capacity, true),
    line('Capacity to count all', 1, timeline, sample => sample.scan_capacity, true),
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

function nodeTable(nodes) {
  return table(['Node', 'State', 'Events/s', 'Decoded', 'CPU', 'Behind', 'Partitions', 'Publishes', 'Stands by for'],
    nodes.map(({ status, silent }) => element('tr', null, cells(
      status.node,
      element(`span.badge.${silent ? 'late' : 'exact'}.plain`, null, silent ? 'Silent' : 'Up'),
      ...[
        compact(status.events_per_second),
        percent(status.decoded_share),
        `${status.cpus_used.toFixed(2)} of ${compact(status.cpus)}`,
        seconds(status.backlog_ms),
        runs(status.partitions),
        runs(status.publishing, 'shard '),
        runs(status.shards.filter(shard => !status.publishing.includes(shard)), 'shard '),
      ].map(text => (silent ? '–' : text))))));
}

/** Writes 0, 1, 2, 5 as "0–2, 5". */
function runs(numbers, prefix = '') {
  const all = new Set(numbers);
  const parts = [...all].sort((a, b) => a - b).filter(first => !all.has(first - 1)).map(first => {
    let last = first;
    while (all.has(last + 1)) last++;
    return last === first ? first : `${first}–${last}`;
  });
  return parts.length ? prefix + parts.join(', ') : '–';
}
