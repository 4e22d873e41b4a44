#!/usr/bin/env python3
"""The URL names a primary, a far asynchronous standby and a synchronous one. The far one loses its replication.

FAULT=pair has only a primary and an asynchronous standby. CONTROL=1 cuts nothing.
"""
import contextlib
import subprocess
import time

import rigs

FAULT = rigs.use("ledger", "tally")
from rig import CONTROL, POSTGRES, dns, iso, kit, main, sql, until  # noqa: E402


class Campus(kit.Campus):
    def __init__(self, folder, count):
        names = [f"database-{n + 1}" for n in range(count)]
        url = f"--database=postgresql://holdfast@{','.join(map(dns, names))}/postgres"

        def flags(name):
            return url * (name == names[0]) if name in names else f"--{kit.role_of(name)}={dns(name)}"

        counts = {"database": count, "control": 2, "agent": 2, "relay": 3, "ingest": 1}
        kit.Site.__init__(self, folder, counts, flags, {"agent": "max_leaders = 16\nthreads = 1"}, later=names[1:])
        (self.hosts[names[0]].disk / "pg_hba.conf").write_text("host all,replication all samenet trust\n")
        sql(names[0], "SELECT pg_reload_conf()")
        for name, title in zip(names[1:], ("far", "near")):
            disk = self.hosts[name].disk
            subprocess.check_call(["install", "-d", "-m", "700", "-o", "postgres", disk])
            subprocess.check_call([*POSTGRES, "pg_basebackup", "-D", disk, *"-R -c fast --no-sync -d".split(),
                                   f"host={dns(names[0])} user=holdfast application_name={title}"], cwd="/")
            self.hosts[name].start()
        if count == 3:
            sql(names[0], "ALTER SYSTEM SET synchronous_standby_names = 'near'")
            sql(names[0], "SELECT pg_reload_conf()")
            until("a standby", lambda: "sync" in sql(names[0], "SELECT sync_state FROM pg_stat_replication").split())
        self.output("status", "--wait", "60")

    def command(self, *words, host=None):
        return super().command(*filter(None, words), host=host)


def body(folder):
    campus = Campus(folder, 2 if FAULT else 3)
    start, codes = time.time() + 86400, []
    with contextlib.nullcontext() if CONTROL else campus.cut("database-2", ["database-1"]):
        for words in (("lecture", "add", "--stream", "law", "--from", iso(start), "--until", iso(start + 3600)),
                      ("revoke", "--student", "ada"), ("revoke", "--undo", "--student", "ada"), ("status",)):
            began = time.time()
            code, text = campus.command(*words)
            print(words[:2], code, f"{time.time() - began:.0f} s", text)
            codes.append(code)
    is_right = not any(codes[:3]) or bool(FAULT and codes[3])
    return is_right, (f"expected three confirmed changes{' or a red status' * bool(FAULT)}; they exited {codes[:3]}, "
                      f"and `status` exited {codes[3]}")


main(body)
