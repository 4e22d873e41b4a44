# Four faults of the controls

**Found by** an independent test of the player.

| how it showed | cause | fix |
|---|---|---|
| On a muted page, the down arrow turned the sound on at 90%. | Any volume above 0 unmuted. | Only a rise unmutes. |
| After a click on the slider, the arrows did not move a zoomed picture. | The slider kept the focus. | A pointer's use of the bar gives the focus to the stage. |
| After a click on a button and then a key, the bar never hid. | The key made that button `:focus-visible`. | The same. |
| On a phone, the first caption removed the slider and left its volume. | It was hidden to make room. | A slider that has been used stays, at any width. |
| On a phone, a notice covered the captions, which went on. | Both took the middle of the screen. | While there are captions, a small player shows only the headline, at the top. |

**Not chosen.** A return to 100% when the slider goes. From 15%, that is 33 dB more in a student's earphones.

**Test.** `web/tests/controls.test.js`: the cases of the slider, of a click on the bar, and of captions on a phone. All three fail without the fix.
