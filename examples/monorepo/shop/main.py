import greeter  # type: ignore[import-not-found]  # The build copies it here.

greeter.serve("the shop")
