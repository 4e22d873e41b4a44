"""The packages' own scripts, run by apt on a disk overlay, in small packages that hold nothing else."""

import os
import shutil
import subprocess
import sys
import unittest

from rig import OVERLAY, SOURCE, ProcessTest

PACKAGES = {"holdfast": "holdfast-relay", "holdfast-relay": "holdfast"}
CONFIG = "/etc/holdfast/holdfast.toml"
UNIT = "/etc/systemd/system/multi-user.target.wants/holdfast-relay@1.service"
SET_UP = f"mkdir -p /etc/holdfast {os.path.dirname(UNIT)}; echo the-secrets >{CONFIG}; touch {UNIT}"
# An apt that knows no other packages is quick.
APT = "apt-get -qq -y --allow-downgrades -o Dir::Etc::SourceList=/dev/null -o Dir::Etc::SourceParts=/dev/null"


class PurgeTest(ProcessTest):
    def install(self, name, version):
        tree = self.folder / f"{name}_{version}"
        for folder in ("DEBIAN", "usr/bin"):
            (tree / folder).mkdir(parents=True)
        (tree / "usr/bin/holdfast").touch()
        (tree / "DEBIAN/control").write_text(
            f"Package: {name}\nVersion: {version}\nArchitecture: all\nMaintainer: test\nDescription: test\n"
            f"Conflicts: {PACKAGES[name]}\nReplaces: {PACKAGES[name]}\n")
        old = [SOURCE / f"tests/operations/{version}/postrm"]
        for script in (SOURCE / "packaging").glob("p*") if version == "9" else old:
            shutil.copy(script, tree / "DEBIAN")
            (tree / "DEBIAN" / script.name).chmod(0o755)
        self.run_to_end("dpkg-deb", "--build", tree)
        return f"{APT} install --purge {tree}.deb"

    def on_a_host(self, *commands):
        (self.folder / "disk").mkdir()
        script = "\n".join([OVERLAY, ": >/var/lib/dpkg/status", *commands])
        return self.run_to_end("unshare", "--mount", "--net", "sh", "-c", script, "sh", self.folder / "disk")

    def test_a_move_from_0_3_0_to_the_small_package_keeps_the_file_and_the_unit(self):
        output = self.on_a_host(self.install("holdfast", "0.3.0"), SET_UP, self.install("holdfast-relay", "9"),
                                f"cat {CONFIG} {UNIT}")
        self.assertIn("the-secrets", output)

    def test_a_move_from_0_4_0_and_a_purge_of_both_packages_keeps_the_file(self):
        move = self.install("holdfast", "9").replace("--purge", "")
        output = self.on_a_host(self.install("holdfast-relay", "0.4.0"), SET_UP, move, f"{APT} purge holdfast",
                                f"{APT} purge holdfast-relay || true", f"cat {CONFIG}; ! test -e {UNIT}")
        self.assertIn("the-secrets", output)

    def test_a_return_to_0_3_0_and_its_purge_leaves_a_copy(self):
        output = self.on_a_host(self.install("holdfast", "9"), SET_UP, self.install("holdfast", "0.3.0"),
                                f"{APT} purge holdfast", f"cat {CONFIG}.kept")
        self.assertIn("the-secrets", output)

    def test_a_config_folder_that_is_read_only_does_not_block_a_removal(self):
        output = self.on_a_host(self.install("holdfast", "9"), SET_UP, "mount --bind -o ro /etc/holdfast /etc/holdfast",
                                f"{APT} remove holdfast", f"! test -e /usr/bin/holdfast && cat {CONFIG}")
        self.assertIn("the-secrets", output)

    def test_an_upgrade_from_0_4_0_leaves_only_the_file(self):
        output = self.on_a_host(self.install("holdfast", "0.4.0"), SET_UP, self.install("holdfast", "9"),
                                self.install("holdfast-relay", "9"), "echo files: /etc/holdfast/*")
        self.assertIn(f"files: {CONFIG}\n", output)

    def move_to_the_other_package(self, systemd_run='shift 2; touch /run/later; ("$@"; rm /run/later) &'):
        (self.folder / "systemctl").write_text("""#!/bin/sh
            case $* in
              list-units*) sed 's/$/ loaded active running Holdfast/' /run/running ;;
              stop*relay*) : >/run/running; echo stopped >>/run/stops ;;
              start*) echo "$2" >>/run/running ;;
            esac""")
        (self.folder / "systemd-run").write_text(f"#!/bin/sh\ntrap '' HUP; exec >/dev/null 2>&1; {systemd_run}")
        show = 'while [ -e /run/later ]; do sleep 0.1; done; cat /run/stops; echo "runs: $(cat /run/running)."'
        return self.on_a_host(f"mkdir -p /run/systemd/system; touch /run/stops; install {self.folder}/system* /usr/bin",
                              self.install("holdfast-relay", "9"), "systemctl start holdfast-relay@1.service",
                              self.install("holdfast", "9"), show, f"{APT} remove holdfast", show)

    def test_a_move_to_the_other_package_stops_no_server_and_a_removal_does(self):
        output = self.move_to_the_other_package()
        self.assertRegex(output, r"(?s)runs: holdfast-relay@1.service\..*runs: \.")
        self.assertNotIn("stopped", output.partition("runs:")[0])

    def test_servers_whose_stop_cannot_be_put_off_are_started_again(self):
        self.assertRegex(self.move_to_the_other_package("false"), r"(?s)runs: holdfast-relay@1.service\..*runs: \.")

    def test_the_hosts_own_larger_buffers_stay(self):
        apply = "sysctl -q -e --system -r net.core.rmem_max; echo has $(head -1 /proc/sys/net/core/rmem_max)"
        output = self.on_a_host("mount -t tmpfs tmpfs /proc/sys; mkdir -p /proc/sys/net/core /etc/sysctl.d",
                                f"cp {SOURCE}/packaging/*-holdfast.conf /lib/sysctl.d",
                                "touch /proc/sys/net/core/rmem_max; rm -f /etc/sysctl.d/*", apply,
                                "echo 'net.core.rmem_max = 26214400' >/etc/sysctl.d/10-network.conf", apply)
        self.assertIn("has 4194304\nhas 26214400\n", output)


if __name__ == "__main__":
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
        print("This test needs root, to make namespaces.")
        sys.exit(77)
    unittest.main()
