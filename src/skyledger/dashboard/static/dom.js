// Builds DOM nodes. Strings only ever become text nodes or attribute values, so no data is parsed as markup.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Unchanged content stays in place, so that a text selection survives a refresh.
export function setChildren(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode();
  replacement.append(...children);
  updateChildren(element, replacement);
}

function updateChildren(element, replacement) {
  const [oldNodes, newNodes] = [[...element.childNodes], [...replacement.childNodes]];
  oldNodes.slice(newNodes.length).forEach((node) => node.remove());
  newNodes.forEach((node, index) => {
    const oldNode = oldNodes[index];
    if (!oldNode) element.append(node);
    else if (oldNode.cloneNode().isEqualNode(node.cloneNode())) updateChildren(oldNode, node);
    else oldNode.replaceWith(node);
  });
}

// Backquoted parts of `text` become code.
export function createText(text) {
  const parts = text.split("`").map((part, index) => (index % 2 ? createElement("code", "", part) : part));
  return createElement("span", "", ...parts);
}

// On a narrow screen, a table of many columns shows each cell under its own label instead.
export function createTable(headings, rows, emptyMessage) {
  if (!rows.length) return createElement("p", "muted", emptyMessage);
  const createCell = (tag, content, index) => {
    const cell = createElement(tag, "", content);
    cell.dataset.label = headings[index] ?? "";
    return cell;
  };
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell, index) => createCell(tag, cell, index)));
  const className = headings.length > 3 ? "many-columns" : "";
  return createElement("table", className, createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

export function getSiteClass(status, site) {
  return `site-${Object.keys(status.sites).indexOf(site)}`;
}

export function createSiteLabel(status, site) {
  return createElement("span", `swatch ${getSiteClass(status, site)}`, site);
}
