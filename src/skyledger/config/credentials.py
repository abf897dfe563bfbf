"""Finds credentials in what a plan would store, because every release publishes its plan.

A description names the kind of a credential and never its value.
"""

import re
from collections.abc import Iterator, Mapping
from functools import lru_cache
from typing import Any

CREDENTIAL_REMEDY = (
    "a plan is published with its release, so give credentials to each site's workers instead, "
    "in environment variables or a file such as ~/.netrc or ~/.aws/credentials"
)

# The end of a name, in lower case and without separators.
_SECRET_NAME = re.compile(
    r"(passwords?|passwd|passphrase|secrets?|token|credentials?|authorization|jwt|cookie"
    r"|(api|access|secret|private|account|auth|license|encryption|signing|subscription)(keys?|tokens))$"
)
# Words separated by spaces. These have ordinary meanings too, so only an opaque value is refused.
_AMBIGUOUS_NAME = re.compile(r"\b(tokens?|password|secret|bearer|api key)\b|\b(auth|pass|pwd)$")
# Switches, and the tokens of parsers and language models. Only an opaque value of these is refused.
_ORDINARY_NAME = re.compile(
    r"^(no|ask|use|has|is) |\b(no|ask|use|missing|null|max|min|per) \w+$"
    r"|\b(per|max|min|pad|bos|eos|unk|sep|cls|mask|null|missing|comment|start|end|stop) (.* )?tokens?$"
)
_SIGNATURE_NAME = re.compile(r"sig|.*signature|.*accesskeyid|authz?|hmac|j?sessionid|phpsessid|pass|pwd")
_SMALL_NUMBER = re.compile(r"\d{1,3}(\.\d*)?")
_OPAQUE_VALUE = re.compile(r"(?=.*[0-9])(?=.*[A-Za-z0-9]{16})[\w-]+")
_OPAQUE_EXAMPLE = "0" * 16
# A value that matches says where a credential is, or that there is none.
_REFERENCE = re.compile(
    r"\$[{(].*|\$[A-Za-z_]\w*|`.*|\{[\w.]+\}|<[\w/| -]*>|@?(~|\.{1,2}|\{\w+\}|\$\w+|/[a-z][a-z0-9_.-]*)/.*"
    r"|(env|file):.*|[\w./-]+\.(json|pem|txt|toml|ya?ml|ini|cfg)|(Bearer|Basic)( [$`{].*)?"
    r"|(?i:true|false|yes|no|none|null|anon|anonymous|default|auto|env)?[,}]*"
)
_USER_INFO = re.compile(
    r"://(?:[^\s/?#@:\[]*:(?![${]|\d+[/?#])[^\s@]{1,8192}+"  # A password, but not a variable or a port.
    r"|(?:(?<=http://)|(?<=https://))[^\s/?#@:${]+)@"  # HTTP services accept a token as the user name.
)
# A literal prefix lets `re` skip through a large column, so these are separate patterns.
_CREDENTIAL_FORMATS = {
    "a private key": re.compile(r"PRIVATE KEY-----"),
    "a JSON Web Token": re.compile(r"eyJ[\w-]{8,}\.eyJ"),
    "an AWS access key": re.compile(r"A[KS]IA[A-Z2-7]{16}\b"),
    "a bearer token": re.compile(r"earer +(?=[\w.~+/-]*\d)[\w.~+/-]{8}"),
    "a GitHub token": re.compile(r"gh[pousr]_[A-Za-z0-9]{30}|github_pat_\w{20}"),
    "a GitLab token": re.compile(r"glpat-[\w-]{20}"),
    "a Rubin Science Platform token": re.compile(r"gt-[\w-]{22}\.[\w-]{22}"),
    "an authorization header": re.compile(
        r"""(?:uthorization|UTHORIZATION)(?:["']?:|["'],) *b?["']?\w+ +[^\s$`{"']"""
    ),
}
# In reversed text, these patterns have a literal prefix.
_REVERSED_NAMES = re.compile(r"= *([\w.-]+)"), re.compile(r""":["']?([A-Za-z][\w-]*)""")
# Values overlap, so a limit on their length keeps the search linear.
_ASSIGNMENT = re.compile(r"""(?:^|([?&;#])|[\s"',=])([\w.-]++)=(?=["']?([^\s&;"']{0,4096}))""")
# Options, HTTP headers, JSON members, and assignments with spaces unless their value is code.
_SETTING = re.compile(
    r"""(?<![\w./-])(?:(-[\w-]++) +(?!-)|([\w-]++)(?:["']?: *(?=[^/])| += *+(?![\w.]+[(\[])))"""
    r"""(?=["']?([^\s"']{1,4096}))"""
)
_USER_OPTION = re.compile(
    r"""\A(?>.*?curl\b).*?\s(?:-[a-zA-Z]*?[uU] *|--(?:proxy-)?user[ =])["']?[^\s:]+:(?!//)[^\s${"']""",
    re.DOTALL,
)


def find_credential(text: str) -> str | None:
    """Describe a credential in `text`, which may be many values on separate lines."""
    # A URL may be a parameter of another one. Decoding only its delimiters is much faster than `unquote`.
    decoded = text
    for character in ":/?=&@ " if "%" in text else "":
        escape = f"%{ord(character):X}"
        decoded = decoded.replace(escape, character).replace(escape.lower(), character)
    return _scan_text(text) or (_scan_text(decoded) if decoded != text else None)


def _scan_text(text: str) -> str | None:
    if "@" in text and _USER_INFO.search(text):
        return "a URL with user information"
    for description, pattern in _CREDENTIAL_FORMATS.items():
        if pattern.search(text):
            return description
    reversed_text = text[::-1]
    names = {name[::-1] for pattern in _REVERSED_NAMES for name in set(pattern.findall(reversed_text))}
    if not any(may_name_secret(name) or _is_signature(name, _OPAQUE_EXAMPLE) for name in names):
        return None
    for separator, name, value in _ASSIGNMENT.findall(text):
        if _is_secret(name, value) or (separator and _is_signature(name, value)):
            return f"a value for {name!r}"
    return _find_setting(text)


def find_message_credential(text: str) -> str | None:
    """Also search the options of a command, which `subprocess` quotes as a list."""
    text = re.sub(r"""\\+(?=["'])""", "", text)  # A message may quote a JSON document.
    return find_credential(text) or _find_setting(re.sub(r"""["'], b?["']""", " ", text))


def find_named_credential(name: str, value: object) -> str | None:
    """Describe a credential in the value of a key or column."""
    is_password_number = type(value) is int and "passw" in name.lower()
    if (isinstance(value, str) or is_password_number) and _is_secret(name, str(value)):
        return "a secret, according to its name"
    return find_credential(value) if isinstance(value, str) else None


def list_document_credentials(value: Any, key: str = "", name: str = "") -> Iterator[str]:
    """Describe each credential in a TOML value. `key` is the value's dotted path, and ends with `name`."""
    match value:
        case [str(label), str(text)] | {"name": str(label), "value": str(text)}:
            if _OPAQUE_VALUE.fullmatch(text) and may_name_secret(label):
                yield f"{key} contains a credential (a value for {label!r})"
    if isinstance(value, Mapping):
        for child_name, child in value.items():
            if description := find_credential(child_name):
                yield f"a key of {key or 'the file'} contains a credential ({description})"
                continue
            # `is_entry` is true if `child` is an entry in a table of secrets.
            is_entry = _is_secret_name(name) and _OPAQUE_VALUE.fullmatch(str(child))
            child_key = f"{key}.{child_name}".lstrip(".")
            yield from list_document_credentials(child, child_key, name if is_entry else child_name)
    elif isinstance(value, list):
        for index, item in enumerate(value):
            yield from list_document_credentials(item, f"{key}[{index}]", name)
        if description := _find_setting(" ".join(item for item in value if isinstance(item, str))):
            yield f"{key} contains a credential ({description})"
    elif description := find_named_credential(name, value) or _find_setting(str(value)):
        yield f"{key} contains a credential ({description})"


def is_secret_variable(name: str, value: str) -> bool:
    """Nothing expands the value of a variable, so "$x" is no reference there."""
    value = value if "/" in value else value.lstrip("$`{<")
    prefix, _, last_word = name.rpartition("_")
    return _is_secret(name, value) or bool(prefix and _is_signature(last_word, value))


def may_name_secret(name: str) -> bool:
    return _is_secret(name, _OPAQUE_EXAMPLE)


@lru_cache(maxsize=1024)
def _separate_words(name: str) -> str:
    return " ".join(re.findall(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])", name)).lower()


def _is_secret_name(name: str) -> bool:
    if name.lower().endswith(("db_pass", "db_pwd", "sshpass", "mysql_pwd")):
        return True
    words = _separate_words(name)
    return not _ORDINARY_NAME.search(words) and bool(_SECRET_NAME.search(words.replace(" ", "")))


def _is_secret(name: str, value: str) -> bool:
    if _is_secret_name(name):
        return not _REFERENCE.fullmatch(value)
    is_ambiguous = _AMBIGUOUS_NAME.search(_separate_words(name))
    return bool(is_ambiguous and _OPAQUE_VALUE.fullmatch(value.rpartition(":")[2]))


def _is_signature(name: str, value: str) -> bool:
    """These names are secret only in a URL's query."""
    name = name.lower()
    is_secret = _OPAQUE_VALUE.fullmatch(value) if name == "key" else _SIGNATURE_NAME.fullmatch(name)
    return bool(is_secret) and not _REFERENCE.fullmatch(value) and not _SMALL_NUMBER.fullmatch(value)


def _find_setting(text: str) -> str | None:
    for option, header, value in _SETTING.findall(text):
        if _is_secret(option or header, value):
            return f"a value for {option or header!r}"
    return "a password for curl's --user" if _USER_OPTION.search(text) else None
