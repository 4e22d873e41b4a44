"""A load test of a campus whose lectures were booked."""

import json
import unittest

from course_rig import CourseTest
from rig import HOLDFAST, write_small_scenario


class CampusSwarmTest(CourseTest):
    def test_a_swarm_records_a_lecture_by_the_id_that_its_servers_use(self) -> None:
        self.serve_course()
        path = write_small_scenario(self.folder, 2)
        scenario = json.loads(path.read_text()) | {"lectures": [{"name": "algebra"}]}
        scenario["cohorts"][0]["lecture"] = "algebra"
        path.write_text(json.dumps(scenario))
        self.run_to_end(HOLDFAST, "swarm", path, "--relay", f"{self.place(1)},{self.place(2)}", "--ticket", self.link,
                        "--lecture-tickets", self.link, "--records", self.folder / "records")
        notes = [json.loads(line) for each in self.folder.glob("records/*.hfnotes")
                 for line in each.read_text().splitlines()]
        self.assertEqual([note["id"] for note in notes if note["note"] == "lecture"], [self.lecture],
                         "the lecture that the swarm noted")


if __name__ == "__main__":
    unittest.main()
