# Orders name their targets

A rollback, an abort, an approval or a thaw that named nothing acted on whatever was newest when it arrived. Every such order now names its target,
and the command line looks that up once.
