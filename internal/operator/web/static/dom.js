// Making and updating elements. Text from the fleet only ever becomes text nodes, so no host can inject markup.

export const $ = id => document.getElementById(id);

const present = children => children.flat(Infinity).filter(c => c || c === 0);

// h('a.big', {href}, 'text') makes an element. The attributes are optional, and falsy children are skipped.
export function h(spec, ...children) {
  const [tag, ...classes] = spec.split('.');
  const element = document.createElement(tag);
  if (classes.length) element.className = classes.join(' ');
  if (children[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(children.shift())) {
      if (value !== false && value != null) setAttribute(element, name, value);
    }
  }
  element.append(...present(children));
  return element;
}

function setAttribute(element, name, value) {
  // The content security policy forbids style attributes, but allows setting cssText.
  if (name === 'style') element.style.cssText = value;
  else element.setAttribute(name, value);
}

// show makes parent hold these children. It changes only what differs, so focus, selection and scrolling survive.
export function show(parent, ...children) {
  const wanted = present(children).map(c => c instanceof Node ? c : new Text(c));
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
  wanted.forEach((next, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(next);
    else if (old.nodeName !== next.nodeName) old.replaceWith(next);
    else if (old instanceof Text) { if (old.data !== next.data) old.data = next.data; }
    else {
      // drawMap sets a canvas's size attributes, so they must not be removed.
      if (old.nodeName !== 'CANVAS') for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
      for (const {name, value} of next.attributes) if (old.getAttribute(name) !== value) setAttribute(old, name, value);
      show(old, ...next.childNodes);
    }
  });
}

export const card = (title, note, ...body) => h('section.card', h('h2', title, note && h('small', note)), body);

export const table = (heads, rows) => h('div.scroll', {tabindex: 0},
  h('table', h('thead', h('tr', heads.map(head => h('th', head)))),
    h('tbody', rows.map(cells => h('tr', cells.map(cell => h('td', cell)))))));

// withCode sets what a text has between backquotes as code.
export const withCode = text => text.split(/`([^`]*)`/).map((part, i) => i % 2 ? h('code', part) : part);

export const badge = ([tone, text]) => h('span.badge.' + tone, text);

// bar is a stacked bar of [class, amount] pairs.
export const bar = (parts, total) => h('div.bar', {'aria-hidden': true},
  parts.map(([name, amount]) => h('i.' + name, {style: `width: ${total ? 100 * amount / total : 0}%`})));
