// The picked value, split by fields that its query does not group by, such as device.
import { card, cells, element, fill, table } from './dom.js';
import * as words from './words.js';

const MOST_ROWS = 6;
const MINUTE_MS = 60_000;

/** Each covers the period's last minute, and is fetched again when a minute has passed. */
export class Breakdowns {
  node = element('div.columns.breakdowns');
  #range;

  constructor(view) {
    this.view = view;
    // No summary comes for a query without totals, nor can a period be chosen.
    if (!view.totalled.length || view.query.selective) this.#cover({ last: '1m', ...(view.period.toMs && { to: view.period.toMs }) });
    view.every(MINUTE_MS, () => this.#range && this.#refresh());
  }

  receive({ windows, from, to }) {
    if (windows) this.#cover({ from: Math.max(from, to - Math.max(MINUTE_MS, this.view.query.window.slide_ms)), to });
  }

  #cover(range) {
    const isFirst = !this.#range;
    this.#range = range;
    if (isFirst) this.#refresh();
  }

  async #refresh() {
    const { job, query, field: picked } = this.view;
    const splitsThePick = field => !picked || job.queries.some(other => [picked, field].every(each => other.group_by.includes(each)));
    fill(this.node, await Promise.all(query.breakdowns.filter(splitsThePick).map(field => breakdown(this.view, field, this.#range))));
  }
}

async function breakdown(view, field, range) {
  const title = `By ${words.noun(field)}`;
  try {
    const ask = some => view.ask('breakdown', { by: field, ...some, top: MOST_ROWS });
    let totals = await ask(range);
    // Its own windows may be too long for any to lie in the range. With no start, it gives one.
    if (!totals.windows) totals = await ask(range.to && { to: range.to });
    if (!totals.windows) return card(title, null, element('p.soft', null, 'None of its windows has ended yet.'));
    const measures = view.job.queries.find(query => query.name === totals.query).measures.filter(measure => measure.has_total);
    const rows = totals.rows.map(row => element('tr', null,
      cells(words.valueName(row.group[field]), ...measures.map(measure => words.figure(measure, row.measures[measure.name])))));
    const headings = [field, ...measures.map(measure => measure.name)].map(words.label);
    return card(`${title}, only the ${words.duration(totals.to - totals.from)} to ${words.day(totals.to)}, ${words.clock(totals.to)}`,
      totals.groups > rows.length && `the largest of ${totals.groups}`,
      rows.length ? table(headings, rows) : element('p.soft', null, 'No events were seen.'));
  } catch (problem) {
    return card(title, null, element('p.soft', null, problem.message));
  }
}
