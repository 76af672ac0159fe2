// Making elements and writing numbers. Text is never parsed as markup.

export const byId = (id) => document.getElementById(id);

const absent = (value) => value === null || value === undefined || value === false;

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) if (!absent(value)) element.setAttribute(name, value);
  return show(element, children);
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export function show(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => !absent(child)));
  return element;
}

function adopt(old, fresh) {
  const children = [...fresh.childNodes];
  const isSame = (a, b) => a.nodeName === b.nodeName && a.href === b.href;
  for (const { name } of [...old.attributes]) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) old.setAttribute(name, value);
  children.forEach((child, at) => {
    const there = old.childNodes[at];
    if (!there) old.append(child);
    else if (!isSame(there, child)) there.replaceWith(child);
    else if (there.nodeType === Node.ELEMENT_NODE) adopt(there, child);
    else if (there.data !== child.data) there.data = child.data;
  });
  while (old.childNodes.length > children.length) old.lastChild.remove();
}

/** As `show`, but it keeps the elements that are there, so that neither the focus nor a click in progress is lost. */
export function patch(element, ...children) {
  const focused = element.contains(document.activeElement) && document.activeElement.href;
  adopt(element, show(element.cloneNode(false), children));
  // Links that have changed their places are new elements.
  if (focused && !element.contains(document.activeElement)) [...element.querySelectorAll("a")].find((link) => link.href === focused)?.focus({ preventScroll: true });
}

export const faint = (...text) => html("p", { class: "faint" }, text);
export const count = (number) => number.toLocaleString("en");
export const many = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const scientific = (number, digits = 2) => (number === 0 ? "0" : number.toExponential(digits));

/** A limit, in three digits at most. It is rounded up, so that it never claims more than was certified. */
export function atMost(number) {
  const [digits, power] = number.toExponential(2).split("e");
  const rounded = Number(`${digits}e${power}`) < number ? (Number(digits) + 0.01).toFixed(2) : digits;
  return Number(`${rounded}e${power}`).toExponential();
}

export function duration(seconds) {
  if (seconds < 0.9995) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 2 : 1)} s`;
  return `${Math.floor(seconds / 60)} min ${Math.floor(seconds % 60)} s`;
}
