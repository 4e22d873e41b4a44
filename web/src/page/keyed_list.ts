// A list that changes while someone reads it. Each item keeps its element, and the focus stays where it is.

/** A copy of the one element in a `<template>`. */
export function stamp(template: HTMLTemplateElement): HTMLElement {
  return template.content.firstElementChild?.cloneNode(true) as HTMLElement;
}

export function part(row: HTMLElement, name: string): HTMLElement {
  const found = row.querySelector<HTMLElement>(`.${name}`);
  if (!found) throw new Error(`the row has no .${name}`);
  return found;
}

/** Unlike a disabled button, it keeps the focus. Its handler must ignore a press. */
export function setIdle(button: HTMLElement, isIdle: boolean): void {
  button.setAttribute("aria-disabled", String(isIdle));
}

export class KeyedList<Item> {
  private readonly rows = new Map<string, HTMLElement>();

  constructor(
    private readonly list: HTMLElement,
    private readonly template: HTMLTemplateElement,
    private readonly keyOf: (item: Item) => string,
    private readonly fill: (row: HTMLElement, item: Item) => void,
  ) {}

  show(items: Item[]): void {
    const focused = [...this.rows.values()].find((row) => row.contains(document.activeElement));
    const place = focused ? [...this.list.children].indexOf(focused) : 0;
    const keys = new Set(items.map(this.keyOf));
    for (const [key, row] of this.rows) {
      if (keys.has(key)) continue;
      row.remove();
      this.rows.delete(key);
    }
    const wanted = items.map((item) => {
      const row = this.rows.get(this.keyOf(item)) ?? stamp(this.template);
      this.rows.set(this.keyOf(item), row);
      this.fill(row, item);
      return row;
    });
    this.arrange(wanted, focused);
    if (
      focused &&
      !(focused.isConnected && document.activeElement?.closest("[hidden], body") === document.body)
    )
      this.focusNear(place);
  }

  private arrange(wanted: HTMLElement[], focused: HTMLElement | undefined): void {
    // No row may change places under a pointer that is about to press it.
    if (matchMedia("(hover: hover)").matches && this.list.querySelector("button:hover")) {
      this.list.append(...wanted.filter((row) => !row.isConnected));
      return;
    }
    // To move the row with the focus would blur it, so the others move around it.
    let next = this.list.firstElementChild;
    for (const row of wanted) {
      if (row === next || row === focused) next = row.nextElementSibling;
      else this.list.insertBefore(row, next);
    }
  }

  private focusNear(place: number): void {
    const row = this.list.children[place] ?? this.list.lastElementChild;
    const target = row instanceof HTMLElement ? row : (this.list.parentElement ?? this.list);
    target.tabIndex = -1;
    target.focus();
  }
}
