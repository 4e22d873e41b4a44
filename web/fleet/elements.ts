/** Strings become text nodes, so nothing that a server says is ever read as markup. */
export function element(tag: string, className: string, ...children: (Node | string)[]): HTMLElement {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

export function shape(tag: string, attributes: Record<string, string>, ...children: Node[]): SVGElement {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

export function byId(id: string): HTMLElement {
  const found = document.getElementById(id);
  if (!found) throw new Error(`the page has no #${id}`);
  return found;
}

export function figure(value: number): string {
  return value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 2 : 0 });
}

/** A narrow screen has no column heads, and shows `label` in the cell. */
export function drawCell(className: string, label: string, text: string): HTMLElement {
  const cell = element("td", className, ...(text === "" ? [] : [text]));
  cell.dataset.label = label;
  return cell;
}

export function drawState(state: string, text: string): HTMLElement {
  const word = state.charAt(0).toUpperCase() + state.slice(1);
  return element("td", "state", element("strong", "", word), text.startsWith(word) ? text.slice(word.length) : ` ${text}`);
}

export function drawBar(amounts: number[], whole: number): HTMLElement {
  const parts = amounts.map((amount, i) => {
    const part = element("span", i === 0 ? "first" : "second");
    part.style.width = `${String((100 * amount) / whole)}%`;
    return part;
  });
  return element("div", "bar", ...parts);
}

/** Leaves alone the children that are as they were, so that a thousand rows are cheap and a selection lasts. */
export function refill(id: string, children: Element[]): void {
  const parent = byId(id);
  const shown = [...parent.children];
  children.forEach((child, place) => {
    const old = shown[place];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  for (const spare of shown.slice(children.length)) spare.remove();
}
