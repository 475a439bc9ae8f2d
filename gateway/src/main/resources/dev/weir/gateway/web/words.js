// Turns the job's names and numbers into something a person reads.
import { element } from './dom.js';

const ABBREVIATIONS = new Map([['ctr', 'click rate']]);

const REASONS = new Map([
  ['accuracy', 'the range is wider than the target'],
  ['missing_input', 'some events could not be read in time, so the range allows for the worst'],
  ['invalid_input', 'some events were malformed'],
]);

export const noun = name => ABBREVIATIONS.get(name) ?? name.replace(/_id$/, '').replaceAll('_', ' ');
export const label = name => noun(name).replace(/^./, first => first.toUpperCase());
export const plural = word => word.replace(/([^aeiou])y$/, '$1ie').replace(/(s|x|ch)$/, '$1e') + 's';
export const valueName = value => (value === null ? '(none)' : String(value));

const number = options => new Intl.NumberFormat(undefined, options).format;
const whole = number({ maximumFractionDigits: 0 });
const twoPlaces = number({ minimumFractionDigits: 2, maximumFractionDigits: 2 });
const significant = number({ maximumSignificantDigits: 4 });
const finePercent = number({ style: 'percent', minimumFractionDigits: 2, maximumFractionDigits: 2 });

export const compact = number({ notation: 'compact', maximumSignificantDigits: 3 });
export const percent = number({ style: 'percent', maximumSignificantDigits: 3 });
export const seconds = ms => `${significant(Math.round(ms / 10) / 100)} s`;
export const clock = ms => new Date(ms).toLocaleTimeString([], { hourCycle: 'h23' });

/** How to write a measure's values in full and on an axis, and a note on its unit. */
export function unitOf(measure) {
  if (measure.kind === 'ratio' && measure.field === null && measure.scale === 1) {
    return { full: finePercent, axis: percent };
  }
  if (measure.field?.endsWith('_micros') && measure.scale === 1) {
    const full = micros => (micros > 0 && micros < 1e5 ? significant : twoPlaces)(micros / 1e6);
    return { full, axis: micros => compact(micros / 1e6), note: `1.00 is a million ${measure.field}` };
  }
  return { full: value => (value < 1000 ? significant : whole)(value), axis: compact };
}

export const estimate = (measure, bound) => (bound?.estimate == null ? '–' : unitOf(measure).full(bound.estimate));

const arm = bound => Math.max(bound.estimate - bound.low, (bound.high ?? Infinity) - bound.estimate);

/** The wider arm of a bound; nothing if it is exact. */
export function margin(measure, bound) {
  if (bound.low === bound.high) return '';
  if (bound.high === null) return 'no upper limit';
  if (!bound.estimate) return `up to ${unitOf(measure).full(bound.high)}`;
  return `±${number({ style: 'percent', maximumSignificantDigits: 2, roundingMode: 'ceil' })(arm(bound) / bound.estimate)}`;
}

export const range = (measure, bound) =>
  bound.low === bound.high
    ? 'Exact'
    : `From ${unitOf(measure).full(bound.low ?? 0)} to ${bound.high === null ? 'no limit' : unitOf(measure).full(bound.high)}`;

export const because = rows =>
  [...new Set(rows.flatMap(row => row.reasons))].map(reason => REASONS.get(reason) ?? reason).join('; ');

/** The worst that can be said of some rows: exact, estimated or degraded. */
export function qualityOf(rows) {
  if (rows.some(row => row.degraded)) return 'degraded';
  const exact = rows.every(row => Object.values(row.measures).every(bound => bound.low === bound.high));
  return exact ? 'exact' : 'estimated';
}

/** The quality of one measure of a row, whose other measures may be worse. */
export function qualityOfBound(bound, row, target) {
  if (row.reasons.some(reason => reason !== 'accuracy')) return 'degraded';
  if (bound.low === bound.high) return 'exact';
  return arm(bound) > target * bound.estimate ? 'degraded' : 'estimated';
}

export const badge = (quality, title) => element(`span.badge.${quality}`, { title }, label(quality));

export const badges = rows => [badge(qualityOf(rows), because(rows)), rows.some(row => row.late) && badge('late')];

export function glossary(query) {
  const meanings = {
    exact: 'Every event was counted. There is no error.',
    estimated: `Worked out from a sample, to within ±${percent(query.target)}. The truth is in the shaded band at least ${percent(query.confidence)} of the time.`,
    degraded: `The band is wider than ±${percent(query.target)}, or events were missing or malformed. Go by the band, not the line.`,
    late: `Published more than ${seconds(query.deadline_ms)} after its window ended. The numbers still hold.`,
  };
  return element('dl.glossary', null, Object.entries(meanings).map(([quality, meaning]) =>
    element('div', null, element('dt', null, badge(quality)), element('dd', null, meaning))));
}
