// The table of the values of the first group field (campaigns) that the token covers, largest first.
import { get } from './api.js';
import { cells, element, fill, link, table } from './dom.js';
import * as words from './words.js';

const LISTED = 20;
const TYPING_MS = 250;

// Outlives the view, so that picking from a search does not clear it.
let search = '';

/** Totals by the first group field or, for a query that has no totals, the latest window's values. */
export async function find(query, params, signal) {
  const [field] = query.group_by;
  if (query.measures.some(measure => measure.has_total)) return get(`queries/${query.name}/totals`, { by: field, ...params }, signal);
  const { rows } = await get(`queries/${query.name}/latest`, {}, signal);
  const values = [...new Set(rows.map(row => row.group[field]))]
    .filter(value => words.valueName(value).toLowerCase().includes((params.search ?? '').toLowerCase()));
  return { groups: values.length, rows: values.slice(0, params.top).map(value => ({ group: { [field]: value } })) };
}

export class Leaders {
  #note = element('small');
  #list = element('div.found');
  #summary;
  #typing;

  constructor(view) {
    this.view = view;
    this.thing = words.noun(view.field);
    const [first, ...rest] = view.totalled;
    this.measures = [first, rest.find(measure => measure.kind === 'ratio') ?? rest[0]].filter(Boolean);
    const input = element('input', {
      type: 'search', placeholder: `Find a ${this.thing}`, 'aria-label': `Find a ${this.thing}`, value: search,
      oninput: () => {
        search = input.value;
        clearTimeout(this.#typing);
        this.#typing = setTimeout(() => this.#refresh(), TYPING_MS);
      },
      onkeydown: event => event.key === 'Enter' && this.#list.querySelector('a')?.click(),
    });
    const download = () => this.#summary && view.download('totals', { by: view.field, ...this.#range() }, `${view.query.name}-totals`);
    this.node = element('aside.card.leaders', null,
      element('h2', null, words.plural(words.label(view.field)), this.#note),
      element('div.tools', null, input, first && element('button', { onclick: download }, 'CSV')),
      this.#list);
    if (!first) this.#refresh();
  }

  receive(summary) {
    if (summary.error) return;
    const first = !this.#summary;
    this.#summary = summary;
    // A search is answered once, and says when.
    if (!search || first) this.#refresh();
  }

  #range() {
    return this.#summary ? { from: this.#summary.from, to: this.#summary.to } : { last: '1m' };
  }

  async #refresh() {
    const asked = search;
    if (!asked && this.#summary) {
      const { groups, leaders } = this.#summary;
      return this.#draw(groups, leaders, words.period(this.view.period, this.#summary));
    }
    const found = await find(this.view.query, { ...this.#range(), top: LISTED, search: asked }, this.view.signal).catch(problem => problem);
    if (asked !== search) return;
    if (found.rows) this.#draw(found.groups, found.rows, found.to && `as of ${words.clock(found.to)}`);
    else fill(this.#list, element('p.soft', null, found.message));
  }

  #draw(count, rows, when) {
    const { field, pick } = this.view;
    const size = row => row.measures?.[this.measures[0].name].estimate ?? 0;
    const howMany = `${count > rows.length ? `the largest ${rows.length} of ` : ''}${count} ${count === 1 ? this.thing : words.plural(this.thing)}`;
    fill(this.#note, [howMany, when].filter(Boolean).join(' · '));
    const lines = rows.map(row => {
      const value = row.group[field];
      return element(String(value ?? '') === pick ? 'tr.focused' : 'tr', null, cells(
        element('a', { href: link({ pick: value ?? '', focus: undefined }) }, words.valueName(value),
          size(row) > 0 && element('span.bar', { style: { width: `${(100 * size(row)) / size(rows[0])}%` } })),
        ...this.measures.map(measure => words.figure(measure, row.measures[measure.name]))));
    });
    const headings = [field, ...this.measures.map(measure => measure.name)].map(words.label);
    fill(this.#list, lines.length ? table(headings, lines) : element('p.soft', null, `No ${this.thing} matches.`));
  }
}
