"""Shows the backend's results."""

import serving


def search() -> str:
    books = serving.ask("backend")
    page = ", ".join(book["title"] for book in books)
    return page


serving.listen(search).serve_forever()
