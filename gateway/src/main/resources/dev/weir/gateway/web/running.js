// The total so far: its figure and range, how it grew, what it rests on, and Weir's audit of itself.
import { get } from './api.js';
import { about, left, runsOut, since, status, worstLeft } from './budgets.js';
import { Chart, seriesColor } from './chart.js';
import { Curves } from './curves.js';
import { element, fill, link } from './dom.js';
import { LATELY } from './leaders.js';
import * as words from './words.js';

const WINDOW_KINDS = [
  ['exact', 'exact', 'Every event was counted at the time.'],
  ['recounted', 'recounted', 'Estimated at the time, and counted exactly from the log since.'],
  ['estimated', 'estimated', 'Worked out from a sample, with a range.'],
  ['open', 'open', 'Some input has not been read yet.'],
];

export class RunningTotal {
  #title = element('small');
  #figure = element('strong', null, '–');
  #range = element('p.range');
  #outlook = element('p.range.outlook');
  #others = element('dl.figures');
  #makeUp = element('div.make-up');
  #audit = element('p.audit');
  #budgets = element('div.budget');
  #summary;
  /** The pick's row in each budget that it has one in. */
  #standings = [];
  /** Whether the pick had events at some other time. Undefined until that has been asked. */
  #wasSeen;

  constructor(view) {
    this.view = view;
    [this.measure, ...this.otherMeasures] = view.totalled;
    this.unit = words.unitOf(this.measure);
    this.chart = new Chart({ ...this.unit, height: 215 }, view.signal);
    this.curves = new Curves(view, [view.filter], () => this.#draw());
    fill(this.#title, words.label(this.measure.name));
    this.node = element('section.card.running', null,
      element('div.headline', null,
        element('div', null, this.#title, this.#figure, this.#range, this.#outlook),
        element('div.aside', null, this.#others, this.#budgets)),
      this.chart.node,
      this.#makeUp,
      this.#audit);
  }

  receive(summary) {
    if (summary.error) {
      fill(this.#figure, '–');
      fill(this.#outlook);
      fill(this.#range, summary.error === 'catching_up' ? 'Still loading that far back.' : summary.message);
      return;
    }
    this.#summary = summary;
    this.#show();
    this.curves.receive(summary, [summary.total]);
    this.#lookUp();
  }

  /** Asks what a summary does not say: the pick's budgets, and whether it is known at all. */
  async #lookUp() {
    const { job, query, field, filter, signal } = this.view;
    const budgets = job.budgets.filter(budget => budget.query === query.name && budget.by.join() === field);
    const rowOf = (path, params) => get(path, { ...filter, ...params }, signal).then(found => found.rows[0], () => undefined);
    const standings = await Promise.all(budgets.map(async budget => ({ budget, row: await rowOf(`budgets/${budget.name}`) })));
    this.#standings = standings.filter(({ row }) => row);
    if (this.#isUnseen()) this.#wasSeen ??= Boolean(await rowOf(this.view.path('totals'), { by: field, ...LATELY }));
    if (signal.aborted || !(budgets.length || this.#wasSeen !== undefined)) return;
    this.#show();
    this.#draw();
  }

  #show() {
    const summary = this.#summary;
    const { total } = summary;
    // A name that is misspelt must not look like a campaign that has spent nothing.
    const isIdle = (this.#wasSeen || this.#standings.length > 0) && !summary.clipped_by_change;
    const unknown = !summary.windows || (this.#isUnseen() && !isIdle);
    const bound = total.measures[this.measure.name];
    const quality = words.qualityOfBound(bound, total, this.view.query.target);
    fill(this.#title, `${words.label(this.measure.name)} ${words.period(this.view.period.name, summary)}`);
    fill(this.#figure, unknown ? '–' : words.estimate(this.measure, bound));
    fill(this.#range, !summary.windows ? 'The job has no window in this period.' : unknown
      ? this.#absenceInWords(bound, total)
      : [words.badge(quality), this.#rangeInWords(bound, summary)]);
    const inexact = !words.isSettled(total);
    fill(this.#outlook, [
      summary.clipped_by_change && 'The job was changed in this period, and the total lacks all that came before.',
      inexact && !unknown && isMendable(summary) && words.whenExact(this.view.job, summary),
      hasLateEvents(summary) && `Up to ${words.whole(summary.events_late + summary.events_wild)} events in the stream came too late or had no usable time, not necessarily these. They are left out.`,
      total.invalid_input_seen && 'Some events in the stream were malformed, not necessarily these. They add nothing to sums.',
    ].filter(Boolean).join(' '));
    fill(this.#others, !unknown && this.otherMeasures.map(measure => element('div', null,
      element('dt', null, words.label(measure.name)), element('dd', null, words.figure(measure, total.measures[measure.name])))));
    fill(this.#makeUp, makeUp(summary));
    this.#audit.hidden = !summary.audit;
    fill(this.#audit, summary.audit && words.audit(summary.audit, words.period(this.view.period.name, summary))).classList.toggle('alarm', Boolean(summary.audit?.alarm));
    fill(this.#budgets, this.#standings.map(standing => this.#budgetLine(standing)));
  }

  #isUnseen() {
    return Boolean(this.view.field) && !this.#summary.pick_seen;
  }

  #absenceInWords(bound, total) {
    const [thing, advice] = [words.noun(this.view.field), this.#wasSeen === false ? 'Check its spelling, capitals included.' : ''];
    if (this.#summary.clipped_by_change) return `No such ${thing} has been seen since the change.`;
    if (words.isSettled(total)) return `No such ${thing} has events in this period. ${advice}`;
    const most = bound.high ? `, for up to ${this.unit.full(bound.high)}` : '';
    return `No such ${thing} was seen in this period. ${advice} Not every event was read, so it may have had some${most}.`;
  }

  /** None while it is a guess or a worst case, since nobody could plan on that. */
  #pace() {
    const total = this.#summary?.total;
    const pace = total?.pace?.[this.measure.name];
    if (!pace || this.#isUnseen() || this.#summary.uncounted_windows || this.#summary.clipped_by_change) return undefined;
    return words.dwarfs({ ...total.measures[this.measure.name], high: pace }) ? undefined : pace;
  }

  #rangeInWords(bound, summary) {
    const { total, confidence, open_windows: open } = summary;
    const { full } = this.unit;
    if (summary.past_tolerance) return `At least ${full(bound.low ?? 0)}. Too many events could not be used, so the true figure may be higher.`;
    if (bound.low === bound.high) return hasLateEvents(summary) ? 'Every event that came in time was counted.' : 'Every event was counted.';
    const proviso = total.basis === 'extrapolated' ? ', if the events that were skipped were like the rest' : '';
    const pace = this.#pace();
    const advice = pace && this.unit.money ? ` Plan on ${full(pace)}.` : '';
    if (bound.high !== null && !(open && words.dwarfs(bound))) return `Between ${full(bound.low)} and ${full(bound.high)} with ${words.percent(confidence)} confidence${proviso}.${advice}`;
    if (!open && words.isSketch(this.measure)) return `At least ${full(bound.low ?? 0)}. Too few events were read to give an upper limit.`;
    return `At least ${full(bound.low ?? 0)}. Some input is unread, so there is no ${bound.high === null ? '' : 'useful '}upper limit until it is recounted.`
      + (pace ? ` Plan on ${full(pace)}.` : '');
  }

  #draw() {
    const { points, refusal } = this.curves;
    if (!points.length || !this.#summary.pick_seen) return this.chart.clear(refusal);
    const bounds = points.map(point => point.bounds[0]);
    const lines = [{ name: `${words.label(this.measure.name)} so far, with its range`, color: seriesColor(0), bounds }];
    // Only a budget for this very period belongs on the curve, and a far-off one would flatten it.
    const { from, clipped, total } = this.#summary;
    for (const { budget, row } of this.#standings) {
      const isAlike = budget.measure === this.measure.name && (row.period_start === from || (row.clipped && clipped)) && row.left !== null;
      if (isAlike && row.limit < 4 * total.measures[budget.measure].estimate) {
        lines.push({ name: `${words.label(budget.name)} budget`, color: seriesColor(3 + lines.length), values: bounds.map(() => row.limit), dashed: true });
      }
    }
    this.chart.draw(points.map(point => point.to), lines);
  }

  #budgetLine({ budget, row }) {
    const { full } = words.unitOf(this.view.query.measures.find(measure => measure.name === budget.measure));
    const href = link({ view: 'budgets', budget: budget.name, find: this.view.pick, order: this.view.field });
    const outlook = row.left !== null && [`${left(row, full)} left of ${full(row.limit)}`, worstLeft(row, full), row.runs_out_at !== null && `runs out ${runsOut(row)}`];
    return element('p', null, element('a.follow', { href }, `${words.label(budget.name)} budget`),
      outlook && element('span', null, outlook.filter(Boolean).join(', ')), status(row),
      outlook && element('small', null, `${about(row, full(row.spent.estimate))} spent since ${since(row)}`));
  }
}

const isMendable = ({ past_tolerance: past, total }) => !past && !total.reasons?.some(reason => ['uncertain_cut', 'misread'].includes(reason));

const hasLateEvents = summary => summary.events_late > 0 || summary.events_wild > summary.events_invalid;

/** How many of the total's windows are of each kind, as a bar and in words. */
function makeUp(summary) {
  const kinds = WINDOW_KINDS
    .map(([kind, name, meaning]) => ({ kind, name, meaning, count: summary[`${kind}_windows`] }))
    .filter(({ count }) => count > 0);
  return [
    element('small', null, `Of ${words.whole(summary.windows)} windows:`,
      kinds.map(({ kind, name, meaning, count }) => element(`span.key.${kind}`, { title: meaning }, `${words.whole(count)} ${name}`))),
    element('div.parts', null, kinds.map(({ kind, count }) => element(`span.${kind}`, { style: { flexGrow: count } }))),
  ];
}
