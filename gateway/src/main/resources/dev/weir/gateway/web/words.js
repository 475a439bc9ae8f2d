// Turns the job's names and numbers into something a person reads.
import { now } from './api.js';
import { element } from './dom.js';

const ABBREVIATIONS = new Map([['ctr', 'click rate']]);

const REASONS = new Map([
  ['accuracy', 'the range is wider than the target'],
  ['misread', 'an earlier release of Weir may have misread this query'],
  ['uncertain_cut', 'some events may belong to a neighbouring window, so the range allows for the worst'],
  ['unconfirmed_schema', 'the schema registry was silent, so events were read by a copy of their schema'],
  ['missing_input', 'some events could not be read in time, so the range allows for the worst'],
  ['invalid_input', 'some events in the stream were malformed, and add nothing to sums'],
  ['too_many_groups', 'there were more groups than fit in memory, so the range allows for those left out'],
  ['late_input', 'some events came too late for their windows, or had no usable time'],
]);

export const noun = name => ABBREVIATIONS.get(name) ?? name.replace(/_id$/, '').replaceAll('_', ' ');
export const label = name => noun(name).replace(/^./, first => first.toUpperCase());
export const plural = word => word.replace(/([^aeiou])y$/, '$1ie').replace(/(s|x|ch)$/, '$1e') + 's';
export const pickName = value => value || '(none or empty)';
export const valueName = value => (value === null ? '(none)' : String(value) || '(empty)');

/** A very long name loses its middle, since names tend to differ at their ends. */
export const short = name => (name.length > 60 ? `${name.slice(0, 30)}…${name.slice(-29)}` : name);

const number = options => new Intl.NumberFormat(undefined, options).format;
export const whole = number({ maximumFractionDigits: 0 });
const significant = number({ maximumSignificantDigits: 4 });
const allDigits = number({ maximumSignificantDigits: 15 });
const finePercent = number({ style: 'percent', minimumFractionDigits: 2, maximumFractionDigits: 2 });

export const compact = number({ notation: 'compact', maximumSignificantDigits: 3 });
export const percent = number({ style: 'percent', maximumSignificantDigits: 3 });
export const seconds = ms => `${significant(Math.round(ms / 10) / 100)} s`;
export const duration = ms =>
  (ms % 86_400_000 === 0 && ms > 86_400_000 ? `${ms / 86_400_000} days` : ms % 3_600_000 === 0 ? `${ms / 3_600_000} h` : ms % 60_000 === 0 ? `${ms / 60_000} min` : seconds(ms));

/** A query's windows, such as "each 10 s" or "the last 1 min, every 10 s". */
export function windows({ kind, size_ms: sizeMs, slide_ms: slideMs, event_time: eventTime }) {
  const [size, slide] = [sizeMs, slideMs].map(duration);
  const shape = { tumble: `each ${size}`, hop: `the last ${size}, every ${slide}`, cumulate: `so far in each ${size}, every ${slide}` }[kind];
  return eventTime ? `${shape}, by the events’ own times` : shape;
}

let timeZone;

/** All times are told in this zone from now on. */
export const useZone = zone => (timeZone = zone);

/** A date whose fields in the browser's zone are those of a time in the page's, as uPlot wants. */
export const shifted = ms => uPlot.tzDate(new Date(ms), timeZone);

export const clock = ms => new Date(ms).toLocaleTimeString([], { timeZone, hourCycle: 'h23' });
export const minute = ms => new Date(ms).toLocaleTimeString([], { timeZone, timeStyle: 'short', hourCycle: 'h23' });
export const day = ms => new Date(ms).toLocaleDateString([], { timeZone, month: 'short', day: 'numeric' });

const year = ms => new Date(ms).toLocaleDateString([], { timeZone, year: 'numeric' });

/** A day and a time, with the year unless it is this one. */
export const moment = ms =>
  `${year(ms) === year(now()) ? day(ms) : new Date(ms).toLocaleDateString([], { timeZone, dateStyle: 'medium' })}, ${minute(ms)}`;

let money;

/** Without a currency, money is written with two decimals and no sign. */
export function useCurrency(currency) {
  const sign = currency ? { style: 'currency', currency } : {};
  const usual = number(currency ? sign : { minimumFractionDigits: 2, maximumFractionDigits: 2 });
  const small = number({ ...sign, maximumSignificantDigits: 3 });
  const short = number({ ...sign, notation: 'compact', maximumSignificantDigits: 3 });
  money = { money: true, full: micros => (micros > 0 && micros < 1e5 ? small : usual)(micros / 1e6), axis: micros => short(micros / 1e6) };
}

/** How to write a measure's values in full and on an axis. */
export function unitOf(measure) {
  if (measure.kind === 'ratio' && measure.field === null && measure.scale === 1) {
    return { full: finePercent, axis: percent };
  }
  if (['count', 'distinct'].includes(measure.kind) && measure.scale === 1) return { full: whole, axis: compact };
  if (measure.money) return money;
  const full = value => (Math.abs(value) < 1000 ? significant : whole)(value);
  // An expression's digits may never end, as those of a quotient or a root.
  if (measure.kind === 'computed') return { full, axis: compact, exact: value => (Number(value.toPrecision(12)) === Number(value.toPrecision(15)) ? allDigits : full)(value) };
  return { full, axis: compact, exact: ['sum', 'min', 'max'].includes(measure.kind) && allDigits };
}

/** The lowest double stands for no lower limit. */
export const hasLow = bound => bound.low !== -Number.MAX_VALUE;

const arm = bound => Math.max(bound.estimate - bound.low, (bound.high ?? Infinity) - bound.estimate);

/** Whether the upper end is too far off to be worth showing, as the worst case for missing input is. */
export const dwarfs = bound => bound.low > 0 && bound.high > 10 * bound.estimate;

/** A ratio whose range reaches past twice its estimate says nothing that a reader could use. */
export const isUnknown = (measure, bound) =>
  bound.low !== bound.high && (bound.estimate === null || (measure.kind === 'ratio' && !(arm(bound) <= Math.abs(bound.estimate))));

export const estimate = (measure, bound) =>
  (isUnknown(measure, bound) ? 'Not known yet' : bound.estimate === null ? '–' : formatOf(unitOf(measure), bound)(bound.estimate));

/** A figure that is called exact is not rounded. */
const formatOf = (unit, bound) => (bound.low === bound.high && unit.exact) || unit.full;

/** When figures that are estimates now will be exact. */
export function whenExact({ recounts }, { exact_by: exactBy }) {
  if (recounts === 'off') return 'This job makes no recounts, so it will stay an estimate.';
  if (recounts !== 'all') return 'It will narrow when its least certain windows are recounted.';
  if (!exactBy) return 'It will be exact once Weir has spare capacity to recount, which is usually within minutes of a burst’s end.';
  return `Weir is recounting, and it should be exact by ${minute(Math.ceil(exactBy / 60_000) * 60_000)}.`;
}

/** The wider arm of a bound; nothing if it is exact. */
function margin(measure, bound) {
  if (bound.low === bound.high) return '';
  if (measure.kind === 'max') return 'or more';
  if (measure.kind === 'min') return 'or less';
  if (bound.high === null) return bound.low && hasLow(bound) ? `at least ${unitOf(measure).full(bound.low)}` : 'uncertain';
  if (measure.kind === 'rank' || (bound.low < 0 && hasLow(bound) && !(arm(bound) <= Math.abs(bound.estimate)))) {
    return `${unitOf(measure).full(bound.low)} to ${unitOf(measure).full(bound.high)}`;
  }
  if (dwarfs(bound)) return `at least ${unitOf(measure).full(bound.low)}`;
  if (!(arm(bound) <= Math.abs(bound.estimate))) return `up to ${unitOf(measure).full(bound.high)}`;
  // Beside a percentage, “±12%” would read as percentage points.
  if (unitOf(measure).full === finePercent) return `${finePercent(bound.low)} to ${finePercent(bound.high)}`;
  return `±${number({ style: 'percent', maximumSignificantDigits: 2, roundingMode: 'ceil' })(arm(bound) / Math.abs(bound.estimate))}`;
}

const range = (measure, bound) =>
  bound.low === bound.high
    ? 'Exact'
    : `From ${hasLow(bound) ? unitOf(measure).full(bound.low ?? 0) : 'no limit'} to ${bound.high === null ? 'no limit' : unitOf(measure).full(bound.high)}`;

/** An estimate with its margin. */
export const figure = (measure, bound) => (isUnknown(measure, bound)
  ? element('span.unknown', { title: 'Too few of its events have been read.' }, estimate(measure, bound))
  : element('span', { title: range(measure, bound) },
    estimate(measure, bound), margin(measure, bound) && element('small', null, margin(measure, bound))));

/** Which stretch of time a summary covers, such as "today" or "since 14:15". */
export function period(asked, { from, to, clipped }) {
  const named = { today: 'today', yesterday: 'yesterday', month: 'this month' }[asked];
  if (named && (!clipped || from >= to)) return named;
  const time = ms => (ms % 60_000 ? clock : minute)(ms);
  const dated = (ms, besideMs) => (day(ms) === day(besideMs) ? time(ms) : `${day(ms)}, ${time(ms)}`);
  return asked === 'custom' || asked === 'yesterday' ? `from ${day(from)}, ${time(from)} to ${dated(to, from)}` : `since ${dated(from, now())}`;
}

/** How often the bounds held, among the windows that were later counted exactly. */
export function audit({ checked, held, confidence, alarm, by_basis: byBasis }, when) {
  const lead = element('b', null, 'Self-audit. ');
  if (byBasis.exact?.alarm) return [lead, 'A figure that was given as exact differed when it was recounted. Tell your operator.'];
  if (!checked) return [lead, `Estimates are checked against exact recounts. None has been checked ${when}.`];
  const share = number({ style: 'percent', maximumFractionDigits: 1, roundingMode: 'floor' })(held / checked);
  const verdict = alarm ? `That is short of the ${percent(confidence)} promised, so do not rely on the ranges.` : `Weir promises ${percent(confidence)}.`;
  return [lead, `${share} of the ${whole(checked)} ranges checked ${when} held the true value, as recounted from the log. ${verdict}`];
}

export const because = rows =>
  [...new Set(rows.flatMap(row => row.reasons))].map(reason => REASONS.get(reason) ?? reason).join('; ');

const weakestBasis = rows => ['extrapolated', 'sampled', 'sketched'].find(basis => rows.some(row => row.basis === basis)) ?? 'exact';

/** A malformed event marks every row of its window, whichever group sent it, and makes none less certain. */
const isDegraded = row => row.reasons.some(reason => reason !== 'invalid_input');

/** The worst that can be said of some rows: degraded, or else what their bounds rest on. */
export const qualityOf = rows => (rows.some(isDegraded) ? 'degraded' : weakestBasis(rows));

/** The quality of one measure of a row, whose other measures may be worse. */
export function qualityOfBound(bound, row, target) {
  if (row.reasons.some(reason => reason !== 'accuracy')) return 'degraded';
  if (bound.low === bound.high) return 'exact';
  return arm(bound) > target * Math.abs(bound.estimate) ? 'degraded' : row.basis;
}

export const badge = (quality, title) => element(`span.badge.${quality}`, { title }, label(quality));

export const badges = rows =>
  [badge(weakestBasis(rows)), rows.some(isDegraded) && badge('degraded'), rows.some(row => row.late) && badge('late')];

/** Only an operator is told how many events a window had. */
export const hadNoInput = window => window.events === 0 && !window.rows.length && !window.reasons.length;

export const isSketch = measure => ['percentile', 'distinct'].includes(measure.kind);

/** Whether no recount could narrow a row. */
export const isSettled = row => ['exact', 'sketched'].includes(row.basis);

export function glossary(query) {
  const meanings = {
    exact: 'Every event was counted. There is no error.',
    recounted: 'Estimated at the time, and counted exactly from the log since.',
    ...(query.measures.some(isSketch) && { sketched: 'Every event was read. Percentiles and distinct counts come from compact summaries, so they keep a narrow band.' }),
    sampled: `Every event was seen, and a random sample was read in full. The truth is in the band at least ${percent(query.confidence)} of the time.`,
    extrapolated: `Some events were skipped unseen. The band makes the same promise, if they were like the ones that were read.`,
    degraded: `The band is wider than ±${percent(query.target)}, or events were missing. Go by the band, not the line.`,
    ...(query.selective && { uncertain: 'The sample cannot tell whether this row belongs in the answer. Rows without this mark do.' }),
    late: `Published more than ${duration(query.window.lateness_ms + query.deadline_ms)} after its window ended. The numbers still hold.`,
  };
  return element('dl.glossary', null, Object.entries(meanings).map(([quality, meaning]) =>
    element('div', null, element('dt', null, badge(quality)), element('dd', null, meaning))));
}

/** Writes 0, 1, 2, 5 as "0–2, 5". */
export function runs(numbers, prefix = '') {
  const all = new Set(numbers);
  const parts = [...all].sort((a, b) => a - b).filter(first => !all.has(first - 1)).map(first => {
    let last = first;
    while (all.has(last + 1)) last++;
    return last === first ? first : `${first}–${last}`;
  });
  return parts.length ? prefix + parts.join(', ') : '–';
}
