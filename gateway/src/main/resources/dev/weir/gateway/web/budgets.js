// Campaigns against their budgets: what is left, when each will run out, and which are underspending.
import { download, get, now, pause } from './api.js';
import { cells, choices, element, fill, keepInAddress, link, showConnection, showTrouble, table } from './dom.js';
import { isZone, ownZone } from './period.js';
import * as words from './words.js';

const LISTED = 50;
const MORE_FACTOR = 4;
const ONE_PAGE = 10_000;
const REFRESH_MS = 2000;
const TYPING_MS = 250;
const DAY_MS = 86_400_000;

/** A list that was slow to fetch is not fetched again for this many times as long. */
const REST_FACTOR = 4;

/** A campaign is underspending if it is on course for less than this share of its budget. */
const ENOUGH = 0.9;

const USUAL_ORDER = '-used';

/** Each column's heading, and the order that a first press gives. */
const COLUMNS = [['Spent', '-spent'], ['Budget', '-limit'], ['Used', '-used'], ['Left', 'left'], ['Runs out', 'runs_out_at'], ['On course for', 'projected_use']];

const HOLDS = {
  maybe_spent: 'it may be spent, and a recount will tell',
  not_started: 'it has not started',
  overdue: 'results are overdue',
  silent_source: 'no events are coming from a source',
  stale_table: 'its limit may be out of date',
  uncounted_input: 'some input is unread',
  clipped_by_change: 'its spend is unknown since the job was changed',
  unbounded: 'its spend has no upper limit',
  too_old: 'totals do not reach back to its start',
  too_large: 'its total does not fit in the gateway',
  bad_row: 'its row in the table is not valid',
};

const pill = (tone, text) => element(`span.badge.${tone}.plain`, null, text);

/** These hold for every row at once, and say nothing about a campaign. */
const DELAYS = ['stale', 'overdue'];

/** The one thing to know about a row, and any reason to doubt it. */
export function status(row) {
  if (row.reasons.includes('spent')) return pill('late', row.spent.low > row.limit ? 'Overspent' : 'Spent');
  const why = row.reasons.map(reason => HOLDS[reason]).filter(Boolean).join('; ');
  return [row.reasons.every(reason => DELAYS.includes(reason)) ? course(row) : pill('degraded', 'On hold'), why && element('small', null, why)];
}

function course(row) {
  if (row.limit === null) return pill('unheard', 'No limit');
  if (row.runs_out_at !== null && (row.period_end !== null || row.runs_out_at - now() < DAY_MS)) return pill('degraded', 'Running out');
  if (row.projected !== null && row.projected < ENOUGH * row.limit) return pill('sampled', 'Underspending');
  return row.rate_per_second || row.period_end !== null ? pill('exact', 'On track') : pill('unheard', 'Idle');
}

const isEstimated = ({ spent }) => spent.low !== spent.high;

/** Marks a figure that is worked out from an estimated spend. */
export const about = (row, text) => (isEstimated(row) ? `about ${text}` : text);

/** The limit less the spend that is shown. The API's `left` is less the most that a pacer should allow for. */
export const left = (row, full) => about(row, full(row.limit - row.spent.estimate));

export const worstLeft = (row, full) => isEstimated(row) && `worst case ${full(row.left)}`;

/** When a row's spend begins to count, which need not be midnight in the page's zone. */
export const since = row => (row.clipped ? `the job ${row.reasons.includes('clipped_by_change') ? 'changed' : 'began'}` : words.moment(row.period_start));

export function runsOut(row) {
  if (row.runs_out_at === null) return '';
  const minutes = Math.ceil((row.runs_out_at - now()) / 60_000);
  return minutes <= 1 ? (isEstimated(row) ? 'in about a minute' : 'within a minute') : minutes < 120 ? `in ${about(row, `${minutes} min`)}` : about(row, words.moment(row.runs_out_at));
}

const shareOf = (amount, row) => (amount === null || !(row.limit > 0) ? '–' : about(row, words.percent(amount / row.limit)));

/** Drawing a node again would lose a press that has begun in it, or drop a selection. */
const isInUse = node => node.matches(':active') || (!getSelection().isCollapsed && node.contains(getSelection().anchorNode));

export async function showBudgets(root, job, params, signal) {
  const budget = job.budgets.find(each => each.name === params.get('budget')) ?? job.budgets[0];
  const query = job.queries.find(each => each.name === budget.query);
  const measure = query.measures.find(each => each.name === budget.measure);
  const [path, thing] = [`budgets/${budget.name}`, words.noun(budget.by[0])];
  const orders = [budget.by[0], ...COLUMNS.map(([, first]) => first.replace('-', ''))];
  const question = { top: LISTED, search: params.get('find') ?? '', sort: orders.includes(params.get('order')?.replace('-', '')) ? params.get('order') : USUAL_ORDER };
  const wanted = params.get('tz') ?? ownZone();
  const zone = isZone(wanted) ? wanted : ownZone();
  words.useZone(zone);
  const [note, paused, list] = [element('span'), element('span'), element('div')];
  const more = element('button.more', { hidden: '', onclick: () => ask({ top: Math.min(ONE_PAGE, MORE_FACTOR * question.top) }) }, 'Show more');
  let count = 0;
  let typing;

  const ask = changes => {
    Object.assign(question, changes);
    keepInAddress({ find: question.search || undefined, order: question.sort === USUAL_ORDER ? undefined : question.sort });
    clearTimeout(typing);
    typing = setTimeout(() => refresh(true), TYPING_MS);
  };

  const heading = ([name, first], sort) => {
    const reverse = first.startsWith('-') ? first.slice(1) : `-${first}`;
    const arrow = [first, reverse].includes(sort) ? (sort.startsWith('-') ? ' ↓' : ' ↑') : '';
    return element('button.sort', { title: `Sort by ${name.toLowerCase()}`, onclick: () => ask({ sort: sort === first ? reverse : first }) }, name + arrow);
  };

  const line = (row, toMs) => {
    const { full } = words.unitOf(measure);
    const worst = row.left !== null && worstLeft(row, full);
    const name = words.short(budget.by.map(field => words.valueName(row.group[field])).join(' · '));
    const pick = row.group[query.group_by[0]];
    const range = row.period_start < toMs && { period: undefined, from: new Date(row.period_start).toISOString(), to: undefined };
    const href = pick !== undefined && link({ view: undefined, query: query.name, pick, focus: undefined, compare: undefined, ...range });
    const bar = row.limit > 0 && element('span.bar', { style: { width: `${Math.min(100, 100 * row.spent.estimate / row.limit)}%` } });
    return element('tr', null, cells(element(href ? 'a' : 'span', { href }, name, bar), status(row), words.figure(measure, row.spent),
      row.limit === null ? '–' : full(row.limit), shareOf(row.spent.estimate, row),
      row.left === null ? '–' : [left(row, full), worst && element('small', null, worst)],
      runsOut(row), row.reasons.includes('spent') ? '' : shareOf(row.projected, row), row.spent.estimate !== null && since(row)));
  };

  async function refresh(isAskedFor) {
    const asked = { ...question };
    try {
      // No stream tells this view of a change to the job.
      const latest = await get('job', {}, signal, true);
      if (latest.job_version !== job.job_version || JSON.stringify(latest.budgets) !== JSON.stringify(job.budgets)) return void dispatchEvent(new Event('jobchange'));
      const found = await get(path, asked, signal, true);
      if (Object.keys(asked).some(key => asked[key] !== question[key])) return;
      count = found.groups;
      showConnection(found.stale ? 'waiting' : 'live', found.stale && `These figures are as of ${words.clock(found.to)}, and may be too low.`);
      const isPaused = !isAskedFor && isInUse(list);
      fill(paused, isPaused && ' · paused while you press or select');
      if (isPaused) return;
      more.hidden = count <= asked.top || asked.top === ONE_PAGE;
      fill(note, `${count > asked.top ? `the first ${words.whole(asked.top)} of ` : ''}${words.whole(count)} ${count === 1 ? thing : words.plural(thing)} · as of ${words.clock(found.to)}`,
        found.rows.some(row => row.clipped) && ' · what was spent before the job began is not counted');
      const [name, ...others] = [[words.label(budget.by[0]), budget.by[0]], ...COLUMNS].map(column => heading(column, asked.sort));
      fill(list, count ? table([name, 'Status', ...others, 'Counted since'], found.rows.map(row => line(row, found.to)))
        : element('p.soft', null, asked.search ? `No ${thing} matches.` : `The table has no ${thing} yet.`));
    } catch (problem) {
      if (!signal.aborted) showTrouble(problem);
    }
  }

  // Pages by a figure could shift as the figures change, so a long file is in the order of names.
  const save = () => download(path, { search: question.search, sort: count > ONE_PAGE ? budget.by[0] : question.sort, after: '' }, `${budget.name}-budgets`);
  const period = { day: `Each ${thing}’s day follows its own time zone.`, month: `Each ${thing}’s month follows its own time zone.`, lifetime: `Since each ${thing}’s start.` }[budget.period];
  const clocks = `${zone === wanted ? '' : `“${wanted}” is not a time zone. `}Times are in ${zone.replaceAll('_', ' ')}.`;
  fill(root, element('div.stack', null,
    element('div.title', null,
      element('div', null, element('h1', null, `${words.label(budget.name)} budgets`), element('p.soft', null, `${period} Forecasts carry on the last minute’s ${words.noun(measure.name)}. ${clocks}`)),
      job.budgets.length > 1 && choices('Budget', new Map(job.budgets.map(({ name }) => [name, words.label(name)])), budget.name, name => link({ budget: name }))),
    element('section.card.budgets', null,
      element('h2', null, words.plural(words.label(budget.by[0])), element('small', null, note, paused)),
      element('div.tools', null,
        element('input', { type: 'search', placeholder: `Find a ${thing}`, 'aria-label': `Find a ${thing}`, value: question.search, oninput: event => ask({ search: event.target.value.trim() }) }),
        element('button', { onclick: save }, 'CSV')),
      list, more)));
  while (!signal.aborted) {
    const askedMs = Date.now();
    await refresh(false);
    await pause(Math.max(REFRESH_MS, Math.min(5 * REFRESH_MS, REST_FACTOR * (Date.now() - askedMs))));
  }
}
