"""Asks every shard, and ranks what they found."""

from typing import Any

import serving


def search() -> list[Any]:
    books = [book for shard in (1, 2, 3) for book in serving.ask(f"shard-{shard}")]
    return sorted(books, key=lambda book: book["title"])


serving.listen(search).serve_forever()
