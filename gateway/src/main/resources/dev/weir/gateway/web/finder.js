// The list from which a manager picks one value of the query's first group field.
import { get } from './api.js';
import { element, fill, link } from './dom.js';
import { estimate, noun, plural, valueName } from './words.js';

const LISTED = 22;

// Outlives the view, so that picking from a search does not clear it.
let search = '';

/** The field values that match the search, largest in the last minute first. */
export async function find(query, signal, text = '') {
  const [field] = query.group_by;
  const measure = query.measures.find(candidate => candidate.has_total);
  if (measure) {
    const found = await get(`queries/${query.name}/totals`, { by: field, last: '1m', top: LISTED, search: text }, signal);
    const items = found.rows.map(row => ({ value: row.group[field], bound: row.measures[measure.name] }));
    return { measure, count: found.groups, items };
  }
  const { rows } = await get(`queries/${query.name}/latest`, {}, signal);
  const values = [...new Set(rows.map(row => row.group[field]))]
    .filter(value => valueName(value).toLowerCase().includes(text.toLowerCase()));
  return { count: values.length, items: values.slice(0, LISTED).map(value => ({ value })) };
}

export function finder(query, picked, signal) {
  const thing = noun(query.group_by[0]);
  const list = element('div.found');
  const input = element('input', {
    type: 'search', placeholder: `Find a ${thing}`, 'aria-label': `Find a ${thing}`, value: search,
    onfocus: () => node.classList.add('open'),
    oninput: () => {
      search = input.value;
      refresh();
    },
    onkeydown: event => event.key === 'Enter' && list.querySelector('a')?.click(),
  });
  const node = element('aside.card.finder', null, input, list);

  async function refresh() {
    const asked = search;
    const found = await find(query, signal, asked).catch(() => null);
    if (!found || asked !== search) return;
    const { measure, count, items } = found;
    const heading = `${count} ${count === 1 ? thing : plural(thing)}${measure ? ` · ${noun(measure.name)}, last minute` : ''}`;
    fill(list,
      element('small', null, count ? heading : `No ${thing} matches in the last minute.`),
      items.map(({ value, bound }) =>
        element('a', { href: link({ pick: value ?? '', focus: undefined }), 'aria-current': String(value ?? '') === picked },
          element('span.name', null, valueName(value)),
          bound && [
            element('span.soft', null, estimate(measure, bound)),
            element('span.bar', { style: { width: `${(100 * bound.estimate) / items[0].bound.estimate}%` } }),
          ])));
  }

  return { node, refresh };
}
