// The picked value, split by fields that its query does not group by, such as device.
import { card, cells, element, fill, table } from './dom.js';
import * as words from './words.js';

const MOST_ROWS = 6;

/** Each covers the last minute, and is fetched again when that has passed. */
export function breakdowns(view) {
  const node = element('div.columns');
  const refresh = async () => fill(node, await Promise.all(view.query.breakdowns.map(field => breakdown(view, field))));
  refresh();
  view.every(60_000, refresh);
  return node;
}

async function breakdown(view, field) {
  const title = `By ${words.noun(field)}`;
  try {
    const totals = await view.ask('breakdown', { by: field, last: '1m', top: MOST_ROWS });
    const measures = view.job.queries.find(query => query.name === totals.query).measures.filter(measure => measure.has_total);
    const rows = totals.rows.map(row => element('tr', null,
      cells(words.valueName(row.group[field]), ...measures.map(measure => words.figure(measure, row.measures[measure.name])))));
    const note = `the minute to ${words.clock(totals.to)}${totals.groups > rows.length ? ` · the largest of ${totals.groups}` : ''}`;
    const headings = [field, ...measures.map(measure => measure.name)].map(words.label);
    return card(title, note, rows.length ? table(headings, rows) : element('p.soft', null, 'No events were seen.'));
  } catch (problem) {
    return card(title, null, element('p.soft', null, problem.message));
  }
}
