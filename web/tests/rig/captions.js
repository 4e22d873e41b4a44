/** Runs in the page: notes each line as it is put on the screen, and so is offered to a screen reader. */
export function watchCaptions() {
  window.lines = [];
  new MutationObserver((changes) => {
    for (const { target, addedNodes } of changes) {
      if (target.id !== "captions") continue;
      for (const row of addedNodes) window.lines.push({ text: row.textContent, at: Date.now() });
    }
  }).observe(document, { subtree: true, childList: true });
}

export function postCaption(url, body, headers = {}) {
  return fetch(`${url}captions`, { method: "POST", body, headers });
}
