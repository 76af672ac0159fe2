"""The references for the command and the HTTP API, as paragraphs of Markdown."""

import json
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

DOCS = Path(__file__).resolve().parents[1]
ROOT = DOCS.parent
Json = dict[str, Any]


def commands(*words: str) -> Iterator[str]:
    """The help of this command, and of all beneath it."""
    program = Path(os.environ.get("FREEWHEEL_PROGRAMS", ROOT / "target/release")) / "freewheel"
    # The help shows the values of any variables that are set.
    text = subprocess.check_output([program, *words, "--help"], text=True, env={})
    if words:
        yield f"{'#' * (1 + len(words))} {' '.join(words)}"
    yield f"```text\n{text}```"
    for name in re.findall(r"^  ([a-z]+)  ", text.partition("\nOptions:")[0], re.MULTILINE):
        if name != "help":
            yield from commands(*words, name)


def routes() -> Iterator[str]:
    description = json.loads((DOCS / "openapi.json").read_text())
    by_tag: dict[str, list[str]] = {}
    for path, methods in description["paths"].items():
        for method, operation in methods.items():
            by_tag.setdefault(operation.get("tags", ["other"])[0], []).extend(route(method, path, operation))
    for tag, paragraphs in by_tag.items():
        yield f"## Routes: {tag}"
        yield from paragraphs
    yield "## Types"
    for name, schema in description["components"]["schemas"].items():
        yield f"### {name}"
        yield schema.get("description", "")
        yield from fields(schema)


def route(method: str, path: str, operation: Json) -> Iterator[str]:
    yield f"### `{method.upper()} {path}`"
    yield from (operation[part] for part in ("summary", "description") if part in operation)
    roles = [role for scheme in operation.get("security", []) for role in scheme.get("token", [])]
    facts = [f"Least role: `{role}`." for role in roles]
    bodies = {"Takes": operation.get("requestBody", {}), "Gives": operation["responses"].get("200", {})}
    for verb, body in bodies.items():
        if content := body.get("content"):
            forms = (f"{type_of(it.get('schema', {}))} as `{media}`" for media, it in content.items())
            facts.append(f"{verb} {', or '.join(forms)}.")
    yield " ".join(facts)
    if parameters := operation.get("parameters"):
        yield table("Parameter", [(it["name"], it.get("required", False), it["schema"] | it) for it in parameters])


def fields(schema: Json) -> Iterator[str]:
    if properties := schema.get("properties"):
        yield table("Field", [(name, name in schema.get("required", []), it) for name, it in properties.items()])
    elif "allOf" in schema:
        for part in schema["allOf"]:
            yield from [f"It has the fields of {type_of(part)}."] if "$ref" in part or "oneOf" in part else fields(part)
    else:
        yield f"It is {type_of(schema)}."


def table(heading: str, rows: list[tuple[str, bool, Json]]) -> str:
    lines = [f"| {heading} | Type | Meaning |", "| --- | --- | --- |"]
    for name, is_required, schema in rows:
        meaning = " ".join(it.get("description", "") for it in [schema, *schema.get("oneOf", [])])
        lines.append(
            f"| `{name}`{'' if is_required else ' (optional)'} | {type_of(schema)} | {' '.join(meaning.split())} |"
        )
    return "\n".join(lines)


def type_of(schema: Json) -> str:
    if "$ref" in schema:
        name = schema["$ref"].rpartition("/")[2]
        return f"[{name}](#{name.lower()})"
    if "enum" in schema:
        return " or ".join(f"`{value}`" for value in schema["enum"])
    if "oneOf" in schema:
        return " or ".join(map(type_of, schema["oneOf"]))
    if schema.get("items"):
        return f"list of {type_of(schema['items'])}"
    kind = schema.get("type", "anything")
    return " or ".join(kind) if isinstance(kind, list) else str(kind)
