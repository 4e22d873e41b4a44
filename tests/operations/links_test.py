"""Every link in the README, the changelog, the manual and the journal leads somewhere, also once installed."""

import re
import subprocess
import unittest
from collections import Counter
from functools import cache
from urllib.parse import unquote, urlsplit
from xml.etree import ElementTree

from rig import HOLDFAST, SOURCE, ProcessTest

PAGES = ("*.md", "docs/*.md", "journal/*.md", "journal/bugs/*.md", "src/**/README.md", "bench/**/README.md")


@cache
def parse(page):
    xml = subprocess.run(["cmark-gfm", "--extension", "table", "--to", "xml", page], capture_output=True, check=True)
    return ElementTree.fromstring(xml.stdout)


def anchors(page):
    """As GitHub names them, which numbers a heading that comes again."""
    seen = Counter()
    for heading in parse(page).iterfind(".//{*}heading"):
        text = "".join(part.text for part in heading.iter() if part.text and len(part) == 0)
        name = re.sub(r"[^\w\- ]", "", text).lower().replace(" ", "-")
        yield name + (f"-{seen[name]}" if seen[name] else "")
        seen[name] += 1


def links(page):
    return [node.get("destination") for node in parse(page).iterfind(".//*[@destination]")]


def leads_somewhere(root, page, link):
    url = urlsplit(link)
    target = (page.parent / unquote(url.path)).resolve() if url.path else page
    is_there = target.is_relative_to(root) and target.exists()
    return bool(url.scheme) or is_there and (not url.fragment or unquote(url.fragment) in anchors(target))


def pages_in(root):
    return sorted(page.relative_to(root) for pattern in PAGES for page in root.glob(pattern))


def dead_links(root):
    return [f"{page}: {link}" for page in pages_in(root) for link in links(root / page)
            if not leads_somewhere(root, root / page, link)]


class LinksTest(ProcessTest):
    maxDiff = None

    def test_a_missing_file_heading_or_picture_is_found(self):
        (self.folder / "a.md").write_text("# The `b` page, too\n[1](#the-b-page-too) [2](#b) [3](b.md) [4](..)\n\n"
                                          "| x |\n|---|\n| ![5](c.png) `[6](code)` [7](https://example.org) |\n")
        self.assertEqual(dead_links(self.folder), ["a.md: #b", "a.md: b.md", "a.md: ..", "a.md: c.png"])

    def test_in_the_repository(self):
        self.assertEqual(dead_links(SOURCE), [])

    def test_in_each_package(self):
        for package in ("full", "relay"):
            with self.subTest(package):
                prefix = self.folder / package
                self.run_to_end("cmake", "--install", HOLDFAST.parent, "--prefix", prefix, "--component", package)
                root = prefix / "share/doc/holdfast"
                self.assertEqual(pages_in(root), pages_in(SOURCE))
                self.assertEqual(dead_links(root), [])
                for unit in prefix.glob("lib/systemd/system/*.service"):
                    page = re.search(r"Documentation=file:/usr/(.*)", unit.read_text())[1]
                    self.assertTrue((prefix / page).exists(), unit)


if __name__ == "__main__":
    unittest.main()
