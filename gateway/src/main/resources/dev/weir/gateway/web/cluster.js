// The operator's view: is the cluster keeping up, and what is it giving up to do so?
import { get, pause } from './api.js';
import { Chart, seriesColor } from './chart.js';
import { card, cells, element, fill, showConnection, showTrouble, table, tile } from './dom.js';
import { badge, compact, percent, seconds } from './words.js';

const REFRESH_MS = 2000;

// Under this, a shed share is rounding and not shedding.
const NONE = 1e-6;

export async function showCluster(root, signal) {
  const charts = {
    input: new Chart({ axis: compact }, signal),
    shed: new Chart({ axis: percent }, signal),
    delay: new Chart({ axis: seconds }, signal),
    onTarget: new Chart({ axis: percent }, signal),
  };
  const verdict = element('p.soft', null, 'Loading…');
  const tiles = element('div.tiles');
  const nodes = element('div.wordy');
  fill(root, element('div.stack', null,
    element('div', null, element('h1', null, 'Cluster'), verdict),
    tiles,
    element('div.pairs', null,
      card('Input against capacity', 'events a second', charts.input.node),
      card('Shed at each stage', 'share of what reached the stage', charts.shed.node),
      card('Delay against the deadline', 'from a window’s end to its commit', charts.delay.node),
      card('Groups on target', 'share of rows that are not degraded', charts.onTarget.node)),
    card('Nodes', null, nodes)));
  while (!signal.aborted) {
    try {
      const cluster = await get('cluster', {}, signal);
      showConnection('live');
      fill(verdict, verdictOn(cluster));
      fill(tiles, tilesOf(cluster));
      fill(nodes, cluster.nodes.length ? nodeTable(cluster.nodes) : element('p.soft', null, 'None is reporting.'));
      draw(charts, cluster);
    } catch (problem) {
      if (!signal.aborted) showTrouble(problem);
    }
    await pause(REFRESH_MS);
  }
}

const now = cluster => (cluster.nodes.some(node => !node.silent) ? cluster.timeline.at(-1) : undefined);
const onTarget = window => (window.rows ? window.rows_on_target / window.rows : null);

function verdictOn(cluster) {
  const sample = now(cluster);
  if (!sample) return 'No reader or merger has reported lately.';
  if (sample.opened_share < 1 - NONE) return [badge('degraded'), ' Input is more than the nodes can scan, so they skip blocks of it. Add nodes.'];
  if (sample.decoded_share < 1 - NONE) return [badge('estimated'), ' The nodes count every event, and decode a sample in order to keep up.'];
  return [badge('exact'), ' The nodes decode every event. Nothing is shed.'];
}

function tilesOf(cluster) {
  const sample = now(cluster);
  const window = cluster.windows.at(-1);
  const late = cluster.windows.filter(each => each.late).length;
  return [
    tile('Events a second', sample ? compact(sample.events_per_second) : '–', sample && `exact up to ${compact(sample.exact_capacity)}`),
    tile('Decoded', sample ? percent(sample.decoded_share) : '–', 'of all events'),
    tile('Latest delay', window ? seconds(window.delay_ms) : '–', `${late} of ${cluster.windows.length} windows past ${seconds(cluster.deadline_ms)}`),
    tile('Groups on target', window?.rows ? percent(onTarget(window)) : '–', window && `${window.rows_on_target} of ${window.rows}`),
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
