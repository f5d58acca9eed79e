# CN184. `$PORT` and `$DATA` were replaced in an image's own variables

**Found by** a tester (a model), in "connectors-5".

**How it showed.** `ENV TEMPLATE='listen $PORT'` reached the program as `listen 61438`.

**Cause.** The supervisor filled ports and folders into every variable, wherever it came from.

**Fix.** It fills in only those that the service file states.

**Cost.** An image that relied on it must state the variable in `run.env`.

**Test.** `TestAPortIsNotFilledIntoAnImagesOwnVariables`.
