import { element, setText } from "../page/dom";

/** Before what cannot be undone. */
export function confirmThat(question: string, consequence: string, verb: string): Promise<boolean> {
  const dialog = element("question", HTMLDialogElement);
  for (const [id, text] of Object.entries({ "question-name": question, consequence, really: verb }))
    setText(element(id, HTMLElement), text);
  dialog.returnValue = "";
  element("keep", HTMLElement).onclick = () => dialog.close();
  element("really", HTMLElement).onclick = () => dialog.close("yes");
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue === "yes")));
}
