// The manager's view: one value of the first group field (a campaign), split by the rest (regions).
import { follow, get, pause, request } from './api.js';
import { Chart, seriesColor } from './chart.js';
import { card, cells, element, fill, link, loading, notice, showConnection, showTrouble, table, tile, toast } from './dom.js';
import { find, finder } from './finder.js';
import * as words from './words.js';

const RANGES = new Map([['5m', 300_000], ['15m', 900_000], ['1h', 3_600_000]]);
const MOST_LINES = 8;
const MOST_ROWS = 50;
const MOST_BREAKDOWN_ROWS = 6;

export async function showResults(root, job, query, params, signal) {
  while (query.group_by.length && !params.has('pick') && !signal.aborted) {
    try {
      const { items } = await find(query, signal);
      showConnection('live');
      if (items.length) return location.replace(link({ pick: items[0].value ?? '' }));
      fill(root, notice('No events yet', 'Windows are closing, but the recent ones were empty. Results appear here as soon as there are some.'));
    } catch (problem) {
      if (signal.aborted) return;
      showConnection(problem.status ? 'waiting' : 'disconnected');
      fill(root, loading(problem.code === 'no_results_yet' ? 'Waiting for the first window' : 'Not ready yet', problem.message));
    }
    await pause(1500);
  }
  if (!signal.aborted) new ResultsView(job, query, params, signal).show(root);
}

class ResultsView {
  #windows = new Map();
  #hasHistory = false;
  #connected = false;
  #subtitle = element('p.soft', null, 'Loading…');
  #tiles = element('div.tiles');
  #strip = element('div.strip');
  #table = element('div');
  #breakdowns = element('div.columns');

  constructor(job, query, params, signal) {
    Object.assign(this, { job, query, signal });
    [this.field, ...this.splitBy] = query.group_by;
    this.pick = params.get('pick');
    this.focus = params.get('focus');
    this.range = RANGES.has(params.get('range')) ? params.get('range') : '5m';
    this.filter = this.field ? { [`group.${this.field}`]: this.pick } : {};
    this.finder = this.field && finder(query, this.pick, signal);
    const [first, ...rest] = query.measures;
    const second = rest.find(measure => measure.kind === 'ratio') ?? rest[0];
    this.charts = [first, second].filter(Boolean).map(measure =>
      ({ measure, chart: new Chart({ ...words.unitOf(measure), fromZero: this.focus === null }, signal) }));
  }

  show(root) {
    const split = this.splitBy.map(words.noun).join(' and ');
    const by = this.focus !== null ? ` in ${this.focus}` : split && ` by ${split}`;
    const page = element('div.stack', null,
      this.#heading(),
      this.#tiles,
      element('div.columns', null, this.charts.map(({ measure, chart }) =>
        card(words.label(measure.name) + by, [`each ${words.seconds(this.job.window_ms)}`, words.unitOf(measure).note].filter(Boolean).join(' · '), chart.node))),
      card('How far to trust each window', 'oldest to newest', this.#strip, words.glossary(this.query)),
      card('Latest window', split && `choose a ${split} to see its band up close`, this.#table),
      this.#breakdowns);
    fill(root, this.finder ? element('div.split', null, this.finder.node, page) : page);
    this.finder?.refresh();
    const watch = setInterval(() => this.#showFreshness(), 2000);
    this.signal.addEventListener('abort', () => clearInterval(watch));
    follow(this.#path('stream'), this.filter, this.signal, {
      onOpen: () => {
        this.#connected = true;
        this.#showFreshness();
      },
      onWindow: window => this.#receive(window),
      onTrouble: problem => {
        this.#connected = this.#hasHistory = false;
        showTrouble(problem);
      },
    });
  }

  #heading() {
    const onchange = event => (location.hash = link({ range: event.target.value }));
    return element('div.title', null,
      element('div', null,
        element('h1', null, this.field ? `${words.label(this.field)} ${this.pick || '(none)'}` : words.label(this.query.name)),
        this.#subtitle),
      element('select', { 'aria-label': 'Time range', onchange }, [...RANGES].map(([name, ms]) =>
        element('option', { value: name, selected: name === this.range }, `Last ${ms / 60_000} minutes`))),
      element('button', { id: 'copy', onclick: copyLink }, 'Copy link'),
      element('button', { id: 'csv', onclick: () => this.#download() }, 'CSV'));
  }

  #path(question) {
    return `queries/${this.query.name}/${question}`;
  }

  #ask(question, params) {
    return get(this.#path(question), { ...this.filter, ...params }, this.signal);
  }

  #latest() {
    return this.#windows.get(Math.max(...this.#windows.keys()));
  }

  #showFreshness() {
    if (!this.#connected) return;
    const endMs = this.#latest()?.window_end;
    const stalled = Date.now() - endMs > 3 * this.job.window_ms + this.query.deadline_ms;
    showConnection(stalled ? 'waiting' : 'live', stalled && `Connected, but no window has been completed since ${words.clock(endMs)}.`);
    if (!endMs) fill(this.#subtitle, 'Waiting for the first window');
  }

  async #receive(window) {
    this.#windows.set(window.window_start, window);
    if (!this.#hasHistory) {
      try {
        const history = await this.#ask('history', { last: this.range });
        history.windows.forEach(past => this.#windows.set(past.window_start, past));
        this.#hasHistory = true;
      } catch (problem) {
        // The live windows are still worth drawing. Unless the refusal is final, the next asks again.
        this.#hasHistory = problem.final;
        if (problem.final) toast(problem.message);
      }
    }
    if (this.signal.aborted) return;
    this.#draw();
    this.#drawTotals();
    this.#drawBreakdowns();
    this.finder?.refresh();
  }

  #nameOf(row) {
    return this.splitBy.map(field => words.valueName(row.group[field])).join(' · ') || 'All';
  }

  #draw() {
    const latest = this.#latest();
    const earliestMs = latest.window_start - RANGES.get(this.range);
    for (const start of this.#windows.keys()) if (start < earliestMs) this.#windows.delete(start);
    const starts = [];
    for (let start = Math.min(...this.#windows.keys()); start <= latest.window_start; start += this.job.window_ms) starts.push(start);
    const windows = starts.map(start => this.#windows.get(start));
    const rowsByName = windows.map(window => new Map(window?.rows.map(row => [this.#nameOf(row), row])));
    const names = this.#largest(windows);
    const shown = this.focus === null ? names : [this.focus];
    const colorOf = name => seriesColor(Math.max(0, names.indexOf(name)));
    for (const { measure, chart } of this.charts) {
      chart.draw(starts.map(start => start + this.job.window_ms), shown.map(name => {
        const bounds = windows.map((window, i) => boundIn(window, rowsByName[i].get(name), measure));
        return {
          name, color: colorOf(name),
          values: bounds.map(bound => bound?.estimate ?? null),
          lows: bounds.map(bound => bound?.low ?? null),
          highs: bounds.map(bound => (bound?.low == null ? null : bound.high ?? Infinity)),
        };
      }));
    }
    const rows = rowsOf(latest);
    fill(this.#subtitle, words.badges(rows), ` Window ending ${words.clock(latest.window_end)}`, words.because(rows) && `: ${words.because(rows)}`);
    fill(this.#strip, windows.map((window, i) => stripCell(window, starts[i] + this.job.window_ms)));
    this.#drawTable(latest, name => (names.includes(name) ? colorOf(name) : 'transparent'));
    this.#showFreshness();
  }

  /** The names that get a line, in an order that keeps their colours steady. */
  #largest(windows) {
    const sizes = new Map();
    for (const row of windows.flatMap(window => window?.rows ?? [])) {
      sizes.set(this.#nameOf(row), (sizes.get(this.#nameOf(row)) ?? 0) + this.#size(row));
    }
    return [...sizes].sort((a, b) => b[1] - a[1]).slice(0, MOST_LINES).map(([name]) => name).sort();
  }

  #size(row) {
    return row.measures[this.query.measures[0].name].estimate ?? 0;
  }

  #drawTable(latest, colorOf) {
    const { measures } = this.query;
    const rows = [...latest.rows].sort((a, b) => this.#size(b) - this.#size(a)).slice(0, MOST_ROWS).map(row => {
      const name = this.#nameOf(row);
      const focused = name === this.focus;
      return element(focused ? 'tr.focused' : 'tr', null, cells(
        element('a', { href: link({ focus: focused ? undefined : name }) },
          element('span.swatch', { style: { background: colorOf(name) } }), name),
        words.badges([row]),
        ...measures.map(measure => figure(measure, row.measures[measure.name]))));
    });
    const headings = [this.splitBy.map(words.label).join(' · '), 'Quality', ...measures.map(measure => words.label(measure.name))];
    fill(this.#table, rows.length ? table(headings, rows) : element('p.soft', null, 'No events were seen for it in this window.'));
  }

  async #drawTotals() {
    const [main, other] = this.charts.map(({ measure }) => measure).filter(measure => measure.has_total);
    const tz = Intl.DateTimeFormat().resolvedOptions().timeZone;
    const wanted = [
      [main, `last ${words.seconds(this.job.window_ms)}`, {}],
      [main, 'last hour', { last: '1h' }],
      [main, 'today', { last: 'today', tz }],
      [other, 'last 5 minutes', { last: '5m' }],
    ];
    fill(this.#tiles, await Promise.all(wanted.filter(([measure]) => measure).map(async ([measure, when, params]) => {
      const title = `${words.label(measure.name)}, ${when}`;
      try {
        const totals = await this.#ask('totals', params);
        const [row] = totals.rows;
        const bound = row.measures[measure.name];
        const notes = [
          totals.missing_windows > 0 && `${totals.missing_windows} not published`,
          totals.late_windows > 0 && `${totals.late_windows} late`,
          totals.clipped && `since ${words.clock(totals.from)}`,
        ];
        return tile(title, words.estimate(measure, bound),
          words.badge(words.qualityOfBound(bound, row, this.query.target), words.because([row])), words.margin(measure, bound),
          element('div', null, notes.filter(Boolean).join(' · ')));
      } catch (problem) {
        return tile(title, '–', problem.code === 'catching_up' ? 'Still loading that far back' : problem.message);
      }
    })));
  }

  async #drawBreakdowns() {
    fill(this.#breakdowns, await Promise.all(this.query.breakdowns.map(async field => {
      const title = `By ${words.noun(field)}`;
      try {
        const totals = await this.#ask('breakdown', { by: field, last: '1m', top: MOST_BREAKDOWN_ROWS });
        const measures = this.job.queries.find(query => query.name === totals.query).measures.filter(measure => measure.has_total);
        const rows = totals.rows.map(row => element('tr', null,
          cells(words.valueName(row.group[field]), ...measures.map(measure => figure(measure, row.measures[measure.name])))));
        if (!rows.length) return card(title, 'last minute', element('p.soft', null, 'No events were seen.'));
        const note = `last minute${totals.groups > rows.length ? ` · the largest of ${totals.groups}` : ''}`;
        return card(title, note, table([words.label(field), ...measures.map(measure => words.label(measure.name))], rows));
      } catch (problem) {
        return card(title, null, element('p.soft', null, problem.message));
      }
    })));
  }

  async #download() {
    try {
      const response = await request(this.#path('history'), { ...this.filter, last: this.range, format: 'csv' });
      const href = URL.createObjectURL(await response.blob());
      element('a', { href, download: `${this.query.name}.csv` }).click();
      setTimeout(() => URL.revokeObjectURL(href), 60_000);
    } catch (problem) {
      toast(problem.message);
    }
  }
}

/** A group without a row is at most what the window says of unlisted groups. */
function boundIn(window, row, measure) {
  const unlisted = window?.unlisted[measure.name];
  return row ? row.measures[measure.name] : unlisted && { estimate: 0, ...unlisted };
}

/** A window's rows or, if there are none, a stand-in that is as good as their absence is certain. */
const rowsOf = window => (window.rows.length ? window.rows : [{ ...window, measures: window.unlisted }]);

function stripCell(window, endMs) {
  if (!window) return element('span', { title: `${words.clock(endMs)}: not published yet` });
  const quality = words.qualityOf(rowsOf(window));
  return element(`span.${quality}${window.late ? '.was-late' : ''}`,
    { title: `${words.clock(endMs)}: ${quality}${window.late ? ', late' : ''}` });
}

const figure = (measure, bound) =>
  element('span', { title: words.range(measure, bound) },
    words.estimate(measure, bound), words.margin(measure, bound) && element('small', null, words.margin(measure, bound)));

async function copyLink() {
  try {
    await navigator.clipboard.writeText(location.href);
    toast('Link copied. It opens this same view.');
  } catch {
    toast('Copy the address bar: it opens this same view.');
  }
}
