"""Reads one table or view of an SQLite database."""

import math
import sqlite3
from contextlib import closing
from pathlib import Path

from skyledger.tables.columns import Column, Request, Table

# Unlike table_info, this lists generated columns. 1 marks a virtual table's hidden ones.
_COLUMNS_QUERY = "SELECT name FROM pragma_table_xinfo(?) WHERE hidden != 1"


def read_sqlite(path: Path, request: Request) -> Table:
    with closing(sqlite3.connect(f"{path.resolve().as_uri()}?mode=ro", uri=True)) as connection:
        tables = connection.execute("SELECT name FROM sqlite_master WHERE type IN ('table', 'view')")
        schemas = {
            name: [row[0] for row in connection.execute(_COLUMNS_QUERY, (name,))]
            for (name,) in tables.fetchall()
        }
        # Related tables of a database share columns, so only an equal match is ambiguous.
        table = request.choose_table(schemas, sufficient_match_count=math.inf)
        names = request.select_names(schemas[table])
        query = f"SELECT {', '.join(map(_quote_identifier, names))} FROM {_quote_identifier(table)}"
        if request.sample_row_count:
            query += f" LIMIT {request.sample_row_count}"
            connection.text_factory = bytes  # A column that is otherwise unread may have any encoding.
        rows = connection.execute(query).fetchall() if names else []
    columns = [Column(name, [row[index] for row in rows]) for index, name in enumerate(names)]
    return Table(path, schemas[table], columns)


def _quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'
