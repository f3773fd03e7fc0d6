"""Steps of the system clock while nobody keeps the record."""

import random
import time

from known_bug import known_bug, the_bug
from test_all_clear import Shop
from test_audit import SECOND


@known_bug("two-unseen-steps-hide-a-pass")
def test_a_pass_between_two_steps_that_no_agent_saw_is_not_good(plant):
    shop = Shop(plant, random.Random(0))
    time.sleep(5)
    plant.agents["steady"].terminate()
    plant.agents["steady"].wait()
    earlier = len(list(shop.readings("steady")))
    shop.step[0] -= 3 * SECOND
    plant.on_host("mark", "steady")
    time.sleep(0.5)
    reading = next(reading for reading in list(shop.readings("steady"))[earlier:] if not reading.is_clean)
    place = "--state", plant.folder / "steady"
    assert not any(shop.all_clears("steady", *reading[:2], place))
    shop.step[0] += 3 * SECOND
    answers = shop.all_clears("steady", *reading[:2], place)
    with the_bug():
        assert not any(answers)
