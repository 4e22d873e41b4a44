"""The judge of rooms' sound hears the least of a tone, and takes no damage of the other for it."""

import math
import random
import unittest

from room_rig import HIGH_HZ, LOUDNESS, LOW_HZ, SAMPLES_A_SECOND, tones_in

MS = SAMPLES_A_SECOND // 1000


def tone(hertz, ms, loudness=LOUDNESS):
    return [loudness * math.sin(math.tau * hertz * each / SAMPLES_A_SECOND) for each in range(ms * MS)]


class TonesTest(unittest.TestCase):
    def test_a_moment_of_the_other_tone_is_heard_wherever_it_is(self):
        for own, other in ((LOW_HZ, HIGH_HZ), (HIGH_HZ, LOW_HZ)):
            for ms in range(40, 60):
                for stray in (tone(other, 8), tone(other * 1.007, 40, 4000)):
                    self.assertEqual(tones_in(tone(own, ms) + stray + tone(own, 40)), {own, other})

    def test_a_hole_with_faint_noise_is_no_tone(self):
        dice = random.Random(1)
        for _ in range(500):
            sound, start, length = tone(LOW_HZ, 60), dice.randrange(30 * MS), dice.randrange(20 * MS)
            sound[start:start + length] = [dice.randint(-60, 60) for _ in range(length)]
            self.assertEqual(tones_in(sound), {LOW_HZ})

    def test_nor_is_a_click(self):
        sound = tone(HIGH_HZ, 60)
        sound[200:207] = [2 * LOUDNESS] * 7
        self.assertEqual(tones_in(sound), {HIGH_HZ})

    def test_nor_are_the_overtones_of_one_that_is_distorted(self):
        self.assertEqual(tones_in([2 * LOUDNESS if each < -0.96 * LOUDNESS else each for each in tone(LOW_HZ, 60)]),
                         {LOW_HZ})


if __name__ == "__main__":
    unittest.main()
