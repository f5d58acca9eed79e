# CN8. Relocation changes what a Python script means

Found by a tester (a model), in "connectors".

## How it showed

A script printed Fleetwave's header as its docstring, or no longer compiled.

## Cause

The header was a string before the script's first statement.

## Fix

It is now a comment to Python, by a leading form feed, and repeats a declared encoding. `env -S` was weighed, but not every host has it.

## Cost

None.

## Test

`TestPythonMeansTheSameAfterAMove` in internal/builder.
