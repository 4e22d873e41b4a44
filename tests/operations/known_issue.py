"""Marks a test that shows an open bug. See "Known issues" in tests/README.md."""

import functools
import re


def known_issue(name, pattern, sometimes=False):
    def mark(test):
        @functools.wraps(test)
        def marked(self):
            try:
                test(self)
            except AssertionError as failure:
                if not re.search(pattern, str(failure)):
                    raise
                print(f"Known issue {name} shows: {failure}")
            else:
                self.assertTrue(sometimes, f"The known issue {name} did not show. If it is fixed, remove its mark.")
                print(f"Known issue {name} did not show this time.")
        return marked
    return mark
