"""The suite for several services at once: their order, migrations, shards, drains, pins and processors."""
