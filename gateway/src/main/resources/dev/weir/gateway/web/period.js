// The stretch of time that totals cover, and the zone in which all times are told. Both are in the address.
import { choices, element, link, toast } from './dom.js';

const PERIODS = new Map([['today', 'Today'], ['yesterday', 'Yesterday'], ['month', 'Month'], ['30d', '30 days'], ['1h', '1 h'], ['6h', '6 h'], ['24h', '24 h']]);
const DAY_MS = 86_400_000;

export const ownZone = () => Intl.DateTimeFormat().resolvedOptions().timeZone;

/** A time as a datetime-local input has it, which is nearly how Sweden writes it. */
const wallClock = (ms, timeZone) => new Date(ms).toLocaleString('sv-SE', { timeZone }).replace(' ', 'T');

/** The other way. A time that a change of the clocks repeats is the earlier one, and one that it skips is moved on. */
function instantOf(text, zone) {
  const asUtc = Date.parse(`${text}Z`);
  const offsetAt = ms => Date.parse(`${wallClock(ms, zone)}Z`) - ms;
  const guesses = [asUtc - DAY_MS, asUtc + DAY_MS].map(near => asUtc - offsetAt(near));
  return guesses.find(ms => ms + offsetAt(ms) === asUtc) ?? guesses[0];
}

/** The browser knows more names than it lists, such as Asia/Kolkata. */
export function isZone(name) {
  try {
    wallClock(0, name);
    return true;
  } catch {
    return false;
  }
}

export class Period {
  /** Throws a RangeError that says what is wrong with the address. */
  constructor(params) {
    this.zone = params.get('tz');
    if (!isZone(this.zone)) throw new RangeError(`“${this.zone}” is not a time zone.`);
    [this.fromMs, this.toMs] = ['from', 'to'].map(name => (params.has(name) ? Date.parse(params.get(name)) : undefined));
    if (Number.isNaN(this.fromMs) || Number.isNaN(this.toMs) || this.fromMs >= this.toMs || (this.toMs && this.fromMs === undefined)) {
      throw new RangeError('Its range needs a start, and an end that is later.');
    }
    this.name = this.fromMs !== undefined ? 'custom' : PERIODS.has(params.get('period')) ? params.get('period') : 'today';
    /** As the API takes it. */
    this.params = this.name === 'custom' ? { from: this.fromMs, ...(this.toMs && { to: this.toMs }) } : { last: this.name, tz: this.zone };
  }

  /** Whether it lacks nothing, if windows have come up to one time and should have up to a later one. */
  isWhole(reachedMs, expectedMs) {
    const date = ms => wallClock(ms, this.zone).split('T')[0];
    return this.name === 'yesterday' ? date(reachedMs - 1) === date(expectedMs) : this.toMs <= reachedMs;
  }

  choices() {
    return choices('Period', PERIODS, this.name, period => link({ period, from: undefined, to: undefined }));
  }

  /** For any other range, and for another zone. */
  form() {
    const input = (name, ms) => element('input', { type: 'datetime-local', step: 1, name, required: name === 'from' && '', value: ms && wallClock(ms, this.zone) });
    const [from, to] = [input('from', this.fromMs), input('to', this.toMs)];
    const shown = from.value + to.value;
    const onsubmit = event => {
      event.preventDefault();
      const [start, end] = [from, to].map(({ value }) => (value ? new Date(instantOf(value, zone.value)).toISOString().replace('.000', '') : undefined));
      if (end <= start) toast('Make the end later than the start.');
      else location.assign(link({ period: undefined, range: undefined, from: start, to: end, tz: zone.value }));
    };
    // Times that have just been typed are meant in the new zone.
    const onchange = () => (from.value + to.value === shown ? location.assign(link({ tz: zone.value })) : zone.form.requestSubmit());
    const zones = new Set([this.zone, ownZone(), 'UTC', ...Intl.supportedValuesOf('timeZone')]);
    const zone = element('select', { onchange }, [...zones].map(name => element('option', null, name)));
    return element('details.custom', { open: this.name === 'custom' && '' },
      element('summary', null, `Times are in ${this.zone.replaceAll('_', ' ')}. Choose another zone or range`),
      element('form', { onsubmit },
        element('label', null, 'From', from), element('label', null, 'To, if not until now', to), element('button', null, 'Show'),
        element('label', null, 'Time zone', zone)));
  }
}
