'use strict';
// Draws the report from the JSON beside it. Text from a scenario only ever becomes a text node.
const {report, plots, table} = JSON.parse(document.getElementById('data').textContent);
const byId = (id) => document.getElementById(id);

const WIDTH = 1100;
const LEFT = 150;
const RIGHT = WIDTH - 16;
const xAt = (second) => LEFT + (RIGHT - LEFT) * second / report.seconds;
const xOfSlice = (slice) => xAt(report.seconds * slice / plots.slices);

function add(parent, tag, attributes = {}, text = '') {
  const inSvg = tag === 'svg' || parent instanceof SVGElement;
  const node = inSvg ? document.createElementNS('http://www.w3.org/2000/svg', tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.textContent = text;
  return parent.appendChild(node);
}

function spoken(ns) {
  if (ns === null || ns === undefined) return '–';
  const [size, unit] = [[1e9, 's'], [1e6, 'ms'], [1e3, 'µs']].find(([least]) => Math.abs(ns) >= least) ?? [1, 'ns'];
  return `${Number((ns / size).toPrecision(3))} ${unit}`;
}

// The maximal runs [from, until) of slices with one key, leaving out those whose key is null.
function runsOf(keyAt) {
  const runs = [];
  for (let slice = 0; slice < plots.slices; ++slice) {
    const key = keyAt(slice);
    if (runs.length > 0 && runs.at(-1).key === key) runs.at(-1).until++;
    else runs.push({key, from: slice, until: slice + 1});
  }
  return runs.filter((run) => run.key !== null);
}

function legend(parent, entries) {
  const line = add(parent, 'p', {class: 'legend'});
  for (const [name, colour] of entries) {
    add(line, 'i', {style: `background: var(--${colour})`});
    line.append(name);
  }
}

function canvas(parent, height, label) {
  const svg = add(parent, 'svg', {viewBox: `0 0 ${WIDTH} ${height + 24}`, role: 'img', 'aria-label': label});
  const decade = 10 ** Math.floor(Math.log10(report.seconds / 10));
  const step = decade * [1, 2, 5, 10].find((factor) => report.seconds / (decade * factor) <= 12);
  for (let tick = 0; tick * step <= report.seconds; ++tick) {
    const x = xAt(tick * step);
    add(svg, 'line', {class: 'grid', x1: x, x2: x, y1: 0, y2: height + 4});
    add(svg, 'text', {x, y: height + 18, 'text-anchor': 'middle'}, `${Number((tick * step).toPrecision(6))} s`);
  }
  return svg;
}

const rowLabel = (svg, y, text) => add(svg, 'text', {x: LEFT - 8, y: y + 4, 'text-anchor': 'end'}, text);

function bar(svg, x1, x2, y, height, colour, least = 1.5) {
  return add(svg, 'rect', {x: x1, y, width: Math.max(x2 - x1, least), height, fill: `var(--${colour})`});
}

// Linear near zero and logarithmic beyond, so that 30 ns and 30 us both show. Returns the scale.
function valueAxis(svg, top, bottom, most, signed) {
  const squeeze = (ns) => Math.asinh(ns / 50);
  const zero = signed ? (top + bottom) / 2 : bottom;
  const yAt = (ns) => zero - (zero - top) * squeeze(Math.max(signed ? -most : 0, Math.min(most, ns))) / squeeze(most);
  const ticks = [0];
  for (let ns = 100; ns <= most; ns *= 10) ticks.push(...(signed ? [ns, -ns] : [ns]));
  for (const ns of ticks) {
    add(svg, 'line', {class: 'grid', x1: LEFT, x2: RIGHT, y1: yAt(ns), y2: yAt(ns)});
    rowLabel(svg, yAt(ns), ns === 0 ? '0' : spoken(ns));
  }
  return yAt;
}

// The power of ten above the values, within what is worth plotting.
function ceilingOf(values, most) {
  return Math.min(most, 10 ** Math.ceil(Math.log10(Math.max(2000, ...values))));
}

function band(svg, lows, highs, yAt, colour) {
  const outlines = runsOf((slice) => (highs[slice] === null ? null : true)).map(({from, until}) => {
    const edge = (values) => values.slice(from, until).flatMap(
        (ns, i) => [from + i, from + i + 1].map((slice) => `${xOfSlice(slice).toFixed(1)},${yAt(ns).toFixed(1)}`));
    return `M${[...edge(highs), ...edge(lows).reverse()].join('L')}Z`;
  });
  add(svg, 'path', {d: outlines.join(''), fill: `var(--${colour})`, stroke: `var(--${colour})`});
}

// Samples may be sparser than slices, so a line bridges gaps of up to a quarter of a second.
function curve(svg, values, yAt, colour, dashed) {
  const bridge = Math.max(1, 0.25 * plots.slices / report.seconds);
  let last = -Infinity;
  const steps = values.map((ns, slice) => {
    if (ns === null) return '';
    const point = `${xOfSlice(slice + 0.5).toFixed(1)},${yAt(ns).toFixed(1)}`;
    const step = slice - last > bridge ? `M${point}h1` : `L${point}`;
    last = slice;
    return step;
  });
  add(svg, 'path', {d: steps.join(''), fill: 'none', stroke: `var(--${colour})`, 'stroke-width': 1.5,
                    'stroke-dasharray': dashed ? '4 3' : 'none'});
}

function drawError(guest) {
  const parent = byId('error-chart');
  parent.replaceChildren();
  byId('guest').value = guest;
  legend(parent, [['true error', 'first'], ['claimed bound', 'bound'], ['the 1 µs limit', 'bad'], ['fault', 'fault']]);
  const marks = plots.marks.filter((mark) => mark.guests?.includes(guest) ?? true);
  const labels = [...new Set(marks.map((mark) => mark.label))];
  const [top, bottom, lane] = [10, 300, 14];
  const svg = canvas(parent, bottom + 14 + labels.length * lane, `Error and bound of guest ${guest}`);
  const {least, most, bound} = plots.guests[guest];
  const yAt = valueAxis(svg, top, bottom, ceilingOf(bound.filter((ns) => ns < 1e5), 1e5), true);
  band(svg, bound.map((ns) => -ns), bound, yAt, 'bound');
  band(svg, least, most, yAt, 'first');
  for (const y of [yAt(1000), yAt(-1000)]) {
    add(svg, 'line', {x1: LEFT, x2: RIGHT, y1: y, y2: y, stroke: 'var(--bad)', 'stroke-dasharray': '5 4'});
  }
  const yOf = (label) => bottom + 20 + labels.indexOf(label) * lane;
  for (const label of labels) rowLabel(svg, yOf(label), label);
  for (const {label, spans} of marks) {
    for (const [at, until] of spans) {
      const mark = bar(svg, xAt(at), xAt(until), yOf(label) - 4, 8, 'fault');
      add(mark, 'title', {}, `${label}, ${at.toFixed(3)} to ${until.toFixed(3)} s`);
    }
  }
  const {error_ns: error, dropouts} = report.guests[guest];
  byId('error-note').textContent = `Guest ${guest}: ${dropouts} dropouts; while SYNCED, p99 ${spoken(error?.p99)} ` +
      `and worst ${spoken(error?.worst)}. Blank stretches had no reading, and values off the scale are drawn at its edge.`;
}

function drawStatuses() {
  const parent = byId('status-chart');
  legend(parent, [['SYNCED', 'synced'], ['HOLDOVER', 'holdover'], ['UNSYNCED', 'unsynced'], ['dropout', 'dropout'],
                  ['breach (×)', 'bad']]);
  const count = plots.guests.length;
  const row = Math.max(2, Math.min(14, Math.floor(520 / count)));
  const thickness = row > 4 ? row - 2 : row;
  const svg = canvas(parent, row * count + 8, 'Status of each guest');
  plots.guests.forEach(({statuses}, guest) => {
    const y = 6 + guest * row;
    const runs = runsOf((slice) => ['unsynced', 'holdover', 'synced'].find((_, bit) => statuses[slice] >> bit & 1) ?? null);
    for (const {key, from, until} of runs) bar(svg, xOfSlice(from), xOfSlice(until), y, thickness, key);
    const breaches = report.breaches.filter((each) => each.guest === guest && each.seed === report.worst_host_seed);
    for (const [at] of report.guests[guest].dropout_spans) bar(svg, xAt(at), xAt(at), y, thickness, 'dropout', 3);
    for (const {at} of breaches) {
      add(svg, 'path', {class: 'breach', d: `M${xAt(at) - 5},${y + thickness / 2 - 5}l10,10m0,-10l-10,10`});
    }
    if (guest % (row > 12 ? 1 : 2 ** Math.ceil(Math.log2(24 / row))) === 0) rowLabel(svg, y + thickness / 2, `guest ${guest}`);
    const target = add(svg, 'rect', {class: 'row', x: LEFT, y, width: RIGHT - LEFT, height: row});
    add(target, 'title', {}, `guest ${guest}`);
    target.onclick = () => {
      drawError(guest);
      byId('error').scrollIntoView();
    };
  });
}

// Each series is [name, values, colour, dashed].
function drawCurves(parent, label, series) {
  legend(parent, series.filter(([name]) => name).map(([name, , colour]) => [name, colour]));
  const svg = canvas(parent, 170, label);
  const yAt = valueAxis(svg, 10, 170, ceilingOf(series.flatMap(([, values]) => values), 1e8), false);
  for (const [, values, colour, dashed] of series) curve(svg, values, yAt, colour, dashed);
}

function drawPaths() {
  for (const [path, delays] of Object.entries(plots.paths)) {
    drawCurves(byId('path-charts'), `Delays on the ${path}`, [
      [`${path}, to the host`, delays.to_host, 'second'], ['', delays.corrected_to_host, 'second', true],
      [`${path}, to the guest (dashed: corrected)`, delays.to_guest, 'first'], ['', delays.corrected_to_guest, 'first', true],
    ]);
  }
}

function drawSkew() {
  const skew = report.firing_skew;
  if (!skew) {
    byId('skew-note').textContent = 'No two guests fired for one deadline. Set fires_per_s in a live scenario to measure this.';
    return;
  }
  drawCurves(byId('skew-chart'), 'Firing skew',
             [['from the clocks', plots.skew.clock, 'first'], ['from the scheduler', plots.skew.scheduler, 'second']]);
  byId('skew-note').textContent = 'The spread from the first guest to the last for one deadline; the median in each slice. ' +
      `p99: ${spoken(skew.total_ns.p99)} in all, ${spoken(skew.clock_ns.p99)} from the clocks, ` +
      `${spoken(skew.scheduler_ns.p99)} from the scheduler.`;
  for (const [key, pairs] of Object.entries(report.firings_apart)) {
    if (!pairs) continue;
    byId('skew-note').append(` With ${key.replace('_', ' ')} each, two guests fired over 100 µs apart on ` +
                             `${(100 * pairs.share).toFixed(3)}% of ticks.`);
  }
}

function who({seed, guest}) {
  return (seed === undefined ? '' : `seed ${seed}, `) + (guest === null ? 'all guests' : `guest ${guest}`);
}

function writeVerdict() {
  const read = report.promises.never_backwards.checked > 0;
  const held = report.worst.recoveries_not_judged.value ? 'A long wait could not be judged' : 'Every promise held';
  const passed = read ? held : 'No reading was checked';
  byId('verdict').textContent = report.held ? passed : 'A promise or a check was broken';
  byId('verdict').className = report.held ? '' : 'broken';
  const dropouts = Object.values(report.dropouts_by_cause).reduce((sum, count) => sum + count, 0);
  if (dropouts > 0) {
    byId('dropouts').textContent = `Guests left SYNCED ${dropouts === 1 ? 'once' : `${dropouts} times`} in all. ` +
        'Such a dropout can stop an axis, but it is not a broken promise.';
  }
  const fleet = report.hosts > 1;
  byId('about').textContent = `${report.scenario} · ${fleet ? `${report.hosts} hosts of ` : ''}${report.guests.length} guests · ` +
      `${report.seconds} s of ${report.time === 'live' ? 'real' : 'VIRTUAL'} time · transport ${report.transport} · ` +
      `seed ${report.seed}${fleet ? ` · the plots show the worst host, seed ${report.worst_host_seed}` : ''}`;
  for (const {title, held, checked} of Object.values(report.promises)) {
    const [mood, prefix] = !held ? ['broken', 'broken: '] : checked > 0 ? ['', '✓ '] : ['untested', 'not tested: '];
    add(byId('promises'), 'li', {class: mood, title: `${checked} checks`}, prefix + title);
  }
  for (const breach of report.breaches.slice(0, 10)) {
    add(byId('problems'), 'li', {}, `${breach.at.toFixed(3)} s, ${who(breach)}: ${breach.what}`);
  }
  for (const failure of report.failures) add(byId('problems'), 'li', {}, failure);
  for (const what of new Set(report.broken_assumptions.map((each) => each.what))) {
    add(byId('problems'), 'li', {class: 'assumed'}, `The scenario breaks an assumption: ${what}. The full report has the time to detection.`);
  }
}

function writeFigures() {
  const titles = {
    dropouts: 'dropouts', avoidable_dropouts: 'avoidable dropouts', outside_synced_ns: 'outside SYNCED',
    error_p99_ns: 'true error, p99', error_worst_ns: 'largest true error',
    bound_p50_ns: 'bound, median', recovery_ns: 'SYNCED again in', lateness_p99_ns: 'firing lateness, p99',
  };
  for (const [key, title] of Object.entries(titles)) {
    const figure = report.worst[key];
    if (!figure) continue;
    const card = add(byId('figures'), 'div', {}, `${title}, worst guest`);
    add(card, 'b', {}, key.endsWith('_ns') ? spoken(figure.value) : figure.value);
    card.append(figure.value === 0 ? 'for every guest' : who(figure));
  }
}

function writeGuests() {
  const columns = {
    'guest': (guest) => guest.guest,
    'readings': (guest) => guest.readings.toLocaleString('en'),
    'dropouts': (guest) => guest.dropouts,
    'avoidable': (guest) => guest.avoidable_dropouts,
    'outside SYNCED': (guest) => spoken(guest.outside_synced_ns),
    'error, p99': (guest) => spoken(guest.error_ns?.p99),
    'error, worst': (guest) => spoken(guest.error_ns?.worst),
    'bound, median': (guest) => spoken(guest.bound_ns?.p50),
    'SYNCED after boot': (guest) => spoken(guest.boot_recovery_ns),
    'after a fault': (guest) => spoken(guest.recovery_ns),
    'lateness, p99': (guest) => spoken(guest.lateness_ns?.p99),
    'agent CPU': (guest) => (guest.agent ? `${guest.agent.cpu_percent.toFixed(1)}%` : '–'),
  };
  const head = add(byId('guests'), 'tr');
  for (const title of Object.keys(columns)) add(head, 'th', {}, title);
  for (const guest of report.guests) {
    const row = add(byId('guests'), 'tr');
    for (const valueOf of Object.values(columns)) add(row, 'td', {}, valueOf(guest));
    add(byId('guest'), 'option', {value: guest.guest}, guest.guest);
  }
}

// The one named in the address (#guest=3), else the first with a breach, else the worst.
function firstGuestToPlot() {
  const asked = report.guests[location.hash.match(/^#guest=(\d+)$/)?.[1]]?.guest;
  const breach = report.breaches.find((each) => each.guest !== null && each.seed === report.worst_host_seed);
  const worseFirst = (a, b) => b.dropouts - a.dropouts || (b.error_ns?.worst ?? 0) - (a.error_ns?.worst ?? 0);
  return asked ?? breach?.guest ?? [...report.guests].sort(worseFirst)[0].guest;
}

writeVerdict();
writeFigures();
writeGuests();
byId('table').textContent = table;
byId('guest').onchange = (event) => drawError(Number(event.target.value));
drawError(firstGuestToPlot());
drawStatuses();
drawPaths();
drawSkew();
