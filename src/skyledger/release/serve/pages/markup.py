"""Builds HTML. Every value that is not `Markup` is escaped, so a pipeline's text stays text."""

import base64
import hashlib
import html
from collections.abc import Iterable, Sequence
from importlib import resources

from skyledger.release.candidate import NOTICE
from skyledger.release.layout import is_candidate_name


class Markup(str):
    __slots__ = ()


_STYLE, _SCRIPT = (
    Markup(resources.files(__package__).joinpath(name).read_text()) for name in ("style.css", "page.js")
)
_STYLE_HASH, _SCRIPT_HASH = (
    base64.b64encode(hashlib.sha256(source.encode()).digest()).decode() for source in (_STYLE, _SCRIPT)
)
CONTENT_SECURITY_POLICY = (
    f"default-src 'none'; style-src 'sha256-{_STYLE_HASH}'; script-src 'sha256-{_SCRIPT_HASH}'; "
    "img-src data:; form-action 'self'; base-uri 'none'"
)
_VOID_ELEMENTS = ("input", "link", "meta")


def build_element(selector: str, /, *children: object, **attributes: object) -> Markup:
    """`selector` is a tag with optional classes, as in CSS. In an attribute's name, "_" becomes "-"."""
    tag, *classes = selector.split(".")
    if classes:
        attributes["class"] = " ".join(classes)
    pairs = "".join(
        f' {name.replace("_", "-")}="{html.escape(str(value))}"' for name, value in attributes.items()
    )
    contents = "".join(child if isinstance(child, Markup) else html.escape(str(child)) for child in children)
    return Markup(f"<{tag}{pairs}>" + ("" if tag in _VOID_ELEMENTS else f"{contents}</{tag}>"))


def build_link(label: object, url: str) -> Markup:
    return build_element("a", label, href=url)


def build_section(title: str, *children: object) -> Markup:
    return build_element("section", build_element("h2", title), *children)


def build_table(headers: Iterable[object], rows: Iterable[Iterable[object]]) -> Markup:
    def build_row(tag: str, cells: Iterable[object]) -> Markup:
        return build_element("tr", *(build_element(tag, cell) for cell in cells))

    body = build_element("tbody", *(build_row("td", row) for row in rows))
    table = build_element("table", build_element("thead", build_row("th", headers)), body)
    return build_element("div.scroll", table, tabindex=0)


def build_definitions(items: Iterable[tuple[object, object]]) -> Markup:
    pairs = ((build_element("dt", name), build_element("dd", value)) for name, value in items)
    return build_element("dl", *(build_element("div", *pair) for pair in pairs))


def build_code(source: str) -> Markup:
    return build_element(
        "div.code", build_element("button", "Copy", type="button"), build_element("pre", source)
    )


def build_form(action: str, button: str, fields: Iterable[tuple[str, str, object]]) -> Markup:
    """Each of `fields` is a label, a parameter name and a value."""
    labels = (
        build_element("label", label, build_element("input", name=name, value=value, required=""))
        for label, name, value in fields
    )
    return build_element("form", *labels, build_element("button", button), action=action, autocomplete="off")


def build_candidate_notices(*names: str) -> list[Markup]:
    """`names` are values of `ReleaseSummary.public_name`."""
    has_candidate = any(map(is_candidate_name, names))
    return [build_element("p", build_element("strong", NOTICE))] if has_candidate else []


def build_document(title: str, parents: Sequence[Markup], *children: object) -> str:
    head = build_element(
        "head",
        build_element("meta", charset="utf-8"),
        build_element("meta", name="viewport", content="width=device-width, initial-scale=1"),
        build_element("link", rel="icon", href="data:,"),
        build_element("title", title),
        build_element("style", _STYLE),
    )
    main = build_element("main", build_element("h1", title), *children)
    body = build_element("body", build_element("nav", *parents), main, build_element("script", _SCRIPT))
    return "<!doctype html>" + build_element("html", head, body, lang="en")
