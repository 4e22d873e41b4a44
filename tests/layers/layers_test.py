"""A copy of the project, with one forbidden link added, must fail to configure or to compile."""

import json
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[2]


class LayersTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.root = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        shutil.copytree(SOURCE / "src", cls.root / "src")
        for name in ("CHANGELOG.md", "CMakeLists.txt", "LICENSE", "cmake", "packaging", "third_party", "tools", "web"):
            (cls.root / name).symlink_to(SOURCE / name)
        # The build goes on without what it would download.
        for client in ("npm", "apt-get"):
            (cls.root / client).symlink_to(shutil.which("false"))
        cls.configure().check_returncode()

    @classmethod
    def configure(cls):
        return subprocess.run('PATH="$PWD:$PATH" cmake -S . -B build -G Ninja -DBUILD_TESTING=OFF',
                              shell=True, cwd=cls.root, capture_output=True, text=True)

    def test_a_link_across_the_layers_is_refused(self):
        for folder, user, used, message in [
            ("core/relay", "holdfast_relay", "holdfast_net", "may not use the layer transport"),
            ("service/server", "holdfast_server", "holdfast_scenario", "may not use the layer lab"),
            ("apps/holdfast-encoder", "holdfast-encoder", "holdfast_world", "may not use the layer lab"),
            ("service/admin", "holdfast_admin", "holdfast_av1", "holdfast-relay may not use the layer media"),
        ]:
            with self.subTest(user=user):
                file = self.root / "src" / folder / "CMakeLists.txt"
                clean = file.read_text()
                file.write_text(f"{clean}target_link_libraries({user} PRIVATE {used})\n")
                done = self.configure()
                file.write_text(clean)
                self.assertNotEqual(done.returncode, 0)
                self.assertIn(f"{message}, but {user} links {used}", " ".join(done.stderr.split()))

    def test_a_header_of_a_library_that_is_not_linked_cannot_be_found(self):
        file = self.root / "src/service/server/log.cpp"
        file.write_text('#include "lab/scenario/scenario.h"\n' + file.read_text())
        self.configure().check_returncode()
        commands = json.loads((self.root / "build/compile_commands.json").read_text())
        command = next(each["command"] for each in commands if each["file"] == str(file))
        done = subprocess.run(command, shell=True, cwd=self.root / "build", capture_output=True, text=True)
        self.assertRegex(done.stderr, r"lab/scenario/scenario\.h.*(No such file|not found)")


if __name__ == "__main__":
    unittest.main()
