# Faults of the student's page

A test of the pages in a real browser found them. `browser.past_lectures` shows all but the last, which is in `browser.local_network`.

| how it showed | cause | fix |
|---|---|---|
| A course's link gave no way to earlier recordings during a lecture. | The list was only in the notice between lectures. | A button shows it. |
| A good link "does not work yet" after the last lecture. | Relays give one code for both. | The page tells them apart, and says that no lecture is on. |
| A campus's ended page never offered the next lecture. | It asked once, before that had opened. | It asks every 15 s while the link is good. |
| "You can close this page" stood beside a recording or the next lecture. | The words were fixed. | They are left out then. |
| "You are listening" stood on a page that was muted or had no sound. | It looked only at the choice. | It says which. |
| A reload forgot sound only, and the place in a past lecture. | Neither was kept. | Both are. |
| Space repeated a click on a line of the transcript. | The line kept the focus. | A pointer's click gives it back. |
| Pausing, or a return to live, blanked the caption. | Each switch cleared the rows. | They stay, or come back. |
| An upright phone had no time, and buttons of 28 px. | One row held all. | The words have a row of their own. |
| The page sent `/join` with no ticket, which relays refuse. | It was the request that raises Chromium's question about the local network. | It asks for `/recorders`. |
