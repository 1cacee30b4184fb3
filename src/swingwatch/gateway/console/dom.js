// Builds the page from nodes and never from markup, so that every name stays text.

export const byId = (id) => document.getElementById(id);

// `key` tells a node from its siblings, so that it is kept when they come and go.
function fill(node, { style = {}, onclick = null, key, ...attributes }, children) {
  for (const [name, value] of Object.entries({ ...attributes, "data-key": key })) {
    if (value != null) node.setAttribute(name, value);
  }
  Object.assign(node.style, style);
  node.onclick = onclick;
  node.append(...present(children));
  return node;
}

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

export const el = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Makes the container's content equal to `children` by changing only what differs. So a refresh
// never takes away the focus, a selection or a click that has begun.
export function patch(container, ...children) {
  const focused = document.activeElement;
  const wanted = document.createDocumentFragment();
  wanted.append(...present(children));
  patchChildren(container, [...wanted.childNodes]);
  if (focused?.isConnected && focused !== document.activeElement) focused.focus({ preventScroll: true });
}

const identity = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

function patchChildren(parent, wanted) {
  const spare = Map.groupBy(parent.childNodes, identity);
  const nodes = wanted.map((model) => {
    const kept = spare.get(identity(model))?.shift();
    return kept ? patchNode(kept, model) : model;
  });
  for (const node of [...spare.values()].flat()) node.remove();
  let next = parent.firstChild;
  for (const node of nodes) {
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  }
}

function patchNode(node, model) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== model.data) node.data = model.data;
    return node;
  }
  for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of model.attributes) {
    if (node.getAttribute(name) === value) continue;
    if (name === "style") node.style.cssText = value; // the page's policy forbids the attribute
    else node.setAttribute(name, value);
  }
  node.onclick = model.onclick;
  if (!node.classList.contains("chart")) patchChildren(node, [...model.childNodes]); // it draws itself
  return node;
}

const drawnFrom = new WeakMap();

// For what is costly to draw: whether one of `inputs` is not the very value that it was.
export function hasChanged(container, inputs) {
  const before = drawnFrom.get(container);
  drawnFrom.set(container, inputs);
  return !before?.every((input, index) => input === inputs[index]);
}

export function patchWhenChanged(container, inputs, build) {
  if (hasChanged(container, inputs)) patch(container, build());
}

export const setText = (id, text) => patch(byId(id), String(text));
export const empty = (text) => el("p", { class: "empty" }, text);
export const classes = (...names) => names.filter(Boolean).join(" ");

// Each row is { key, cells, class }.
export function table(headings, rows) {
  const line = (tag, { cells, ...attributes }) => el("tr", attributes, cells.map((cell) => el(tag, {}, cell)));
  return el("table", {}, el("thead", {}, line("th", { cells: headings })), el("tbody", {}, rows.map((row) => line("td", row))));
}

// Leaves out the facts that have no value.
export function factList(facts) {
  const known = Object.entries(facts).filter(([, value]) => present([value]).length);
  return el("dl", {}, known.map(([name, value]) => [el("dt", { key: name }, name), el("dd", { key: name }, value)]));
}

export const stacked = (items) => items.map((item) => el("p", {}, item));
