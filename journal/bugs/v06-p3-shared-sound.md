# A shared tab's sound faded away

**Found by** a trial of the pages in a real browser.

**How it showed.** A steady tone at 0.2 reached students at 0.02, or not at all.

**Cause.** `audio: true` turns on the browser's processing for voices.

**Fix.** The page asks for no echo cancellation, noise suppression or gain control.

**Test.** `browser.waiting_presenter` checks what the page asks for. It shares no real tab; the tester heard 0.2 with the processing off.
