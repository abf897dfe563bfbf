"""Finds where shell code runs a script whose name it has read from a file or from a program's output.

The analysis ignores control flow and scopes. These rules are part of code digest version 4.
"""

import os
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from itertools import count, dropwhile, islice, pairwise

from skyledger.pipeline.generated_scripts import SHELL_TOKEN, remove_comments

READ_VALUE = "${0READ}"  # Stands for text that is read while a job runs.
EXECUTABLE = "executable"  # The language of a script that is run by its `#!` line.
INTERPRETERS = {  # By language.
    "shell": re.compile(r"(?:ba|da|z|k|t?c)?sh|shell|source|\."),
    "python": re.compile(r"python[\d.]*"),
    "perl": re.compile("perl"),
    "R": re.compile("Rscript"),
    "julia": re.compile("julia"),
    "awk": re.compile("[gmn]?awk"),
}
MAX_EXPANSION_COUNT = 256  # For one word.
MAX_STEP_COUNT = 1000  # For one word, since its values may grow exponentially.
MAX_NESTING_DEPTH = 8
_HERE_DOCUMENT = re.compile(r"""(?<!<)<<-?\s*\\?["']?([A-Za-z_]\w*)["']?(.*\n)((?:.*\n)*?)\s*\1$""", re.M)
_EXPRESSION = re.compile(r"\$?\(\((?:[^()]|\([^()]*\))*\)\)|\[\[\s.*?\s\]\]|\$\{#[^{}]*\}")
_SUBSTITUTION = re.compile(r"([$<=])\(([^()]*)\)|`([^`]*)`")  # The innermost, or an array's elements.
_VARIABLE = re.compile(r"\$\{!?(\w+|[@*])((?:[^{}]|\{[^{}]*\})*)\}|\$(\d|\w+|[@*])")
_ASSIGNMENT = re.compile(r"(\w+)(?:\[.*?\])?\+?=(.*)", re.DOTALL)
_FUNCTION = re.compile(r"\bfunction\s+([\w-]+)|(?<![\w-])([\w-]+)\s*\(\)")
_KEYWORDS = frozenset({"if", "then", "else", "elif", "while", "until", "do", "!", "{"})
_DECLARATIONS = ("export", "local", "declare", "readonly", "typeset")
# The output of these programs depends on no file that could name one of the pipeline's scripts.
_PURE_PROGRAMS = re.compile(
    r"basename|cd|command|date|dirname|echo|getopt|hostname|mktemp|nproc|printf|pwd|readlink|realpath|seq"
    r"|type|uname|which|conda|(?:micro)?mamba|modulecmd|pyenv|spack"
)
_WRAPPERS = re.compile(
    r"apptainer|builtin|conda|env|exec|flock|ionice|mpiexec|mpirun|nice|nohup|numactl|setsid|singularity|srun"
    r"|stdbuf|taskset|time|timeout|uv|xargs|parallel"
)
_OPTION = re.compile(r"-.*|[\d.]+[smhd]?|\w+=.*", re.DOTALL)
_OPTION_WITH_VALUE = re.compile(r"(?!-[eluxvBm]+$)[-+]-?\w[\w-]*")  # Any but the commonest flags.
_PYTHON_FLAGS = re.compile("-[bBdEIOPqsSuv]+")
_PYTHON_PROGRAM_OPTION = re.compile(r"-[bBdEIOPqsSuv]*(?:c|m[\w.]+)")
_SED_SCRIPT_OPTION = re.compile("-[Enrsuz]*[ef]|--expression|--file")
_SED_SUBSTITUTION = re.compile(r"s/.*/g?")  # It may follow a variable that holds options.
_SCRIPT_NAME = re.compile(r".*\.(?:py|[a-z]*sh|pl|R|jl)")


def find_languages(texts: Iterable[str], file_names: Collection[str]) -> set[str]:
    """Return the languages of the scripts whose names `texts` read. `file_names` are the stage's files."""
    texts = list(texts)
    functions = {"".join(names) for text in texts for names in _FUNCTION.findall(text)}
    analysis = _Analysis(functions.union(file_names))
    commands = [command for text in texts for command in analysis.parse_commands(text)]
    for command in commands:
        analysis.record_values(command)
    return {language for command in commands for language in analysis.find_languages(command)}


class _Analysis:
    def __init__(self, own_names: set[str]) -> None:
        self._own_names = own_names  # The stage's functions and files.
        self._values: defaultdict[str, set[str]] = defaultdict(set)  # By variable.
        self._sourced_words: set[str] = set()  # Their files may set any variable.
        self._copied_words: defaultdict[str, set[str]] = defaultdict(set)  # By the path of the copy.

    def parse_commands(self, text: str) -> list[list[str]]:
        """Return the unquoted words of each simple command. One that reads a pipe ends with "|"."""
        nested_texts: list[str] = []

        def replace_substitution(match: re.Match[str]) -> str:
            if match[1] == "=":
                return "=" + '"{}"'.format(re.sub("""["']""", "", match[2]))
            nested_texts.append(inner := match[2] or match[3] or "")
            words = _split_commands(inner)
            if "<" in inner or not all(_PURE_PROGRAMS.fullmatch(os.path.basename(item[0])) for item in words):
                return READ_VALUE
            name = f"0RESULT{len(self._values)}"
            self._values[name] = {word for item in words for word in item[1:] if item[0] != "dirname"}
            self._values[name].add("${0PURE}")
            return f"${{{name}}}"

        text = _EXPRESSION.sub("0", remove_comments(_HERE_DOCUMENT.sub(_replace_here_document, text)))
        text = _FUNCTION.sub(";", text.replace("\\\n", " "))
        while _SUBSTITUTION.search(text):
            text = _SUBSTITUTION.sub(replace_substitution, text)
        return [command for item in (text, *nested_texts) for command in _split_commands(item)]

    def record_values(self, command: list[str]) -> None:
        is_declaration = command[0] in _DECLARATIONS
        for word in command[is_declaration:]:
            if match := _ASSIGNMENT.fullmatch(word):
                self._values[match[1]].add(match[2])
            elif not is_declaration:
                break
        words = list(dropwhile(_ASSIGNMENT.fullmatch, command))
        match words:
            case ["read" | "mapfile" | "readarray", *names]:
                for name in (*names, "REPLY", "MAPFILE"):
                    self._values[name].add(READ_VALUE)
            case ["for", name, "in", *values]:
                self._values[name].update(values)
            case ["for", name]:
                self._values[name].add("$@")
            case ["source" | ".", path, *_]:
                self._sourced_words.add(path)
            case ["cp" | "ln" | "mv" | "install", *_, source, target] if target.strip(
                "./"
            ):  # `.` is also a command.
                self._copied_words[target.removeprefix("./")].add(source)
        for index, word in enumerate(words):
            if os.path.basename(word) in self._own_names or words[: index + 1] == ["set", "--"]:
                self._values["@"].add(" ".join(arguments := words[index + 1 :]))
                for number, argument in enumerate(arguments, 1):
                    self._values[str(number)].add(argument)

    def find_languages(self, command: list[str], depth: int = 0) -> Iterator[str]:
        if not (words := list(dropwhile(_ASSIGNMENT.fullmatch, command))) or depth > MAX_NESTING_DEPTH:
            return
        for value in self._expand_word(words[0]):
            if not (first_words := value.split()):
                continue
            program, *arguments = first_words + words[1:]
            if self._is_read_path(program):
                yield EXECUTABLE
            name = os.path.basename(program)
            if language := _get_language(name):
                yield from self._analyse_interpreter(language, name, arguments, depth)
            elif name == "eval":
                yield from self._analyse_text(" ".join(arguments), depth)
            elif name == "run-parts":
                yield EXECUTABLE
            elif wrapped := _find_wrapped_command(name, arguments):
                yield from self.find_languages(wrapped, depth + 1)

    def _analyse_interpreter(self, language: str, name: str, words: list[str], depth: int) -> Iterator[str]:
        if language == "awk":
            words = [word for option, word in pairwise(words) if option in ("-f", "--file")]
        elif language == "python":
            words = [word for word in words if not _PYTHON_FLAGS.fullmatch(word)]
        for index, word in enumerate(words):
            if language == "python" and _PYTHON_PROGRAM_OPTION.fullmatch(word):
                return
            if language != "shell" and word in ("|", "-") and words[-1] == "|":
                yield language  # The program is its standard input.
            if word == "|" or re.fullmatch("-[a-z]*[ce]" if language != "shell" else "-[a-z]*c", word):
                if language == "shell":
                    text = READ_VALUE if word == "|" else " ".join(words[index + 1 : index + 2])
                    self.record_values(["set", "--", *words[index + 3 :]])
                    yield from self._analyse_text(text, depth)
                return
            if word == "-":
                return
            if not word.startswith(("-", "+")) and word != "pipefail":
                values = self._expand_word(word, reads_unset=name not in ("source", "."))
                if any(self._is_read_path(item) for value in values for item in value.split()[:1]):
                    yield language
                if index and _OPTION_WITH_VALUE.fullmatch(words[index - 1]):
                    if all(map(self._is_script_name, values)):
                        return
                elif all(value[:1].strip("-") for value in values):  # Otherwise it may hold only options.
                    return

    def _is_script_name(self, word: str) -> bool:
        return os.path.basename(word) in self._own_names or bool(_SCRIPT_NAME.fullmatch(word))

    def _analyse_text(self, text: str, depth: int) -> Iterator[str]:
        for command in self.parse_commands(text):
            self.record_values(command)
            yield from (languages := set(self.find_languages(command, depth + 1)))
            if EXECUTABLE in languages:  # The value may be a whole command line.
                yield from INTERPRETERS

    def _is_read_path(self, word: str) -> bool:
        """`scripts.py` matches a path with a literal directory, or with a literal start of its name."""
        directory, separator, name = word.rpartition("/")
        is_computed = name.startswith(READ_VALUE) or bool(separator and not name.strip("*"))
        return is_computed and not re.fullmatch(r"[\w-][\w.-]*", os.path.basename(directory))

    def _expand_word(self, word: str, *, reads_unset: bool = False) -> set[str]:
        """With `reads_unset`, a variable may also come from a sourced file that is not the stage's."""
        is_external = any(os.path.basename(item) not in self._own_names for item in self._sourced_words)
        steps = count()

        def iterate_values(text: str, names: frozenset[str]) -> Iterator[str]:
            if not (match := _VARIABLE.search(text)):
                yield text
                return
            name = (match[1] or match[3]).replace("*", "@")
            values = {default[1]} if (default := re.match(":?[-=](.*)", match[2] or "")) else set()
            if name not in names and len(names) < MAX_NESTING_DEPTH and next(steps) < MAX_STEP_COUNT:
                values |= self._values.get(name, set())
            heads = (head for value in sorted(values) for head in iterate_values(value, names | {name}))
            is_read = reads_unset and is_external and name.isidentifier()
            fallback = READ_VALUE if is_read else match[0]
            tails = list(islice(iterate_values(text[match.end() :], names), MAX_EXPANSION_COUNT))
            for head in heads if values else [fallback]:
                yield from (text[: match.start()] + head + tail for tail in tails)

        words = [word, *sorted(self._copied_words.get(word.removeprefix("./"), ()))]
        values = (value for item in words for value in iterate_values(item[:256], frozenset()))
        return set(islice(values, MAX_EXPANSION_COUNT))


def _get_language(program_name: str) -> str | None:
    """A variable such as `$PYTHON` or `$PYTHON_BIN` counts as the program."""
    name = program_name
    if name.startswith("$"):
        name = re.sub("_?(?:bin|cmd|exe|executable)$", "", name.strip("${}").lower())
    return next((language for language, pattern in INTERPRETERS.items() if pattern.fullmatch(name)), None)


def _replace_here_document(match: re.Match[str]) -> str:
    """Keep the body only if a shell runs it."""
    line = match.string[match.string.rfind("\n", 0, match.start()) + 1 : match.start()]
    return match[2] + (match[3] if re.search(r"(?<![\w.])(?:ba)?sh\s*(?:-\w+\s*)*$", line) else "")


def _split_commands(text: str) -> list[list[str]]:
    commands: list[list[str]] = []
    words: list[str] = []
    reads_input = is_redirection = is_pattern = False
    operator = output_path = ""
    input_paths: list[str] = []  # The files whose contents are the command's standard input.
    for token in [*SHELL_TOKEN.findall(text), ";"]:
        if words[:1] == ["case"] and words[2:] == ["in"]:
            words, is_pattern = [], True
        if is_pattern:
            is_pattern = token not in (")", "esac")
        elif token[0] in ";|()\n" or token in ("&", "&&"):
            if words:
                commands.append(words + ["|"] * reads_input)
                sources = _list_copied_paths(words, input_paths)
                commands += [["cp", source, output_path] for source in sources if output_path]
                input_paths = sources if token == "|" and not output_path else []
            output_path = ""
            words, reads_input = [], token == "|" or (reads_input and not words)
            is_pattern = token == ";;"
        elif token.lstrip("&")[0] in "<>":
            is_redirection, operator = True, token
            if words and words[-1].isdigit():
                operator = words.pop() + token
            reads_input |= token in ("<", "<<<")
        elif is_redirection:
            is_redirection = False
            if operator.lstrip("1&") in (">", ">>"):
                output_path = output_path or _unquote_token(token)
            elif operator == "<":
                input_paths = [_unquote_token(token)]
        elif not token.startswith("#") and (words or token not in _KEYWORDS):
            words.append(_unquote_token(token))
    return commands


def _list_copied_paths(words: list[str], input_paths: list[str]) -> list[str]:
    """Return the files that the command copies to its standard output, if it is `cat` or `sed`."""
    if (program_name := os.path.basename(words[0])) not in ("cat", "sed"):
        return []
    operands = [word for word in words[1:] if not word.startswith("-")]
    if program_name == "sed":
        scripts = [word for option, word in pairwise(words) if _SED_SCRIPT_OPTION.fullmatch(option)]
        has_script_option = any(map(_SED_SCRIPT_OPTION.match, words))
        operands = [word for word in operands if word not in scripts] if has_script_option else operands[1:]
        operands = [word for word in operands if not _SED_SUBSTITUTION.fullmatch(word)]
    return operands + input_paths if "-" in words else operands or input_paths


def _unquote_token(token: str) -> str:
    return token[1:-1] if re.fullmatch("'[^']*'", token) else re.sub(r"""["'\\]""", "", token)


def _find_wrapped_command(program_name: str, arguments: list[str]) -> list[str]:
    """Return the command that a program such as `timeout` or `xargs` runs."""
    if program_name == "find":
        arguments = list(dropwhile(lambda word: word not in ("-exec", "-execdir"), arguments))
    elif not _WRAPPERS.fullmatch(program_name):
        return []
    if program_name in ("find", "xargs", "parallel"):
        words = (word for word in arguments if word not in ("|", ":::", "::::"))
        arguments = [re.sub(r"\{\}|^[%@]$|(?<=/)[%@]$", READ_VALUE, word) for word in words]
    starts = [index for index, word in enumerate(arguments) if _get_language(os.path.basename(word))]
    starts += [
        index
        for index, (previous, word) in enumerate(zip(["", *arguments], arguments, strict=False))
        if not (_OPTION.fullmatch(word) or re.fullmatch("-[cnIkLNPsu]|-np", previous))
        and (program_name != "timeout" or index)
    ]
    appended = [READ_VALUE] if program_name in ("xargs", "parallel") else []
    return arguments[starts[0] :] + appended if starts else []
