// A student's choices, which outlast the page. Where storage is blocked, they last as long as the page.

export function recallChoice<Choice>(key: string): Partial<Choice> {
  try {
    return { ...(JSON.parse(localStorage.getItem(key) ?? "{}") as Partial<Choice>) };
  } catch {
    return {};
  }
}

export function keepChoice(key: string, choice: object): void {
  try {
    localStorage.setItem(key, JSON.stringify(choice));
  } catch {
    // Nothing else could keep it.
  }
}
