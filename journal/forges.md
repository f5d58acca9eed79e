# Statuses and pull requests at the forge

To be written.
