# Leads from reading the fixes

A second reader (a model) read 4f4378ec to 9a75fb93, and ran nothing. The other leads are their authors'. None has been reproduced.

| Where | What may go wrong |
|---|---|
