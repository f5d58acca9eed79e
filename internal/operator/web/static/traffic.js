// The figures of a verdict from the traffic. The record keeps them as a sentence, which this reads as traffic.CutFigures does.

import {table} from './dom.js';

const arm = String.raw`([\d.]+% of \d+) requests, with (\d+ of \d+) hosts (worse|failing)(?: than before)?`;
const figures = new RegExp(String.raw`(?:[:;] |^)((?:failed|slow)(?: in \S+)?) on the new build: ${arm} \((?:there is no control|on the old: ${arm})\)`, 'g');

export const withoutFigures = text => text.replace(figures, '');

// figuresTable takes pairs of a label and a text. It is null if none of those has figures.
export function figuresTable(texts) {
  const cell = (requests, hosts, how) => requests ? `${requests}; ${hosts} hosts ${how}` : 'No control';
  const rows = texts.flatMap(([label, text]) =>
    [...text.matchAll(figures)].map((m, i) => [i === 0 && label, m[1], cell(...m.slice(2, 5)), cell(...m.slice(5, 8))]));
  return rows.length > 0 ? table(['Traffic', 'Requests', 'New build', 'Old build'], rows) : null;
}
