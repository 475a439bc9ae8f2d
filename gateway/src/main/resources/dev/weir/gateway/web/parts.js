// The total so far, split by the other group fields (regions).
import { cells, element, fill, link, table } from './dom.js';
import * as words from './words.js';

export class Parts {
  #title = element('span');
  #note = element('small');
  #table = element('div');
  #summary;

  constructor(view) {
    this.view = view;
    const download = () => this.#summary &&
      view.download('totals', { ...view.filter, by: view.splitBy.join(), from: this.#summary.from, to: this.#summary.to }, `${view.query.name}-by-${view.splitBy.join('-')}`);
    this.node = element('section.card.by-part', { hidden: '' },
      element('h2', null, this.#title, this.#note, element('button', { onclick: download }, 'CSV')), this.#table);
  }

  receive(summary) {
    const { view } = this;
    this.node.hidden = !summary.parts?.length;
    if (this.node.hidden) return;
    this.#summary = summary;
    fill(this.#title, `By ${view.splitBy.map(words.noun).join(' and ')}, ${words.period(view.period.name, summary)}`);
    fill(this.#note, summary.part_count > summary.parts.length && `the largest ${summary.parts.length} of ${words.whole(summary.part_count)}`);
    const figures = row => view.totalled.map(measure => words.figure(measure, row.measures[measure.name]));
    const rows = summary.parts.map(row => {
      const name = view.partName(row);
      const focused = name === view.params.get('focus');
      return element(focused ? 'tr.focused' : 'tr', null,
        cells(element('a', { href: link({ focus: focused ? undefined : name }) }, words.short(name)), ...figures(row)));
    });
    fill(this.#table, table([view.splitBy.map(words.label).join(' · '), ...view.totalled.map(measure => words.label(measure.name))],
      [...rows, element('tr.all', null, cells('All', ...figures(summary.total)))]));
  }
}
