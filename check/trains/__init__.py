"""The commit path: merges, builds, canaries, reverts, stages and settings."""
