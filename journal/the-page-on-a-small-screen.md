# The page on a small screen

Area: screens. Status: decided.

At 200% on a phone, votes were 0 px high, the banner had one letter a line, and the talk button began 1,820 px down. At 100%, a text's card hid Answer, and Back covered the ticket's code.
The body was a grid as high as the screen whose rows could all shrink to nothing. Each earlier fault had got a media query of its own. The one for a low screen was meant for a phone on its side, and large text made it match an upright one.

| Option | Verdict |
| --- | --- |
| Give each part a share of the screen | At 320x568 the controls, header, state and one vote take about 85% at 100%. No shares fit a ring and an alert beside them. Reckoned, not built |
| Flex, with weights as priorities | The least pressing part still comes to 0 px, and is then out of reach. Not built |
| Fixed controls, a floor for each part, and a page that scrolls to what is most pressing | Built: `web/room.js` |

A pile's floor is the height of its first card, which CSS cannot know, so the script measures it. The page scrolls by itself only when what is pressing has changed, and that counts as a move for the guard on taps.

What it costs:

- On a crowded screen the call's banner can scroll out of sight. The talk button, which says who hears, does not.
- Text is capped at 7% of the screen's shorter side, and the talk button's words at what fits in it.
- Tiles are one small line taller, for the time and the callsign.

`web/tests/sizes.test.js` plays eight states on twelve screens. All four of its tests fail on 0.7.0.

Wrong on the way: the talk button's words were sized by the screen and were clipped, so they are sized by the button. A line of explanation inside each vote's card made two cards overflow their pile, which moved a Yes: it stands above the pile.
