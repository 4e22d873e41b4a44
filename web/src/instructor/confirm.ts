import { element, setText } from "../page/dom";

/** Before what cannot be undone. */
export function confirmThat(question: string, consequence: string, verb: string): Promise<boolean> {
  const dialog = element("question", HTMLDialogElement);
  for (const [id, text] of Object.entries({ "question-name": question, consequence, really: verb }))
    setText(element(id, HTMLElement), text);
  dialog.showModal();
  return new Promise((resolve) => {
    // Chromium holds the close event back while the tab is out of sight, so no answer waits for that.
    const answer = (isSure: boolean) => () => {
      dialog.close();
      resolve(isSure);
    };
    element("really", HTMLElement).onclick = answer(true);
    element("keep", HTMLElement).onclick = dialog.oncancel = answer(false);
  });
}
