"""Generated projects, whose programs print four numbers that are known without building them."""

from __future__ import annotations

import random
from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from string import Template

Files = dict[str, str]


@dataclass(frozen=True)
class Version:
    """What one commit of any project holds. Each part reaches the program in a way that a reused tree can get wrong."""

    units: tuple[int, ...]
    # Files that the build finds by a wildcard.
    extras: Mapping[str, int] = field(default_factory=lambda: {"a": 1, "b": 20, "c": 300})
    # A constant that every unit uses.
    common: int = 1
    # A value in the build file.
    option: int = 1
    # An input that the build reads without telling the build tool.
    untracked: int = 1
    broken: bool = False
    # The build is killed, and leaves all that it has made empty.
    killed: bool = False
    # In C only: the common constant of a second header, which hides the first.
    hiding: int | None = None

    def with_edit(self, number: int) -> Version:
        units = list(self.units)
        units[number % len(units)] = max(units) + 1
        return replace(self, units=tuple(units))

    def answer(self) -> str:
        total = sum(self.units) + (self.hiding or self.common) * len(self.units)
        return f"{total} {sum(self.extras.values())} {self.option} {self.untracked}"

    def syntax_error(self) -> str:
        return "\n)broken(\n" if self.broken else ""


def busywork(function: str, count: int, seed: int) -> str:
    """Returns functions that give a compiler something to do."""
    chance, template = random.Random(seed), Template(function + "\n")
    return "".join(
        template.substitute(name=f"Work{seed}_{i}", p=chance.randint(3, 999), q=chance.randint(3, 99), shift=chance.randint(1, 8))
        for i in range(count)
    )


C_OR_JAVA_FUNCTION = "long $name(long v) { for (long k = v % $p; k > 0; k--) { v += v * $p ^ (v >> $shift); if (v % $q == 2) v -= k * $q; } return v; }"


class Project(ABC):
    full_size: int
    # Run in the output's folder, it prints Version.answer().
    run_command = "./program"
    paths: tuple[str, ...] = ()

    def __init__(self, scale: float, compiler_cache: bool) -> None:
        self.size = max(4, round(self.full_size * scale))
        self.compiler_cache = compiler_cache

    def first_version(self) -> Version:
        return Version(units=tuple(range(self.size)))

    @abstractmethod
    def build_command(self) -> str:
        """Returns the command that leaves the program in the folder out, which exists."""

    @abstractmethod
    def files(self, v: Version) -> Files: ...

    def unrelated_files(self) -> Iterator[tuple[str, str]]:
        """Yields the files that are in every commit, and that the build does not read."""
        return iter(())

    def stop_command(self) -> str:
        """Returns the command that ends the servers which the build leaves running."""
        return "true"


class C(Project):
    full_size = 200

    def build_command(self) -> str:
        compiler = "ccache cc" if self.compiler_cache else "cc"
        return f'make -s -j"$(nproc)" CC="{compiler}"\ncp obj/program out'

    def files(self, v: Version) -> Files:
        files = {"include/common.h": f"#define COMMON {v.common}\n", "untracked.txt": str(v.untracked)}
        if v.hiding:
            files["src/common.h"] = f"#define COMMON {v.hiding}\n"
        includes = '#include <stdio.h>\n#include <stdlib.h>\n#include "common.h"\n'
        for i, value in enumerate(v.units):
            files[f"src/unit{i}.c"] = includes + busywork(C_OR_JAVA_FUNCTION, 15, i) + f"long unit{i}(void) {{ return COMMON + {value}; }}\n"
        for name, value in v.extras.items():
            files[f"src/extra_{name}.c"] = f"extern long extras;\nstatic void __attribute__((constructor)) count(void) {{ extras += {value}; }}\n"
        calls = "".join(f"  long unit{i}(void);\n  total += unit{i}();\n" for i in range(self.size))
        files["src/main.c"] = f"""#include <stdio.h>
#include "configured.h"
long extras, total;
int main(void) {{
{calls}  printf("%ld %ld %d %d\\n", total, extras, OPTION, UNTRACKED);
}}
{v.syntax_error()}"""
        files["configure"] = f"""for check in $(seq {self.size // 4}); do
  echo "int main(void) {{ return $check; }}" | cc -o obj/check -x c -
done
echo "#define UNTRACKED $(cat untracked.txt)"
"""
        files["Makefile"] = f"""objects := $(patsubst src/%.c,obj/%.o,$(sort $(wildcard src/*.c)))
obj/program: $(objects)
\t$(CC) $(objects) -o $@
obj/%.o: src/%.c | obj/configured.h
\t$(CC) -O2 -g -MMD -MP -Iinclude -Iobj -DOPTION={v.option} -c $< -o $@
obj/configured.h: configure
\tmkdir -p obj
\tsh -e configure > $@
-include $(objects:.o=.d)
"""
        return files


class Cargo(Project):
    full_size = 24
    # Without --build-user, jobs share a network, and one job's server would compile its own files for another.
    own_server = "SCCACHE_SERVER_UDS=$PWD/.git/s"
    function = (
        "pub fn $name(mut v: i64) -> Vec<i64> { let mut seen = Vec::new(); for k in 0..v % $p { v += v * $p ^ (v >> $shift); "
        "if v % $q == 2 { seen.push(v - k) } } seen.retain(|s| s % $q != 0); seen }"
    )

    def build_command(self) -> str:
        wrapper = f"{self.own_server} RUSTC_WRAPPER=sccache " if self.compiler_cache else ""
        return wrapper + "cargo build --quiet --offline --release\ncp target/release/program out"

    def stop_command(self) -> str:
        return f"{self.own_server} sccache --stop-server" if self.compiler_cache else "true"

    @staticmethod
    def manifest(name: str, needs: list[str], patch: int = 0) -> str:
        dependencies = "".join(f'{path.removeprefix("../")} = {{ path = "{path}" }}\n' for path in needs)
        return f'[package]\nname = "{name}"\nversion = "1.0.{patch}"\nedition = "2021"\n[dependencies]\n{dependencies}'

    def files(self, v: Version) -> Files:
        crates = [f"unit{i}" for i in range(self.size)]
        files = {f"extras/{name}": str(value) for name, value in v.extras.items()}
        files["untracked.txt"] = str(v.untracked)
        files["Cargo.toml"] = self.manifest("program", crates, v.option) + "[workspace]\n"
        files["common/Cargo.toml"] = self.manifest("common", [])
        files["common/src/lib.rs"] = f"pub const COMMON: i64 = {v.common};\n"
        for i, value in enumerate(v.units):
            files[f"unit{i}/Cargo.toml"] = self.manifest(f"unit{i}", ["../common"])
            files[f"unit{i}/src/lib.rs"] = (
                f"#![allow(non_snake_case)]\n{busywork(self.function, 25, i)}pub fn value() -> i64 {{ common::COMMON + {value} }}\n"
            )
        for crate in crates[::4]:
            files[f"{crate}/build.rs"] = 'fn main() { println!("cargo:rerun-if-changed=build.rs") }\n'
        files["build.rs"] = """use std::{env, fs, path::Path};
fn number(path: &Path) -> i64 { fs::read_to_string(path).unwrap().parse().unwrap() }
fn main() {
    println!("cargo:rerun-if-changed=extras");
    let extras: i64 = fs::read_dir("extras").unwrap().map(|file| number(&file.unwrap().path())).sum();
    let numbers = format!("({extras}, {})", number(Path::new("untracked.txt")));
    fs::write(Path::new(&env::var("OUT_DIR").unwrap()).join("numbers.rs"), numbers).unwrap();
}
"""
        total = " + ".join(crate + "::value()" for crate in crates)
        files["src/main.rs"] = f"""fn main() {{
    let (extras, untracked) = include!(concat!(env!("OUT_DIR"), "/numbers.rs"));
    println!("{{}} {{extras}} {{}} {{untracked}}", {total}, env!("CARGO_PKG_VERSION_PATCH"));
}}
{v.syntax_error()}"""
        return files


class Go(Project):
    full_size = 100
    function = "func $name(v int) int { for k := v % $p; k > 0; k-- { v += v*$p ^ v>>$shift; if v%$q == 2 { v -= k } }; return v }"

    def build_command(self) -> str:
        return "go build -trimpath -ldflags=-compressdwarf=false -o out/program ."

    def files(self, v: Version) -> Files:
        files = {"go.mod": "module program\ngo 1.21\n", "untracked.txt": str(v.untracked)}
        files["common/common.go"] = f"package common\nconst Value = {v.common}\n"
        for i, value in enumerate(v.units):
            files[f"unit{i}/unit.go"] = (
                f'package unit{i}\nimport "program/common"\n{busywork(self.function, 100, i)}func Value() int {{ return common.Value + {value} }}\n'
            )
        for name, value in v.extras.items():
            files[f"extra_{name}.go"] = f"package main\nfunc init() {{ extras += {value} }}\n"
        imports = "".join(f'import "program/unit{i}"\n' for i in range(self.size))
        total = " + ".join(f"unit{i}.Value()" for i in range(self.size))
        files["main.go"] = f"""package main
import _ "embed"
import "fmt"
{imports}var extras int
//go:embed untracked.txt
var untracked string
func main() {{ fmt.Println({total}, extras, {v.option}, untracked) }}
{v.syntax_error()}"""
        return files


class Maven(Project):
    full_size = 8
    run_command = "java -cp '*' Main"
    plugins = {"compiler": "3.13.0", "jar": "3.4.1", "resources": "3.3.1", "surefire": "3.2.5"}

    def build_command(self) -> str:
        return "mvn --quiet --batch-mode package\ncp */target/*.jar out"

    @staticmethod
    def artifact(name: str) -> str:
        return f"<groupId>bench</groupId><artifactId>{name}</artifactId><version>1</version>"

    def pom(self, name: str, body: str) -> str:
        return f"<project><modelVersion>4.0.0</modelVersion>{self.artifact(name)}{body}</project>\n"

    def module(self, name: str, needs: list[str], build: str = "") -> str:
        dependencies = "".join(f"<dependency>{self.artifact(other)}</dependency>" for other in needs)
        return self.pom(name, f"<parent>{self.artifact('parent')}</parent><dependencies>{dependencies}</dependencies><build>{build}</build>")

    def files(self, v: Version) -> Files:
        units = [f"unit{i}" for i in range(self.size)]
        modules = "".join(f"<module>{name}</module>" for name in ["common", *units, "main"])
        plugins = "".join(f"<plugin><artifactId>maven-{p}-plugin</artifactId><version>{n}</version></plugin>" for p, n in self.plugins.items())
        settings = {
            "maven.compiler.release": 11,
            "project.build.sourceEncoding": "UTF-8",
            "project.build.outputTimestamp": "2020-01-01T00:00:00Z",  # Without it, no two builds have the same bytes.
            "option": v.option,
        }
        properties = "".join(f"<{name}>{value}</{name}>" for name, value in settings.items())
        resources = "main/src/main/resources"
        filtered = "<resources><resource><directory>src/main/resources</directory><filtering>true</filtering></resource></resources>"
        parent = f"<packaging>pom</packaging><modules>{modules}</modules><properties>{properties}</properties><build><plugins>{plugins}</plugins></build>"
        files = {
            "pom.xml": self.pom("parent", parent),
            "common/pom.xml": self.module("common", []),
            "common/src/main/java/Common.java": f"public interface Common {{ long VALUE = {v.common}; }}\n",
            "main/pom.xml": self.module("main", units, filtered),
            f"{resources}/option": "${option}",
            f"{resources}/untracked": str(v.untracked),
            **{f"{resources}/extra_{name}": str(value) for name, value in v.extras.items()},
        }
        for i, value in enumerate(v.units):
            files[f"unit{i}/pom.xml"] = self.module(f"unit{i}", ["common"])
            files[f"unit{i}/src/main/java/Unit{i}.java"] = f"public class Unit{i} {{ public static long value() {{ return Common.VALUE + {value}; }} }}\n"
            for j in range(15 * self.size):
                files[f"unit{i}/src/main/java/Busy{i}_{j}.java"] = f"class Busy{i}_{j} {{\n{busywork(C_OR_JAVA_FUNCTION, 4 * self.size, j)}}}\n"
        total = " + ".join(f"Unit{i}.value()" for i in range(self.size))
        files["main/src/main/java/Main.java"] = f"""public class Main {{
    static long number(String resource) {{
        var stream = Main.class.getResourceAsStream(resource);
        return stream == null ? 0 : new java.util.Scanner(stream).nextLong();
    }}
    public static void main(String[] arguments) {{
        long extras = "abcdefgh".chars().mapToLong(name -> number("extra_" + (char) name)).sum();
        System.out.printf("%d %d %d %d%n", {total}, extras, number("option"), number("untracked"));
    }}
}}
{v.syntax_error()}"""
        return files


class Bazel(Project):
    """Chains of 20 targets that take no time. The rule is the project's own, so Bazel needs no network."""

    full_size = 500
    run_command = "sh program"
    bazel = 'bazel --output_base="$PWD/.bazel"'

    def build_command(self) -> str:
        quietly = "--noshow_progress --show_result=0"
        return f'{self.bazel} build --remote_cache="${{FLEETWAVE_CACHE-}}" {quietly} //:all_units\nsh link > out/program'

    def stop_command(self) -> str:
        return self.bazel + " shutdown"

    def files(self, v: Version) -> Files:
        files = {"WORKSPACE": "", ".bazelignore": ".bazel\n", "common": str(v.common), "untracked": str(v.untracked)}
        files.update({f"extra_{name}": f"+{value}" for name, value in v.extras.items()})
        files["copy.bzl"] = """def _copy(ctx):
    ctx.actions.expand_template(template = ctx.file.src, output = ctx.outputs.out, substitutions = {})
copy = rule(_copy, attrs = {"src": attr.label(allow_single_file = True)}, outputs = {"out": "%{name}.txt"})

def _join(ctx):
    paths = [f.path for f in [ctx.outputs.out] + ctx.files.srcs]
    ctx.actions.run_shell(inputs = ctx.files.srcs, outputs = [ctx.outputs.out], arguments = paths, command = 'o=$1; shift; cat "$@" > $o')
join = rule(_join, attrs = {"srcs": attr.label_list()}, outputs = {"out": "%{name}.txt"})
"""
        chain = "".join(f'copy(name = "step{j + 1}", src = "step{j}", visibility = ["//:__pkg__"])\n' for j in range(20))
        for i, value in enumerate(v.units):
            files[f"unit{i}/step0"] = f"+common+{value}"
            files[f"unit{i}/BUILD"] = 'load("//:copy.bzl", "copy")\n' + chain
        ends = [f"//unit{i}:step20" for i in range(self.size)]
        files["BUILD"] = f'load("//:copy.bzl", "join")\njoin(name = "all_units", srcs = {ends})\n{v.syntax_error()}'
        files["link"] = f"common=$(cat common)\necho echo $(($(cat bazel-bin/all_units.txt))) $(($(cat extra_*))) {v.option} $(cat untracked)\n"
        return files


class Monorepo(Project):
    """A small service whose build takes no time, among 300,000 files of 8 kB."""

    full_size = 300_000
    run_command = "sh program"
    paths = ("service", "SERIAL")

    def first_version(self) -> Version:
        return Version(units=tuple(range(10)))

    def build_command(self) -> str:
        return "sh service/link > out/program"

    def files(self, v: Version) -> Files:
        files = {f"service/unit{i}": f"+{v.common}+{value}" for i, value in enumerate(v.units)}
        files.update({f"service/extra_{name}": f"+{value}" for name, value in v.extras.items()})
        files["service/link"] = f"echo echo $(($(cat service/unit*))) $(($(cat service/extra_*))) {v.option} {v.untracked}\n{v.syntax_error()}"
        return files

    def unrelated_files(self) -> Iterator[tuple[str, str]]:
        texts = [busywork(C_OR_JAVA_FUNCTION, 70, seed)[:7990] for seed in range(500)]
        for i in range(self.size):
            yield f"team{i // 3000}/library{i // 100}/package{i // 10}/file{i}.c", f"// {i}\n{texts[i % len(texts)]}"


PROJECTS: dict[str, type[Project]] = {"c": C, "cargo": Cargo, "go": Go, "maven": Maven, "bazel": Bazel, "mono": Monorepo}
