import { element } from './dom.js';

const HEIGHT = 200;

const style = name => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

export const seriesColor = index => style('series').split(/\s+/).at(index % 8);

/**
 * Lines over time. A line is {name, color, values} and may have `dashed`, or `lows` and `highs` for
 * a band. A null is a gap, and a high of Infinity runs off the top.
 */
export class Chart {
  node = element('div.chart');
  #plot;
  #shape;
  #top;

  constructor({ axis, full = axis, fromZero = true }, signal) {
    Object.assign(this, { axis, full, fromZero });
    const resizes = new ResizeObserver(() => this.#plot?.setSize(this.#size()));
    resizes.observe(this.node);
    signal.addEventListener('abort', () => {
      resizes.disconnect();
      this.#plot?.destroy();
    });
  }

  draw(timesMs, lines) {
    const columns = lines.flatMap(line => (line.lows ? [line.values, line.highs, line.lows] : [line.values]));
    const greatest = values => values.filter(Number.isFinite).reduce((a, b) => Math.max(a, b), 0);
    // One worst-case band would flatten every line, so bands may stretch the scale only so far.
    this.#top = Math.min(greatest(columns.flat()), 2 * greatest(lines.flatMap(line => line.values))) || 1;
    const drawable = value => (value === null ? null : Math.min(value, 10 * this.#top));
    const data = [timesMs.map(ms => ms / 1000), ...columns.map(column => column.map(drawable))];
    const shape = JSON.stringify(lines.map(line => [line.name, line.color]));
    if (shape === this.#shape) {
      this.#plot.setData(data);
    } else {
      this.#shape = shape;
      this.#plot?.destroy();
      this.#plot = new uPlot(this.#options(lines), data, this.node);
    }
  }

  #size() {
    return { width: this.node.clientWidth || 300, height: HEIGHT };
  }

  #options(lines) {
    const series = [{}];
    const bands = [];
    for (const line of lines) {
      series.push({
        label: line.name, stroke: line.color, width: 1.75, dash: line.dashed ? [6, 5] : [],
        points: { show: true, size: 5, fill: line.color, filter: isolatedPoints },
        value: (plot, value) => (value === null ? '' : this.full(value)),
      });
      if (line.lows) {
        const arm = () => ({ class: 'arm', stroke: `${line.color}50`, width: 0.5, points: { show: false } });
        bands.push({ series: [series.length, series.length + 1], fill: `${line.color}38` });
        series.push(arm(), arm());
      }
    }
    const axis = { stroke: style('soft'), font: '11px Inter, system-ui, sans-serif', ticks: { show: false } };
    const time = (plot, ticks, index, space, step) => ticks.map(tick =>
      new Date(1000 * tick).toLocaleTimeString([], { timeStyle: step < 60 ? 'medium' : 'short', hourCycle: 'h23' }));
    const range = (plot, least) => {
      const bottom = this.fromZero ? 0 : Math.max(0, least - 0.1 * (this.#top - least || least));
      return [bottom, this.#top + 0.08 * (this.#top - bottom)];
    };
    return {
      ...this.#size(), series, bands,
      scales: { y: { range } },
      cursor: { y: false, points: { show: false }, drag: { x: false, y: false } },
      legend: { markers: { width: 0, fill: (plot, index) => plot.series[index].stroke() } },
      axes: [
        { ...axis, size: 26, space: 80, grid: { show: false }, values: time },
        { ...axis, size: 50, grid: { stroke: style('line'), width: 1 }, values: (plot, ticks) => ticks.map(this.axis) },
      ],
    };
  }
}

/** A value with a gap on both sides has no line, so it gets a dot. */
function isolatedPoints(plot, index) {
  const values = plot.data[index];
  return [...values.keys()].filter(i => values[i] !== null && values[i - 1] == null && values[i + 1] == null);
}
