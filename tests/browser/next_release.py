"""Builds the programs of a release that might come next: next_release.py BUILD_FOLDER OUT_FOLDER.

It has another version, one more field in every short message that can have one, and one more key in what control,
hosts and encoders tell each other. It logs which messages it has read with that field and which without, so that a
test can see that the two releases did differ. Only the files that this changes are compiled again.
"""

import json
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[2]
PROGRAMS = ("holdfast", "holdfast-relay", "holdfast-encoder", "holdfast-lab")
VERSION = "99.0.0"
# Tests in real time run beside it.
JOBS = 4
# The relay's own copies of its busiest files. Without them it takes those of the libraries.
PROFILED = "CMakeFiles/holdfast_busiest.dir/"
CHANGED = r"wire::write|dispatch<|send_message\(|HOLDFAST_VERSION"
NEW_FIELD = """
struct EndFinder : TagWalk {
  static void tagged(const auto&...) {}
  void rest(ByteView) { is_closed = true; }
  void padding(ByteView) { is_closed = true; }
  bool is_closed = false;
};

template <typename Message>
void write_new_field(TagWriter& tags, const Writer& writer, const Message& message) {
  EndFinder end;
  Message::fields(end, message);
  if (!end.is_closed && writer.view().size() < 200) tags.tagged(250, std::uint32_t{1000});
}

template <typename Message>
void read_new_field(const TagReader& tags) {
  static std::atomic<bool> is_logged[2];
  std::uint32_t field = 0;
  tags.tagged(250, field);
  if (!is_logged[field == 1000].exchange(true))
    std::fprintf(stderr, "read message %d %s the new field\\n", Message::kType, field == 1000 ? "with" : "without");
}
"""
# Each text is put before the first match of its pattern.
PATCHES = {
    "core/wire/message.h": {
        r"#include": "#include <atomic>\n#include <cstdio>\n",
        r"template <typename Message>": NEW_FIELD,
        r"tags\.finish": "write_new_field(tags, writer, message);",
        r"handle\(message\)": "read_new_field<Message>(tags);",
    },
    "control/bulletin/json.cpp": {r"fields\(put": 'object["later"] = {{"list", {1, 2}}};'},
    "service/agent/duty.cpp": {r"return json\.dump": 'json["later"] = true;'},
}


def patch(name: str, out: Path) -> None:
    text = (SOURCE / "src" / name).read_text()
    for pattern, addition in PATCHES[name].items():
        match = re.search(pattern, text)
        assert match, f"{name} no longer has {pattern}"
        text = text[:match.start()] + addition + text[match.start():]
    (out / name).parent.mkdir(parents=True, exist_ok=True)
    (out / name).write_text(text)


def commands_of(build: Path, *targets: str) -> list[list[str]]:
    lines = subprocess.check_output(["ninja", "-C", build, "-t", "commands", *targets], text=True).splitlines()
    return [[word for word in shlex.split(line) if word not in (":", "&&") and PROFILED not in word]
            for line in lines if f"-o {PROFILED}" not in line]


def redirect(command: list[str], flag: str, path: Path) -> None:
    command[command.index(flag) + 1] = str(path)


def compile_again(build: Path, out: Path, command: list[str]) -> tuple[Path, Path] | None:
    """Gives the old object and the new one, if the file has changed."""
    old, source = Path(command[command.index("-o") + 1]), Path(command[-1])
    name = str(source.relative_to(SOURCE / "src"))
    if name not in PATCHES and not re.search(CHANGED, source.read_text()):
        return None
    new = out / f"{name.replace('/', '_')}.o"
    redirect(command, "-o", new)
    redirect(command, "-MF", new.with_suffix(".d"))
    if name in PATCHES:
        redirect(command, "-c", out / name)
    changes = ["-iquote", str(out), f'-DHOLDFAST_VERSION="{VERSION}"', "-O1", "-g0", "-w"]
    subprocess.run(command + changes, cwd=build, check=True)
    return old, new


def link(build: Path, out: Path, program: str, objects: list[tuple[Path, Path]]) -> None:
    command = [word.replace(r"\$ORIGIN", str(build)) for word in commands_of(build, program)[-1]]
    redirect(command, "-o", out / program)
    # An object that comes before its library stands in for that library's member.
    libraries = {Path(word).parent for word in command if word.endswith(".a")}
    command[1:1] = [str(new) for old, new in objects if Path(str(old).partition("/CMakeFiles/")[0]) in libraries]
    subprocess.run(command, cwd=build, check=True)


def main() -> None:
    build, out = (Path(name).resolve() for name in sys.argv[1:])
    for name in PATCHES:
        patch(name, out)
    native = {entry["file"] for entry in json.loads((build / "compile_commands.json").read_text())}
    compilations = [command for command in commands_of(build, *PROGRAMS)
                    if "-MT" in command and command[-1] in native and Path(command[-1]).is_relative_to(SOURCE / "src")]
    with ThreadPoolExecutor(JOBS) as pool:
        objects = [pair for pair in pool.map(lambda command: compile_again(build, out, command), compilations) if pair]
        list(pool.map(lambda program: link(build, out, program, objects), PROGRAMS))


if __name__ == "__main__":
    main()
